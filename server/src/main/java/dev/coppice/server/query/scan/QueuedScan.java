package dev.coppice.server.query.scan;

/**
 * The scan of one cell, which waits for its pass.
 *
 * @param cellIndex the cell's index in the request
 * @param queuedNanos when it entered the queue
 */
record QueuedScan(NodeScan nodeScan, int cellIndex, long queuedNanos) {}
