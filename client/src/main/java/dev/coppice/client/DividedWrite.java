package dev.coppice.client;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A write that exceeds the limits of one request. It is sent as consecutive requests, each with its
 * own timeout, and ends early only if no ID shard answers one of them.
 */
final class DividedWrite {
  /** Well below a node's limits, so that a small cluster finishes a request within the timeout. */
  private static final int MAX_ROW_COUNT = 16_384;

  private static final int MAX_COMPONENT_COUNT = 1 << 20;

  private final long[] ids;
  private final float[] vectors;
  private final int rowLength;
  private final Function<PointBatch, CompletableFuture<@Nullable Void>> sendRequest;
  private final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();

  /** The index of the last row of each id, so that an id has one request and one outcome. */
  private final int[] rows;

  private final LongArrayList refusedIds = new LongArrayList();
  private final LongArrayList unknownIds = new LongArrayList();
  private @Nullable WriteException lastFailure;

  /** Prepares an upsert of validated points, or a delete if {@code vectors} is empty. */
  DividedWrite(
      long[] ids,
      float[] vectors,
      Function<PointBatch, CompletableFuture<@Nullable Void>> sendRequest) {
    this.ids = ids;
    this.vectors = vectors;
    this.sendRequest = sendRequest;
    rowLength = vectors.length / ids.length;
    var seenIds = new LongOpenHashSet(ids.length);
    var lastRows = new IntArrayList(ids.length);
    for (int row = ids.length - 1; row >= 0; row--) {
      if (seenIds.add(ids[row])) {
        lastRows.add(row);
      }
    }
    rows = IntArrays.reverse(lastRows.toIntArray());
  }

  static boolean exceedsRequestLimits(int pointCount, int componentCount) {
    return pointCount > MAX_ROW_COUNT || (pointCount > 0 && componentCount > MAX_COMPONENT_COUNT);
  }

  CompletableFuture<@Nullable Void> start() {
    sendFrom(0);
    return result;
  }

  private void sendFrom(int startIndex) {
    int maxRowCount = Math.min(MAX_ROW_COUNT, MAX_COMPONENT_COUNT / Math.max(1, rowLength));
    int endIndex = startIndex + Math.min(maxRowCount, rows.length - startIndex);
    var requestVectors = new float[(endIndex - startIndex) * rowLength];
    for (int index = startIndex; index < endIndex; index++) {
      System.arraycopy(
          vectors,
          rows[index] * rowLength,
          requestVectors,
          (index - startIndex) * rowLength,
          rowLength);
    }
    var _ =
        sendRequest
            .apply(new PointBatch(streamIds(startIndex, endIndex).toArray(), requestVectors))
            .handle(
                (_, failure) -> {
                  handleOutcome(failure, endIndex);
                  return null;
                })
            .exceptionally(
                failure -> {
                  // Reached if sendFrom throws, which would otherwise leave the write open.
                  result.completeExceptionally(
                      new CoppiceException(ErrorCode.OUTCOME_UNKNOWN, failure.toString()));
                  return null;
                });
  }

  private void handleOutcome(@Nullable Throwable failure, int endIndex) {
    boolean mayContinue = true;
    if (failure != null) {
      Throwable cause = CoppiceException.unwrapFailure(failure);
      if (!(cause instanceof WriteException e)) {
        result.completeExceptionally(cause);
        return;
      }
      lastFailure = e;
      refusedIds.addElements(refusedIds.size(), e.getRefusedIds());
      unknownIds.addElements(unknownIds.size(), e.getUnknownIds());
      mayContinue = e.hasShardReply();
    }
    if (mayContinue && endIndex < rows.length) {
      sendFrom(endIndex);
    } else if (lastFailure == null) {
      result.complete(null);
    } else {
      result.completeExceptionally(combineFailures(lastFailure, endIndex));
    }
  }

  private WriteException combineFailures(WriteException last, int unsentIndex) {
    streamIds(unsentIndex, rows.length).forEach(refusedIds::add);
    return new WriteException(
        unknownIds.isEmpty() ? last.getCode() : ErrorCode.OUTCOME_UNKNOWN,
        "%d ids were refused, %d of them unsent, and %d have an unknown outcome; in the last failed request, %s"
            .formatted(
                refusedIds.size(), rows.length - unsentIndex, unknownIds.size(), last.getMessage()),
        refusedIds.toLongArray(),
        unknownIds.toLongArray());
  }

  private LongStream streamIds(int startIndex, int endIndex) {
    return Arrays.stream(rows, startIndex, endIndex).mapToLong(row -> ids[row]);
  }
}
