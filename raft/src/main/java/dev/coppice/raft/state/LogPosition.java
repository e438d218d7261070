package dev.coppice.raft.state;

/** The term and index of an entry. */
public record LogPosition(long term, long index) {
  /** Precedes every entry. */
  public static final LogPosition NONE = new LogPosition(0, 0);

  /**
   * Returns whether a log that ends here is more up to date than one that ends at the arguments.
   */
  public boolean isAfter(long otherTerm, long otherIndex) {
    return term != otherTerm ? term > otherTerm : index > otherIndex;
  }
}
