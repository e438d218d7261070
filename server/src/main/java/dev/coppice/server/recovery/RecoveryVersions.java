package dev.coppice.server.recovery;

import java.util.random.RandomGenerator;

/**
 * The versions of the {@link Recovery} fact, which order the runs as ballots do in Paxos.
 *
 * <pre>
 * 23 bits: run count | 32 random bits, which order concurrent runs | 8 bits: step
 * </pre>
 */
final class RecoveryVersions {
  private static final int STEP_BITS = 8;
  private static final int COUNT_SHIFT = STEP_BITS + Integer.SIZE;

  private RecoveryVersions() {}

  /** Returns the first version of a run that supersedes that of {@code knownVersion}. */
  static long createFirst(long knownVersion, RandomGenerator random) {
    return (((knownVersion >>> COUNT_SHIFT) + 1) << COUNT_SHIFT)
        | (Integer.toUnsignedLong(random.nextInt()) << STEP_BITS);
  }

  /** Returns whether {@code knownVersion} is of a run that the plan of another did not know. */
  static boolean isSuperseded(long version, long knownVersion) {
    return knownVersion >>> STEP_BITS != version >>> STEP_BITS
        && knownVersion >>> COUNT_SHIFT >= version >>> COUNT_SHIFT;
  }
}
