package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;

/**
 * The period in which this node may stop. The permit was granted for the groups that the node had
 * then, so the node joins no other group until it ends.
 */
public final class StopPermit {
  private final Scheduler scheduler;
  private long endNanos;

  public StopPermit(Scheduler scheduler) {
    this.scheduler = scheduler;
    endNanos = scheduler.nanoTime();
  }

  public void holdFor(int seconds) {
    endNanos = scheduler.nanoTime() + SECONDS.toNanos(seconds);
  }

  public boolean isHeld() {
    return scheduler.nanoTime() - endNanos < 0;
  }
}
