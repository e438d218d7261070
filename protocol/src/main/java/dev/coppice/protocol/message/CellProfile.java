package dev.coppice.protocol.message;

/**
 * The cost of one scan of a cell for a profiled query.
 *
 * @param queueNanos from the arrival of the request at the node to the start of the scan
 * @param neighborCount the neighbors that the scan found, before they were merged with others
 */
public record CellProfile(
    long cell,
    long nodeId,
    long queueNanos,
    long scanNanos,
    long vectorsScanned,
    int neighborCount) {}
