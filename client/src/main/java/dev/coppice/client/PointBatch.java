package dev.coppice.client;

/** Ids with their vectors, which are concatenated in the same order. */
public record PointBatch(long[] ids, float[] vectors) {}
