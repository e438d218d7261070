package dev.coppice.client;

import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search for the {@code k} points nearest to {@code vector}.
 *
 * @param vector not copied: leave it unchanged until the search completes
 * @param allowPartial whether an unavailable cell gives a partial result instead of an error
 * @param timeout overrides the client's timeout
 * @param maxDistance the greatest distance of a neighbor in the collection's metric, or infinity
 */
public record Query(
    float[] vector,
    int k,
    boolean allowPartial,
    @Nullable Duration timeout,
    double maxDistance,
    QueryOptions options) {
  public Query(
      float[] vector, int k, boolean allowPartial, @Nullable Duration timeout, double maxDistance) {
    this(vector, k, allowPartial, timeout, maxDistance, QueryOptions.NONE);
  }

  public Query(float[] vector, int k, boolean allowPartial, @Nullable Duration timeout) {
    this(vector, k, allowPartial, timeout, Double.POSITIVE_INFINITY);
  }

  public static Query create(float[] vector, int k) {
    return new Query(vector, k, false, null);
  }

  public Query withPartialAllowed() {
    return new Query(vector, k, true, timeout, maxDistance, options);
  }

  public Query withTimeout(Duration newTimeout) {
    return new Query(vector, k, allowPartial, newTimeout, maxDistance, options);
  }

  /** Returns a search that has fewer than {@code k} neighbors if fewer lie within the distance. */
  public Query withMaxDistance(double newMaxDistance) {
    return new Query(vector, k, allowPartial, timeout, newMaxDistance, options);
  }

  /** Returns a search for the nearest of the points that match {@code filter}. */
  public Query withFilter(Filter filter) {
    return withOptions(
        new QueryOptions(
            filter,
            options.payloadSelection(),
            options.cursor(),
            options.isProfiled(),
            options.maxCellCount()));
  }

  /**
   * Returns a search whose result has the top-level {@code keys} of the payloads, or without any
   * keys the whole payloads.
   */
  public Query withPayload(String... keys) {
    return withOptions(
        new QueryOptions(
            options.filter(),
            keys.length == 0 ? PayloadSelection.ALL : PayloadSelection.of(List.of(keys)),
            options.cursor(),
            options.isProfiled(),
            options.maxCellCount()));
  }

  /** Returns the search for the page after the one that gave {@code cursor}; null for the first. */
  public Query withCursor(@Nullable String cursor) {
    return withOptions(
        new QueryOptions(
            options.filter(),
            options.payloadSelection(),
            cursor,
            options.isProfiled(),
            options.maxCellCount()));
  }

  /** Returns a search whose result has the time and rows of each cell. */
  public Query withProfile() {
    return withOptions(
        new QueryOptions(
            options.filter(),
            options.payloadSelection(),
            options.cursor(),
            true,
            options.maxCellCount()));
  }

  /**
   * Returns a search that reads at most this many cells, nearest first. It needs {@link
   * #withPartialAllowed}, and its result is partial unless those cells were enough.
   */
  public Query withMaxCells(int maxCellCount) {
    return withOptions(
        new QueryOptions(
            options.filter(),
            options.payloadSelection(),
            options.cursor(),
            options.isProfiled(),
            maxCellCount));
  }

  public Query withOptions(QueryOptions newOptions) {
    return new Query(vector, k, allowPartial, timeout, maxDistance, newOptions);
  }
}
