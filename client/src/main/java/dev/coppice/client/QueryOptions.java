package dev.coppice.client;

import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a {@link Query}, whose methods set and describe them.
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
