package dev.coppice.repair.eviction;

import dev.coppice.protocol.cluster.Fact.Recovery;
import java.util.random.RandomGenerator;

/**
 * The versions of the {@link Recovery} fact, which order the runs as ballots do in Paxos.
 *
 * <pre>
 * 23 bits: run count | 32 random bits, which order concurrent runs | 8 bits: step
 * </pre>
 *
 * <p>The steps from 128 on count the intervals of the read-only period that have passed.
 */
public final class RepairVersions {
  private static final int STEP_BITS = Recovery.STEP_BITS;
  private static final int COUNT_SHIFT = STEP_BITS + Integer.SIZE;
  private static final int STEP_MASK = (1 << STEP_BITS) - 1;
  private static final int FIRST_INTERVAL_STEP = 128;

  private RepairVersions() {}

  static long getRunCount(long version) {
    return version >>> COUNT_SHIFT;
  }

  /** Returns the lowest version with the run count of {@code version}. */
  static long getLowestOfRunCount(long version) {
    return getRunCount(version) << COUNT_SHIFT;
  }

  static int getIntervalCount(long version) {
    return Math.max(0, (int) (version & STEP_MASK) - FIRST_INTERVAL_STEP);
  }

  /** Returns the version of the same run after {@code intervalCount} intervals. */
  static long withIntervalCount(long version, int intervalCount) {
    return (version & ~STEP_MASK) | (FIRST_INTERVAL_STEP + intervalCount);
  }

  /** Returns the first version of a run that supersedes that of {@code knownVersion}. */
  public static long createFirst(long knownVersion, RandomGenerator random) {
    return (((knownVersion >>> COUNT_SHIFT) + 1) << COUNT_SHIFT)
        | (Integer.toUnsignedLong(random.nextInt()) << STEP_BITS);
  }

  /** Returns whether {@code knownVersion} is of a run that the plan of another did not know. */
  static boolean isSuperseded(long version, long knownVersion) {
    return knownVersion >>> STEP_BITS != version >>> STEP_BITS
        && knownVersion >>> COUNT_SHIFT >= version >>> COUNT_SHIFT;
  }
}
