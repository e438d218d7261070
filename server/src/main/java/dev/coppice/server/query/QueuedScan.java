package dev.coppice.server.query;

/**
 * The scan of one cell, which waits for its pass.
 *
 * @param cellIndex the cell's index in the request
 * @param queuedNanos when it was confirmed, so that this wait does not count as queueing delay
 */
record QueuedScan(NodeScan nodeScan, int cellIndex, long queuedNanos) {}
