package dev.coppice.client;

import dev.coppice.client.write.UpdateSizer;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write that exceeds the limits of one request. It is sent as consecutive requests, each with its
 * own timeout, and ends early only if no ID shard answers one of them. A row of an update or delete
 * counts with its stored vector, which the ID shard logs.
 */
final class DividedWrite {
  /** Well below a node's limits, so that a small cluster finishes a request within the timeout. */
  private static final int MAX_ROW_COUNT = 16_384;

  private static final int MAX_BYTES = 4 << 20;

  private final PointBatch points;
  private final int dimension;

  /** Null unless the write is a payload update. */
  private final @Nullable UpdateSizer sizer;

  private final Function<PointBatch, CompletableFuture<@Nullable Void>> sendRequest;
  private final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();

  /** The index of the last row of each id, so that an id has one request and one outcome. */
  private final IntList rows;

  private final LongArrayList refusedIds = new LongArrayList();
  private final LongArrayList unknownIds = new LongArrayList();
  private @Nullable WriteException lastFailure;
  private boolean isStale = true;

  /** Prepares a write of validated points. */
  DividedWrite(
      PointBatch points, Function<PointBatch, CompletableFuture<@Nullable Void>> sendRequest) {
    this(points, points.findLastRows(), points.getRowLength(), /* sizer= */ null, sendRequest);
  }

  DividedWrite(
      PointBatch points,
      IntList rows,
      int dimension,
      @Nullable UpdateSizer sizer,
      Function<PointBatch, CompletableFuture<@Nullable Void>> sendRequest) {
    this.points = points;
    this.rows = rows;
    this.dimension = dimension;
    this.sizer = sizer;
    this.sendRequest = sendRequest;
  }

  /** Returns whether {@code points} need several requests in some collection that they fit. */
  static boolean exceedsRequestLimits(PointBatch points) {
    return exceedsRequestLimits(
        points, points.vectors().length == 0 ? Limits.MAX_DIMENSION : points.getRowLength());
  }

  static boolean exceedsRequestLimits(PointBatch points, int dimension) {
    long rowCount = points.ids().length;
    long componentCount = Math.max(points.vectors().length, rowCount * dimension);
    return rowCount > (isUpdate(points) ? UpdateSizer.MIN_ROW_COUNT : MAX_ROW_COUNT)
        || (rowCount > 0
            && Float.BYTES * componentCount + Limits.countBytes(points.payloads()) > MAX_BYTES);
  }

  static boolean isUpdate(PointBatch points) {
    return points.vectors().length == 0 && !points.payloads().isEmpty();
  }

  /** Returns the number of rows without payloads that one request holds. */
  static int getMaxRowCount(int dimension) {
    return Math.min(MAX_ROW_COUNT, MAX_BYTES / (Float.BYTES * dimension));
  }

  /** Throws if the first request is invalid. Each later failure lists the ids. */
  CompletableFuture<@Nullable Void> start() {
    sendFrom(0);
    return result;
  }

  private void sendFrom(int startIndex) {
    int endIndex = findEndIndex(startIndex);
    if (sizer != null) {
      sizer.recordStart(endIndex - startIndex);
    }
    CompletableFuture<@Nullable Void> request;
    try {
      request = sendRequest.apply(points.selectRows(rows.subList(startIndex, endIndex)));
    } catch (CoppiceException e) {
      if (startIndex == 0) {
        throw e;
      }
      result.completeExceptionally(combineFailures(e, startIndex));
      return;
    }
    var _ =
        request
            .handle(
                (_, failure) -> {
                  handleOutcome(failure, endIndex);
                  return null;
                })
            .exceptionally(
                failure -> {
                  // Reached after a defect, which would otherwise leave the write open.
                  result.completeExceptionally(
                      new WriteException(
                          ErrorCode.OUTCOME_UNKNOWN,
                          failure.toString(),
                          new long[0],
                          points.ids()));
                  return null;
                });
  }

  private int findEndIndex(int startIndex) {
    int maxRowCount =
        sizer == null ? MAX_ROW_COUNT : Math.min(MAX_ROW_COUNT, sizer.getMaxRowCount());
    int maxIndex = Math.min(rows.size(), startIndex + maxRowCount);
    long byteCount = 0;
    for (int index = startIndex; index < maxIndex; index++) {
      byteCount += (long) Float.BYTES * dimension + points.getPayload(rows.getInt(index)).length;
      if (byteCount > MAX_BYTES && index > startIndex) {
        return index;
      }
    }
    return maxIndex;
  }

  private void handleOutcome(@Nullable Throwable failure, int endIndex) {
    if (sizer != null) {
      sizer.recordEnd(/* hasFailed= */ failure != null);
    }
    boolean mayContinue = true;
    if (failure != null) {
      var e = (WriteException) CoppiceException.unwrapFailure(failure);
      lastFailure = e;
      isStale &= e.isStale();
      refusedIds.addElements(refusedIds.size(), e.getRefusedIds());
      unknownIds.addElements(unknownIds.size(), e.getUnknownIds());
      mayContinue = e.hasShardReply();
    }
    if (mayContinue && endIndex < rows.size()) {
      sendFrom(endIndex);
    } else if (lastFailure == null) {
      result.complete(null);
    } else {
      result.completeExceptionally(combineFailures(lastFailure, endIndex));
    }
  }

  private WriteException combineFailures(CoppiceException last, int unsentIndex) {
    rows.subList(unsentIndex, rows.size()).forEach(row -> refusedIds.add(points.ids()[row]));
    return new WriteException(
        unknownIds.isEmpty() ? last.getCode() : ErrorCode.OUTCOME_UNKNOWN,
        "%d ids were refused, %d of them unsent, and %d have an unknown outcome; in the last failed request, %s"
            .formatted(
                refusedIds.size(), rows.size() - unsentIndex, unknownIds.size(), last.getMessage()),
        refusedIds.toLongArray(),
        unknownIds.toLongArray(),
        isStale && unsentIndex == rows.size(),
        /* hasShardReply= */ false,
        /* mayHaveEffect= */ refusedIds.size() < rows.size());
  }
}
