package dev.coppice.geometry.partition;

/**
 * The leaves of one planned cell of a rebuild, and the existing cell that should get them. A cell
 * with several assignments keeps the first, and splits the others off.
 */
public record LeafAssignment(long label, long[] leafIds) {}
