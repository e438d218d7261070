package dev.coppice.server.storage;

/** A segment that arrives in chunks. Its methods may throw {@code UncheckedIOException}. */
public interface IncomingSegment {
  /** Appends {@code chunk}, which must not be modified afterwards. */
  void append(byte[] chunk);

  /** Completes the segment and returns its file id. */
  long finish();

  /** Deletes the segment, unless it is finished. */
  void abort();
}
