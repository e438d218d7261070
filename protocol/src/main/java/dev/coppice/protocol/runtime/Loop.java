package dev.coppice.protocol.runtime;

import java.util.concurrent.Executor;

/** One of a node's event loops, which share a clock. Any thread may call {@link #execute}. */
public interface Loop extends Scheduler, Executor {
  /** Runs {@code flush} after the deferred tasks of this turn, when the turn's output leaves. */
  void flushLater(Runnable flush);
}
