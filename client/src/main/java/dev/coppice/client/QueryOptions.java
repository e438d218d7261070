package dev.coppice.client;

import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@link Query} that a cluster refuses while it has a node of release 0.6.0. The
 * methods of {@link Query} set and describe them.
 *
 * @param maxCellCount 0 for no limit
 */
public record QueryOptions(
    @Nullable Filter filter,
    @Nullable PayloadSelection payloadSelection,
    @Nullable String cursor,
    boolean isProfiled,
    int maxCellCount) {
  public static final QueryOptions NONE = new QueryOptions(null, null, null, false, 0);
}
