package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TimeSlicesTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> events = new ArrayList<>();

  @Test
  void shortIterationEndsWithinTheCall() {
    TimeSlices.forEach(scheduler, List.of("a", "b"), events::add, () -> events.add("done"));
    TimeSlices.forEach(scheduler, List.<String>of(), events::add, () -> events.add("empty"));

    assertThat(events).containsExactly("a", "b", "done", "empty");
  }

  @Test
  void otherTasksRunAfterEachSlice() {
    TimeSlices.forEach(
        scheduler,
        List.of("a", "slow", "b", "slow", "c"),
        item -> {
          events.add(item);
          if (item.equals("slow")) {
            scheduler.spendNanos(TimeSlices.SLICE_NANOS);
            scheduler.defer(() -> events.add("other"));
          }
        },
        () -> events.add("done"));
    assertThat(events).containsExactly("a", "slow");

    scheduler.runTasks(10);

    assertThat(events).containsExactly("a", "slow", "other", "b", "slow", "other", "c", "done");
  }

  @Test
  void executorKeepsTheOrderOfTasksAcrossSlices() {
    var executor = new SlicedExecutor(scheduler);
    executor.execute(
        () -> {
          scheduler.spendNanos(TimeSlices.SLICE_NANOS);
          scheduler.defer(() -> events.add("other"));
          executor.execute(() -> events.add("nested"));
        });
    executor.execute(() -> events.add("second"));
    assertThat(events).isEmpty();
    scheduler.runTasks(10);
    executor.execute(() -> events.add("later"));
    scheduler.runTasks(10);

    assertThat(events).containsExactly("other", "second", "nested", "later");
  }
}
