package dev.coppice.protocol.message;

/**
 * A write token of the HTTP API. It stands for the {@link WriteToken} of each ID shard that the
 * issuing node had received when its write counter had the value {@code counter}.
 */
public record HttpToken(long nodeId, long runId, long counter) {}
