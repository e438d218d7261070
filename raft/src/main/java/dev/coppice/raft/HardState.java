package dev.coppice.raft;

/**
 * The durable state of a member, apart from its log.
 *
 * @param votedFor the member that received the vote of {@code term}, or 0
 * @param commitIndex a lower bound, which is only written together with other changes
 * @param isHalted see {@link RaftNode#isHalted}
 */
public record HardState(long term, long votedFor, long commitIndex, boolean isHalted) {}
