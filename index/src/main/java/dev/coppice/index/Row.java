package dev.coppice.index;

/** One version of one point. */
public record Row(long id, long version, float[] vector) {}
