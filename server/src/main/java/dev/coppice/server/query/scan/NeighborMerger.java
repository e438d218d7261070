package dev.coppice.server.query.scan;

import dev.coppice.index.search.NeighborCollector;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted results of scans as {@link NeighborCollector} does. Most queries get neighbors
 * from one scan only, so that result is kept as it is until a second one arrives.
 */
public final class NeighborMerger {
  private final int k;
  private final double maxSquaredRadius;
  private long[] firstIds = LongArrays.EMPTY_ARRAY;
  private double[] firstSquaredDistances = DoubleArrays.EMPTY_ARRAY;
  private LongSet firstIdSet = LongSet.of();
  private @Nullable NeighborCollector collector;

  /** Null if the query selects no payloads. The collector's origins are indexes of it. */
  private final @Nullable NeighborPayloads payloads;

  public NeighborMerger(int k, double maxSquaredRadius) {
    this(k, maxSquaredRadius, null);
  }

  /** Takes {@code payloads} over from any earlier merger. */
  public NeighborMerger(int k, double maxSquaredRadius, @Nullable NeighborPayloads payloads) {
    this.k = k;
    this.maxSquaredRadius = maxSquaredRadius;
    this.payloads = payloads;
    if (payloads != null) {
      payloads.clear();
    }
  }

  /** Adds at most k neighbors with distinct ids, nearest first. The arrays are not copied. */
  public void addNeighbors(long[] ids, double[] squaredDistances) {
    addNeighbors(ids, squaredDistances, List.of());
  }

  /** Does the same with the payloads of the nearest of those neighbors, or of all. */
  public void addNeighbors(long[] ids, double[] squaredDistances, List<byte[]> newPayloads) {
    if (firstIds.length == 0) {
      addPayloads(ids, newPayloads);
      firstIds = ids;
      firstSquaredDistances = squaredDistances;
    } else if (ids.length > 0 && squaredDistances[0] <= getSquaredRadius()) {
      if (collector == null) {
        collector = new NeighborCollector(k);
        collector.limitRadius(maxSquaredRadius);
        offerAll(collector, firstIds, firstSquaredDistances, 0);
      }
      offerAll(collector, ids, squaredDistances, addPayloads(ids, newPayloads));
      if (payloads != null) {
        payloads.retainPrefix(getOrigins());
      }
    }
  }

  private int addPayloads(long[] ids, List<byte[]> newPayloads) {
    return payloads == null ? 0 : payloads.addAll(ids.length, newPayloads);
  }

  /** Returns the payloads of the nearest neighbors, as many as their limit allows. */
  public List<byte[]> getPayloads() {
    return payloads == null ? List.of() : payloads.getPrefix(getOrigins());
  }

  private int[] getOrigins() {
    long[] ids = getIds();
    int[] origins = new int[ids.length];
    Arrays.setAll(origins, rank -> collector == null ? rank : (int) collector.getOrigin(ids[rank]));
    return origins;
  }

  private static void offerAll(
      NeighborCollector target, long[] ids, double[] squaredDistances, int firstOrigin) {
    for (int index = 0; index < ids.length; index++) {
      target.offer(ids[index], squaredDistances[index], (long) firstOrigin + index);
    }
  }

  /** Returns the k-th squared distance, or the limit while there are fewer than k neighbors. */
  public double getSquaredRadius() {
    if (collector != null) {
      return collector.getSquaredRadius();
    }
    return firstIds.length == k ? firstSquaredDistances[k - 1] : maxSquaredRadius;
  }

  public boolean isUnbounded() {
    return getSquaredRadius() == Double.POSITIVE_INFINITY;
  }

  /** Returns whether a point that the result lacks would enter it. */
  public boolean isCandidate(long id, double squaredDistance) {
    if (collector != null) {
      return collector.isCandidate(id, squaredDistance);
    }
    return (firstIds.length == k && squaredDistance == getSquaredRadius())
        ? Long.compareUnsigned(id, firstIds[k - 1]) < 0
        : squaredDistance <= getSquaredRadius();
  }

  public boolean contains(long id) {
    if (collector != null) {
      return collector.contains(id);
    }
    if (firstIdSet.size() < firstIds.length) {
      firstIdSet = new LongOpenHashSet(firstIds);
    }
    return firstIdSet.contains(id);
  }

  public long[] getIds() {
    return collector == null ? firstIds : collector.getIds();
  }

  public double[] getSquaredDistances() {
    return collector == null ? firstSquaredDistances : collector.getSquaredDistances();
  }
}
