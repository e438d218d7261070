package dev.coppice.raft.state;

import dev.coppice.raft.RaftNode;

/**
 * The entry at {@code index} voids each {@linkplain RaftNode#getIntactIndex intact index} of the
 * member below {@code minIntactIndex}, because a later run may have acknowledged entries that the
 * disk with such an index lacks.
 */
public record RunFence(long memberId, long index, long minIntactIndex) {}
