package dev.coppice.cli.estimate;

/** The predicted mean work of a query, and the server cores for a query rate. */
public record Estimate(
    int sampleSize,
    long pointCount,
    double queryRate,
    Range vectorsPerQuery,
    Range cellsPerQuery,
    Range cpuMicrosPerQuery,
    Range cores) {}
