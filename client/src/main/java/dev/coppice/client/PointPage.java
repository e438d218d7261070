package dev.coppice.client;

import org.jspecify.annotations.Nullable;

/**
 * One page of a scroll.
 *
 * @param nextCursor null if no further point matches
 */
public record PointPage(PointBatch points, @Nullable String nextCursor) {}
