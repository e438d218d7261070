package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The recent reads of one process from one group. While the group is congested, they are limited to
 * twice its answers.
 *
 * <p>Refusing a read costs a node almost as much as answering it. Without this limit, a sudden
 * hotspot leaves its replicas no time to renew leases or to send the copies that would relieve
 * them. Every attempt counts, so hedges and retries cannot bypass it (journal/overload.md).
 */
final class GroupTraffic {
  /** A refusal limits the reads for this long. */
  static final long REFUSAL_NANOS = SECONDS.toNanos(2);

  /** The limit outlasts the silence of the replicas, so that the waiting reads start gradually. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(500);

  /** The time in which the counts fall by a factor of e. */
  private static final double DECAY_NANOS = MILLISECONDS.toNanos(700);

  private static final long DECAY_STEP_NANOS = MILLISECONDS.toNanos(10);
  private static final long IDLE_NANOS = 2 * REFUSAL_NANOS;

  private static final double DECAY_SECONDS = DECAY_NANOS / 1e9;

  /** The attempts per second that probe a group without answers. */
  private static final double PROBE_RATE = 1.2;

  /** The bucket holds the answers of this time, and a few more tokens. */
  private static final double BURST_SECONDS = 0.1;

  /** A TLS handshake costs a replica as much as ten reads. */
  private static final int ANSWERS_PER_CONNECTION = 24;

  /** More than one read and its hedge. */
  private static final double FEW_ATTEMPT_COUNT = 2.2;

  private double readCount;
  private double attemptCount;
  private double answerCount;

  /** An answer adds one token at once, and another as its count decays. */
  private double tokenCount;

  private long lastDecayNanos;
  private long refusalEndNanos;
  private long silenceEndNanos;
  private long answerCountSinceConnection;
  private int withheldCount;

  void recordRead(long nowNanos) {
    decayCounts(nowNanos);
    readCount++;
  }

  void recordAttempt() {
    attemptCount++;
  }

  void recordAnswer() {
    answerCount++;
    addTokens(1);
    answerCountSinceConnection++;
  }

  void recordConnection() {
    answerCountSinceConnection = 0;
  }

  boolean hasEarnedConnection() {
    return answerCountSinceConnection >= ANSWERS_PER_CONNECTION;
  }

  /** Returns whether several reads have just been answered, if only through a proxy. */
  boolean hasRecentAnswers() {
    return answerCount > FEW_ATTEMPT_COUNT;
  }

  /** Returns false if several attempts are unanswered, as at the start of a hotspot. */
  boolean allowsHedge() {
    return attemptCount < 2 * answerCount + FEW_ATTEMPT_COUNT;
  }

  void recordRefusal(long nowNanos) {
    refusalEndNanos = nowNanos + REFUSAL_NANOS;
  }

  /** Notes that most replicas are silent, which a single failed node cannot cause. */
  void recordSilence(long nowNanos) {
    silenceEndNanos = nowNanos + SILENCE_NANOS;
  }

  void recordWithheldRead() {
    withheldCount++;
  }

  /** Returns the number of reads that were withheld since the previous call. */
  int takeWithheldCount() {
    int count = withheldCount;
    withheldCount = 0;
    return count;
  }

  boolean isRefusing(long nowNanos) {
    return nowNanos < refusalEndNanos;
  }

  boolean isSilent(long nowNanos) {
    return nowNanos < silenceEndNanos;
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastDecayNanos > IDLE_NANOS;
  }

  /** Returns whether the answers of a congested group have earned another attempt. */
  boolean hasToken(long nowNanos) {
    decayCounts(nowNanos);
    return tokenCount >= 1;
  }

  /** Decides on an attempt on a congested group. A silence lasts while attempts are withheld. */
  boolean tryAcquireToken(long nowNanos) {
    if (hasToken(nowNanos)) {
      tokenCount--;
      return true;
    }
    if (isSilent(nowNanos)) {
      recordSilence(nowNanos);
    }
    return false;
  }

  /** Returns the reads per second, withheld ones included. */
  double getReadRate() {
    return readCount / DECAY_SECONDS;
  }

  private void decayCounts(long nowNanos) {
    if (nowNanos - lastDecayNanos >= DECAY_STEP_NANOS) {
      double factor = StrictMath.exp((lastDecayNanos - nowNanos) / DECAY_NANOS);
      readCount *= factor;
      attemptCount *= factor;
      double decayedAnswerCount = answerCount * (1 - factor);
      answerCount -= decayedAnswerCount;
      addTokens(decayedAnswerCount + PROBE_RATE * (nowNanos - lastDecayNanos) / 1e9);
      lastDecayNanos = nowNanos;
    }
  }

  private void addTokens(double count) {
    double maxCount = FEW_ATTEMPT_COUNT + BURST_SECONDS * answerCount / DECAY_SECONDS;
    tokenCount = Math.min(maxCount, tokenCount + count);
  }
}
