package dev.coppice.raft;

/** How far a member's term, vote and log can be relied on. See {@link Quorum}. */
public enum RecoveryState {
  /** The member durably holds a committed entry that was created after its start. */
  RECOVERED,
  /** The member started from a disk that may hold any earlier state. */
  RECOVERING,
  /** The member is recovering, and is known to have started without state. */
  EMPTY,
  /**
   * The member is recovering, and has lost nothing since it was last recovered. A candidate or
   * leader concludes that from its own log; no member reports it.
   */
  INTACT
}
