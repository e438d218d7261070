package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.runtime.NodeContext;

/**
 * Spreads the expensive background work of a cell with caches over time. Its copies apply the same
 * log, so they would otherwise all slow down at once and leave routers no better choice.
 */
final class ReplicaStagger {
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);
  private static final long SLOT_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final long label;
  private final long phaseNanos;

  ReplicaStagger(NodeContext context, long label) {
    this.context = context;
    this.label = label;
    phaseNanos = context.scheduler().getRandom().nextLong(PERIOD_NANOS);
  }

  /** Returns whether this replica may start recurring work now. */
  boolean isInSlot() {
    return !hasCaches()
        || Math.floorMod(context.nanoTime() + phaseNanos, PERIOD_NANOS) < SLOT_NANOS;
  }

  /** Returns how long this replica should wait with work that one log entry starts on all. */
  long chooseDelayNanos(long maxDelayNanos) {
    return hasCaches() ? context.scheduler().getRandom().nextLong(maxDelayNanos) : 0;
  }

  boolean hasCaches() {
    return context.map().getCacheNodeIds(label).length > 0;
  }
}
