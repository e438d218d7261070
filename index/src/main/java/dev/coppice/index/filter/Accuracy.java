package dev.coppice.index.filter;

/** What a {@link Matcher} does with a row that only the segment's file can decide. */
public enum Accuracy {
  /** It reads the file. */
  EXACT,
  /** It may accept the row. */
  SUPERSET,
  /** It may reject the row. */
  SUBSET;

  /** Returns the accuracy that a condition needs for its negation to have this one. */
  Accuracy negate() {
    return this == EXACT ? EXACT : this == SUPERSET ? SUBSET : SUPERSET;
  }
}
