package dev.coppice.raft;

/**
 * The entry at {@code index} voids each lower {@linkplain RaftNode#getIntactIndex intact index} of
 * the member, because a run that had none may have acknowledged later entries on another disk.
 */
public record RunFence(long memberId, long index) {}
