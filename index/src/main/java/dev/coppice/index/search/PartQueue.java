package dev.coppice.index.search;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.index.kernel.PartKernels;
import dev.coppice.index.kernel.RankKernels;
import dev.coppice.index.part.scoring.PartBounds;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The parts of a snapshot that one query has yet to scan. Parts are numbered across the snapshot,
 * so that the queries of a batch can refer to the same part.
 */
final class PartQueue {
  /** The result of {@link #findNearestPart} when no part remains. */
  static final int NO_PART = -1;

  /** A part whose squared centroid distance is within this factor of the nearest is as good. */
  private static final float NEAR_FACTOR = 1.3f;

  /** The first lines of more parts would evict each other. */
  private static final int MAX_PREFETCHED_PART_COUNT = 96;

  /** By part: its bound from {@link PartBounds}, or NaN once it is taken. */
  private float[] lowerBounds = FloatArrays.EMPTY_ARRAY;

  private float[] centroidDistances = FloatArrays.EMPTY_ARRAY;

  /** By view: the number of its first part. The next element is the number of all parts. */
  private int[] firstParts = IntArrays.EMPTY_ARRAY;

  // The result of listParts. Each key is a centroid distance with a part in its low bits.
  private int[] listedKeys = IntArrays.EMPTY_ARRAY;
  private int[] listedOrder = IntArrays.EMPTY_ARRAY;
  private int listedCount;
  private int listPosition;
  private int partMask;

  /** Keeps the compiler from removing the loads that stand in for prefetches. */
  @SuppressWarnings("UnusedVariable")
  private int loadedBits;

  // The last radius and its limit, which takes a square root.
  private double lastSquaredRadius = Double.NaN;
  private float lastMaxBound;

  private int partCount;
  private int takenCount;
  private float minCentroidDistance;
  private float takenCentroidDistance;

  /** Fills the queue with the parts of the views whose indexes pass {@code isNeeded}. */
  void addParts(
      List<RowView> views, float[] query, IntPredicate isNeeded, CenterCodes.Scratch scratch) {
    partCount = 0;
    takenCount = 0;
    minCentroidDistance = Float.POSITIVE_INFINITY;
    firstParts = IntArrays.grow(firstParts, views.size() + 1);
    for (int index = 0; index < views.size(); index++) {
      if (views.get(index).source() instanceof Segment segment) {
        addParts(segment, query, isNeeded.test(index), scratch);
      }
      firstParts[index + 1] = partCount;
    }
  }

  private void addParts(
      Segment segment, float[] query, boolean areNeeded, CenterCodes.Scratch scratch) {
    int end = partCount + segment.getPartCount();
    // Kernels read and write whole vectors, from the first part of the segment or of the snapshot.
    int capacity = end + CenterCodes.TILE_SIZE;
    lowerBounds = FloatArrays.grow(lowerBounds, capacity);
    centroidDistances = FloatArrays.grow(centroidDistances, capacity);
    if (areNeeded) {
      float minDistance =
          segment
              .getPartBounds()
              .computeBounds(query, scratch, centroidDistances, lowerBounds, partCount);
      minCentroidDistance = Math.min(minCentroidDistance, minDistance);
    } else {
      Arrays.fill(lowerBounds, partCount, end, Float.NaN);
    }
    partCount = end;
  }

  /** Returns the index of the view that has {@code part}. */
  int findViewIndex(int part) {
    int viewIndex = 0;
    while (firstParts[viewIndex + 1] <= part) {
      viewIndex++;
    }
    return viewIndex;
  }

  /** Returns the number of the first part of a view. */
  int getFirstPart(int viewIndex) {
    return firstParts[viewIndex];
  }

  /** Returns the remaining part with the nearest centroid among those that meet the ball. */
  int findNearestPart(double squaredRadius) {
    return PartKernels.findNearest(
        centroidDistances, lowerBounds, 0, partCount, getMaxBound(squaredRadius));
  }

  /**
   * Lists the parts with boxes whose bounds enclose the query, and returns their number. {@link
   * #getListedPart} returns them nearest first. It returns 0 if all are in one segment, whose parts
   * hardly overlap. No part may have been taken.
   */
  int listOverlappingParts(List<RowView> views) {
    listParts(0);
    int count = 0;
    for (int index = 0, viewIndex = 0; index < listedCount; index++) {
      int part = listedKeys[index];
      while (firstParts[viewIndex + 1] <= part) {
        viewIndex++;
      }
      var segment = (Segment) views.get(viewIndex).source();
      listedKeys[count] = part;
      count += segment.getPart(part - firstParts[viewIndex]).hasBoxes() ? 1 : 0;
    }
    if (count < 2 || findViewIndex(listedKeys[0]) == findViewIndex(listedKeys[count - 1])) {
      return 0;
    }
    listedCount = count;
    sortListedParts(views);
    return count;
  }

  int getListedPart(int position) {
    return listedKeys[listedOrder[position]] & partMask;
  }

  /** Lists the remaining parts that meet the ball, and returns their number. */
  int listParts(double squaredRadius) {
    listedKeys = IntArrays.grow(listedKeys, partCount + RankKernels.PADDING_COUNT, 0);
    listedOrder = IntArrays.grow(listedOrder, partCount, 0);
    listedCount =
        PartKernels.findNearParts(lowerBounds, partCount, getMaxBound(squaredRadius), listedKeys);
    return listedCount;
  }

  /**
   * Prepares {@link #findNextPart} for the listed parts. It reads their first cache lines together,
   * since each would otherwise wait for a chain of cache misses.
   */
  void sortListedParts(List<RowView> views) {
    listPosition = 0;
    partMask = -1 >>> Integer.numberOfLeadingZeros(partCount | 1);
    int prefetchedCount = Math.min(listedCount, MAX_PREFETCHED_PART_COUNT);
    for (int index = 0, viewIndex = 0; index < prefetchedCount; viewIndex++) {
      int firstPart = firstParts[viewIndex];
      int endPart = firstParts[viewIndex + 1];
      if (views.get(viewIndex).source() instanceof Segment segment) {
        for (; index < prefetchedCount && listedKeys[index] < endPart; index++) {
          loadedBits += segment.getPart(listedKeys[index] - firstPart).prefetch();
        }
      }
    }
    for (int index = 0; index < listedCount; index++) {
      listedKeys[index] |=
          Float.floatToRawIntBits(centroidDistances[listedKeys[index]]) & ~partMask;
    }
    RankKernels.sortIndexes(listedKeys, listedCount, listedOrder);
  }

  /** Does as {@link #findNearestPart} in constant time, after {@link #sortListedParts}. */
  int findNextPart(double squaredRadius) {
    float maxBound = getMaxBound(squaredRadius);
    for (; listPosition < listedCount; listPosition++) {
      int part = getListedPart(listPosition);
      if (lowerBounds[part] <= maxBound) {
        return part;
      }
    }
    return NO_PART;
  }

  private float getMaxBound(double squaredRadius) {
    if (squaredRadius != lastSquaredRadius) {
      lastSquaredRadius = squaredRadius;
      lastMaxBound = PartBounds.getMaxBound(squaredRadius);
    }
    return lastMaxBound;
  }

  /** Returns the squared distance of the nearest centroid; infinite if there is no part. */
  float getMinCentroidDistance() {
    return minCentroidDistance;
  }

  /** Returns whether a part is about as good as the nearest one for making the radius small. */
  boolean isNear(int part) {
    return centroidDistances[part] <= NEAR_FACTOR * minCentroidDistance;
  }

  /** Removes a part; returns false if it was removed before or does not meet the ball. */
  boolean takePart(int part, double squaredRadius) {
    boolean isNeeded = lowerBounds[part] <= getMaxBound(squaredRadius);
    lowerBounds[part] = Float.NaN;
    takenCentroidDistance = centroidDistances[part];

    takenCount += isNeeded ? 1 : 0;
    return isNeeded;
  }

  /** Returns the squared centroid distance of the part that was taken last. */
  float getTakenCentroidDistance() {
    return takenCentroidDistance;
  }

  /** Returns how often {@link #takePart} has returned true. */
  int getTakenCount() {
    return takenCount;
  }
}
