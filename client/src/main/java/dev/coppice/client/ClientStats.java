package dev.coppice.client;

/** A client's counters. {@code syncedFactCount} excludes the first download of the map. */
public record ClientStats(
    long mapVersion, int treeNodeCount, long syncCount, long syncedFactCount, long hedgeCount) {}
