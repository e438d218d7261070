package dev.coppice.raft;

/** Counts the infrequent events of one member, by which tests prove that they have reached them. */
public final class RaftCounters {
  /** The counted events. */
  public enum Event {
    PRE_VOTE_STARTED,
    PRE_VOTE_REFUSED_FOR_ACTIVE_LEADER,
    PRE_VOTE_REFUSED_FOR_LONGER_LOG,
    ELECTION_STARTED,
    ELECTION_WON,
    ELECTION_WON_AS_NON_VOTER,
    QUORUM_LOST,
    TRANSFER_SENT,
    TRANSFER_TIMED_OUT,
    PROBE_SENT,
    REPLICATION_REWOUND,
    MATCH_INDEX_REGRESSED,
    LOG_TRUNCATED,
    SNAPSHOT_REQUIRED,
    SNAPSHOT_INSTALLED,
    SNAPSHOT_RETAINED_SUFFIX,
    READ_RETRIED,
    READ_QUEUE_OVERFLOWED,

    REMOVED,
    RECOVERED,
    ELECTION_WON_WITH_ERASED_VOTER
  }

  private final long[] counts = new long[Event.values().length];

  RaftCounters() {}

  @SuppressWarnings("EnumOrdinal") // The ordinal only indexes this private array.
  public long getCount(Event event) {
    return counts[event.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal only indexes this private array.
  void increment(Event event) {
    counts[event.ordinal()]++;
  }
}
