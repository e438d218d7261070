package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeadlineTimerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Long> runMillis = new ArrayList<>();
  private final DeadlineTimer timer =
      new DeadlineTimer(scheduler, () -> runMillis.add(scheduler.currentTimeMillis()));

  @Test
  void runsOnceAtTheEarliestDeadlineUnlessCancelled() {
    setDelayMillis(20);
    setDelayMillis(10);
    setDelayMillis(30);
    scheduler.advanceMillis(100);
    setDelayMillis(10);
    timer.setDeadline(Long.MAX_VALUE);
    setDelayMillis(50);
    scheduler.advanceMillis(100);
    assertThat(runMillis).containsExactly(10L, 150L);
  }

  private void setDelayMillis(long delayMillis) {
    timer.setDeadline(scheduler.nanoTime() + MILLISECONDS.toNanos(delayMillis));
  }
}
