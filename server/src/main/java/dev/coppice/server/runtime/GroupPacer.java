package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.TokenBucket;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.LongConsumer;

/**
 * Limits the rate of an action that each leaderless group repeats. After a restart of all nodes,
 * the messages of 20,000 such groups would otherwise wait longer than an election timeout, so that
 * no election ends. The directory never waits.
 */
public final class GroupPacer {
  private static final int BURST_COUNT = 2048;
  private static final int ACTIONS_PER_SECOND = 1000;

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final LongConsumer action;
  private final TokenBucket bucket = new TokenBucket(BURST_COUNT);
  private final LongLinkedOpenHashSet waitingGroupIds = new LongLinkedOpenHashSet();

  public GroupPacer(Scheduler scheduler, LongConsumer action) {
    this.scheduler = scheduler;
    this.action = action;
  }

  /** Runs the action for {@code groupId} now, or once when the earlier groups have had theirs. */
  public void submitGroup(long groupId) {
    if (groupId == Ids.DIRECTORY || (waitingGroupIds.isEmpty() && tryAcquireToken())) {
      action.accept(groupId);
    } else if (waitingGroupIds.add(groupId) && waitingGroupIds.size() == 1) {
      scheduler.schedule(INTERVAL_NANOS, this::runWaitingGroups);
    }
  }

  private boolean tryAcquireToken() {
    bucket.refill(ACTIONS_PER_SECOND, scheduler.nanoTime());
    return bucket.tryAcquireToken();
  }

  /** A busy event loop runs it less often, which lowers the rate. */
  private void runWaitingGroups() {
    long maxCount = ACTIONS_PER_SECOND * INTERVAL_NANOS / 1_000_000_000;
    for (int count = 0;
        count < maxCount && !waitingGroupIds.isEmpty() && tryAcquireToken();
        count++) {
      action.accept(waitingGroupIds.removeFirstLong());
    }
    if (!waitingGroupIds.isEmpty()) {
      scheduler.schedule(INTERVAL_NANOS, this::runWaitingGroups);
    }
  }
}
