package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.NeighborCollector;
import dev.coppice.payload.PayloadSelection;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted results of scans as {@link NeighborCollector} does. Most queries get neighbors
 * from one scan only, so that result is kept as it is until a second one arrives.
 */
final class NeighborMerger {
  private final int k;
  private final double maxSquaredRadius;
  private long[] firstIds = LongArrays.EMPTY_ARRAY;
  private double[] firstSquaredDistances = DoubleArrays.EMPTY_ARRAY;
  private LongSet firstIdSet = LongSet.of();
  private @Nullable NeighborCollector collector;

  /** The collector's origins are indexes of this list. Those of dropped neighbors hold null. */
  private final List<byte @Nullable []> payloads = new ArrayList<>(0);

  private boolean lacksPayloads;

  NeighborMerger(int k, double maxSquaredRadius) {
    this.k = k;
    this.maxSquaredRadius = maxSquaredRadius;
  }

  /** Adds at most k neighbors with distinct ids, nearest first. The arrays are not copied. */
  void addNeighbors(long[] ids, double[] squaredDistances) {
    addNeighbors(ids, squaredDistances, List.of());
  }

  /** Does the same with a payload for each neighbor, unless {@code newPayloads} is empty. */
  void addNeighbors(long[] ids, double[] squaredDistances, List<byte[]> newPayloads) {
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
      offerAll(collector, ids, squaredDistances, payloads.size());
      addPayloads(ids, newPayloads);
    }
  }

  private void addPayloads(long[] ids, List<byte[]> newPayloads) {
    lacksPayloads |= newPayloads.size() < ids.length;
    if (lacksPayloads) {
      payloads.clear();
      return;
    }
    payloads.addAll(newPayloads);
    if (collector != null) {
      var retained = new BitSet();
      for (long id : collector.getIds()) {
        retained.set((int) collector.getOrigin(id));
      }
      for (int index = retained.nextClearBit(0);
          index < payloads.size();
          index = retained.nextClearBit(index + 1)) {
        payloads.set(index, null);
      }
    }
  }

  /** Returns a payload for each neighbor, or none if some are missing or they are too large. */
  List<byte[]> getPayloads() {
    if (payloads.isEmpty()) {
      return List.of();
    }
    long[] ids = getIds();
    var result = new ArrayList<byte[]>(ids.length);
    long byteCount = 0;
    for (int index = 0; index < ids.length; index++) {
      int origin = collector == null ? index : (int) collector.getOrigin(ids[index]);
      result.add(requireNonNull(payloads.get(origin)));
      byteCount += result.getLast().length;
    }
    return byteCount > PayloadSelection.MAX_RESULT_BYTES ? List.of() : result;
  }

  private static void offerAll(
      NeighborCollector target, long[] ids, double[] squaredDistances, int firstOrigin) {
    for (int index = 0; index < ids.length; index++) {
      target.offer(ids[index], squaredDistances[index], (long) firstOrigin + index);
    }
  }

  /** Returns the k-th squared distance, or the limit while there are fewer than k neighbors. */
  double getSquaredRadius() {
    if (collector != null) {
      return collector.getSquaredRadius();
    }
    return firstIds.length == k ? firstSquaredDistances[k - 1] : maxSquaredRadius;
  }

  boolean isUnbounded() {
    return getSquaredRadius() == Double.POSITIVE_INFINITY;
  }

  /** Returns whether a point that the result lacks would enter it. */
  boolean isCandidate(long id, double squaredDistance) {
    if (collector != null) {
      return collector.isCandidate(id, squaredDistance);
    }
    return (firstIds.length == k && squaredDistance == getSquaredRadius())
        ? Long.compareUnsigned(id, firstIds[k - 1]) < 0
        : squaredDistance <= getSquaredRadius();
  }

  boolean contains(long id) {
    if (collector != null) {
      return collector.contains(id);
    }
    if (firstIdSet.size() < firstIds.length) {
      firstIdSet = new LongOpenHashSet(firstIds);
    }
    return firstIdSet.contains(id);
  }

  long[] getIds() {
    return collector == null ? firstIds : collector.getIds();
  }

  double[] getSquaredDistances() {
    return collector == null ? firstSquaredDistances : collector.getSquaredDistances();
  }
}
