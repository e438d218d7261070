package dev.coppice.server.message;

/** The writes that a disk cannot take. Each constant includes those before it. */
public enum WriteRestriction {
  NONE,

  /** New upserts. Those that an ID shard has accepted cannot be aborted, and still complete. */
  UPSERTS,

  /** Also the insertions of accepted upserts. Deletes continue. */
  INSERTIONS,

  ALL_WRITES;

  public boolean includes(WriteRestriction other) {
    return compareTo(other) >= 0;
  }
}
