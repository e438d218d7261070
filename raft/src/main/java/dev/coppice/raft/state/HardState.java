package dev.coppice.raft.state;

import dev.coppice.raft.RaftNode;

/**
 * The durable state of a member, apart from its log.
 *
 * @param votedFor the member that received the vote of {@code term}, or 0
 * @param commitIndex a lower bound, which is only written together with other changes
 * @param isHalted see {@link RaftNode#isHalted}
 * @param isEmpty the member started without state, and has not recovered since
 */
public record HardState(
    long term, long votedFor, long commitIndex, boolean isHalted, boolean isEmpty) {}
