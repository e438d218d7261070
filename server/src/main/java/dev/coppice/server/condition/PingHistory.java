package dev.coppice.server.condition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.Deque;

/** The recent pings to one peer, of which one at a time is in flight. */
final class PingHistory {
  static final long WINDOW_NANOS = SECONDS.toNanos(6);

  /** One long stall counts for no more than this, so only repeated ones add up. */
  static final long MAX_STALL_NANOS = MILLISECONDS.toNanos(500);

  /** A ping is late if it takes this much more than twice the shortest round trip of the window. */
  static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(50);

  /** It is prompt if it takes at most this much more. */
  private static final long PROMPT_TOLERANCE_NANOS = MILLISECONDS.toNanos(10);

  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** {@code delayNanos} includes the time by which this process was late to send the ping. */
  private record Sample(
      long endNanos, long delayNanos, long roundTripNanos, boolean isPeerDelayed) {}

  private final Rpc rpc;
  private final String address;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long pendingUntilNanos;

  PingHistory(Rpc rpc, String address) {
    this.rpc = rpc;
    this.address = address;
  }

  /** Sends the ping that was due at {@code dueNanos}, unless one is in flight. */
  void sendPing(long dueNanos) {
    long sendNanos = rpc.getScheduler().nanoTime();
    if (sendNanos < pendingUntilNanos) {
      return;
    }
    pendingUntilNanos = sendNanos + PING_TIMEOUT_NANOS;
    long startNanos =
        samples.isEmpty() ? dueNanos : Math.max(dueNanos, samples.getLast().endNanos());
    rpc.samplePeer(
        address,
        reply -> {
          pendingUntilNanos = 0;
          long endNanos = rpc.getScheduler().nanoTime();
          samples.add(
              new Sample(endNanos, endNanos - startNanos, endNanos - sendNanos, reply.isDelayed()));
        });
  }

  void expireSamples(long nowNanos) {
    while (!samples.isEmpty() && nowNanos - samples.getFirst().endNanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  boolean hasSamples() {
    return !samples.isEmpty();
  }

  boolean isPeerDelayed() {
    return samples.stream().anyMatch(Sample::isPeerDelayed);
  }

  /**
   * Returns the total time of the stalls, each of which lasts until the next prompt round trip. A
   * queue delays many pings in a row, which are one stall. Between lost packets, others get through
   * at once.
   */
  long computeStallNanos() {
    long baseNanos = 2 * samples.stream().mapToLong(Sample::roundTripNanos).min().orElse(0);
    long totalNanos = 0;
    long stallNanos = 0;
    for (Sample sample : samples) {
      stallNanos += sample.delayNanos() > baseNanos + TOLERANCE_NANOS ? sample.delayNanos() : 0;
      if (sample.roundTripNanos() <= baseNanos + PROMPT_TOLERANCE_NANOS) {
        totalNanos += Math.min(stallNanos, MAX_STALL_NANOS);
        stallNanos = 0;
      }
    }
    return totalNanos + Math.min(stallNanos, MAX_STALL_NANOS);
  }
}
