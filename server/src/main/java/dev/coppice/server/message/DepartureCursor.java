package dev.coppice.server.message;

/**
 * A value of one node's departure counter. Every departure that the node applies after it has
 * issued the cursor gets a higher value.
 *
 * @param runId identifies the counter, whose values restart with the node
 */
public record DepartureCursor(long runId, long value) {}
