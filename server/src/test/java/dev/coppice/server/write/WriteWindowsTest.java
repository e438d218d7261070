package dev.coppice.server.write;

import static dev.coppice.client.write.WriteWindows.MAX_REQUEST_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.write.WriteWindows;
import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteWindowsTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final WriteWindows windows = new WriteWindows(scheduler);

  /** The callback that ends each request that was sent. */
  private final List<Runnable> sentRequests = new ArrayList<>();

  private int refusedCount;

  @Test
  void floodAdvancesWithItsRepliesAndIsRefusedBeforeItsDeadline() {
    addRequests(0, 1000, 4000);
    assertThat(sentRequests).hasSize(MAX_REQUEST_COUNT);

    for (int index = 0; index < 620; index++) {
      sentRequests.get(index).run();
      scheduler.advanceMillis(5);
    }

    assertThat(sentRequests.size()).isBetween(MAX_REQUEST_COUNT + 599, MAX_REQUEST_COUNT + 620);
    assertThat(refusedCount).isEqualTo(1000 - sentRequests.size());
  }

  @Test
  void overtakenRequestsDoNotCount() {
    addRequests(0, 1000, 10_000);
    sentRequests.getLast().run();
    assertThat(sentRequests).hasSize(2 * MAX_REQUEST_COUNT);
  }

  @Test
  void windowAdvancesWhileNoRequestEnds() {
    addRequests(0, 1000, 10_000);
    scheduler.advanceMillis(200);
    assertThat(sentRequests).hasSize(3 * MAX_REQUEST_COUNT);
  }

  @Test
  void silentShardGetsAllRequestsAndDelaysNoOtherShard() {
    addRequests(0, 1000, 10_000);
    for (int index = 0; index < 240; index++) {
      addRequests(1, 1, 10_000);
      sentRequests.removeLast().run();
      scheduler.advanceMillis(5);
    }
    assertThat(sentRequests).hasSize(1000);
  }

  private void addRequests(int shardIndex, int count, long timeoutMillis) {
    for (int index = 0; index < count; index++) {
      windows.addRequest(
          shardIndex,
          scheduler.nanoTime() + MILLISECONDS.toNanos(timeoutMillis),
          new WriteWindows.Request() {
            @Override
            public void send(Runnable onEnd) {
              sentRequests.add(onEnd);
            }

            @Override
            public void refuse() {
              refusedCount++;
            }
          });
    }
  }
}
