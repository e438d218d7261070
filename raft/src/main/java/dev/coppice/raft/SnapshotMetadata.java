package dev.coppice.raft;

/** Identifies the state machine that results from applying the log up to {@code index}. */
public record SnapshotMetadata(long index, long term, Configuration configuration) {}
