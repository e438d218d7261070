package dev.coppice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.server.runtime.NodeContext;

/** The clock whose readings are the write tokens of the HTTP API. Its methods are thread-safe. */
final class WriteTokenClock {
  /** An ID shard's leader below this level ignores a write's fence. */
  static final int FENCE_LEVEL = 3;

  private static final long LEVEL_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private volatile boolean areFencesChecked;

  WriteTokenClock(NodeContext context) {
    this.context = context;
    checkFeatureLevel();
  }

  /** Returns whether every node checks fences, so that a token keeps its promise. */
  boolean areFencesChecked() {
    return areFencesChecked;
  }

  /** The id changes once a hidden pause is noticed, since earlier readings then seem too recent. */
  ClockReply readClock() {
    long clockId =
        context.caches().recentWrites().getClockId()
            ^ context.rpc().getClockGains().getLastGainNanos();
    return new ClockReply(context.nodeId(), clockId, context.nanoTime());
  }

  private void checkFeatureLevel() {
    areFencesChecked = context.map().getFeatureLevel() >= FENCE_LEVEL;
    if (!areFencesChecked) {
      var _ = context.scheduler().schedule(LEVEL_CHECK_INTERVAL_NANOS, this::checkFeatureLevel);
    }
  }
}
