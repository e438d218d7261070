package dev.coppice.raft;

/** A message between two members of one group. The host treats it as opaque data. */
public sealed interface RaftMessage {
  /** Returns the sender's term. */
  long term();

  /** Asks the leader for a sign of life. */
  record Ping(long term) implements RaftMessage {}
}
