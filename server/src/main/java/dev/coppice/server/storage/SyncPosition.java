package dev.coppice.server.storage;

/**
 * A record of the write-ahead log. Only one process ever writes to a file, and gives it a random
 * salt, so a log with this position has all that the process had written before it.
 */
record SyncPosition(long salt, long sequence) {
  boolean isAtOrAfter(SyncPosition other) {
    return salt == other.salt && sequence >= other.sequence;
  }
}
