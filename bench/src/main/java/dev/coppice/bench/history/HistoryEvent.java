package dev.coppice.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.WriteException;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * One finished request or fault. Its interval, on the clock of its history, starts before the
 * request was sent and ends after the reply arrived.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEvent.WriteRequest.class, name = "write"),
  @JsonSubTypes.Type(value = HistoryEvent.Get.class, name = "get"),
  @JsonSubTypes.Type(value = HistoryEvent.Search.class, name = "search"),
  @JsonSubTypes.Type(value = HistoryEvent.Export.class, name = "export"),
  @JsonSubTypes.Type(value = HistoryEvent.PayloadUpdate.class, name = "payload_update"),
  @JsonSubTypes.Type(value = HistoryEvent.PayloadRead.class, name = "payload_read"),
  @JsonSubTypes.Type(value = HistoryEvent.FailedRead.class, name = "failed_read"),
  @JsonSubTypes.Type(value = HistoryEvent.Fault.class, name = "fault"),
  @JsonSubTypes.Type(value = HistoryEvent.ClusterFailure.class, name = "cluster_failure")
})
public sealed interface HistoryEvent {
  long startNanos();

  long endNanos();

  /**
   * An upsert of distinct ids, or a delete if {@code vectors} is empty. Ids in neither {@code
   * refusedIds} nor {@code unknownIds} were acknowledged.
   *
   * @param client identifies, within the history, the client session that sent the request
   * @param error empty if every id was acknowledged
   */
  record WriteRequest(
      long startNanos,
      long endNanos,
      int client,
      long[] ids,
      float[] vectors,
      long[] refusedIds,
      long[] unknownIds,
      String error)
      implements HistoryEvent {
    /** Returns the event of a write of the Java client that ended with {@code failure}, if any. */
    public static WriteRequest create(
        long startNanos,
        long endNanos,
        int client,
        long[] ids,
        float[] vectors,
        @Nullable Throwable failure) {
      long[] refusedIds = {};
      long[] unknownIds = failure == null ? new long[0] : ids;
      if (failure instanceof WriteException exception) {
        refusedIds = exception.getRefusedIds();
        unknownIds = exception.getUnknownIds();
      }
      String error = failure == null ? "" : String.valueOf(failure.getMessage());
      return new WriteRequest(
          startNanos, endNanos, client, ids, vectors, refusedIds, unknownIds, error);
    }
  }

  /**
   * Returns the event of a delete whose filter matches only {@code id}. One that has deleted
   * nothing is a read.
   */
  static HistoryEvent createFilteredDelete(
      long startNanos,
      long endNanos,
      int client,
      long id,
      long deletedCount,
      @Nullable Throwable failure) {
    if (failure == null && deletedCount == 0) {
      return new Get(startNanos, endNanos, id, new float[0]);
    }
    long[] ids = {id};
    boolean isApplied = deletedCount > 0;
    boolean isRefused =
        !isApplied
            && failure instanceof WriteException exception
            && exception.getUnknownIds().length == 0;
    return new WriteRequest(
        startNanos,
        endNanos,
        client,
        ids,
        new float[0],
        isRefused ? ids : new long[0],
        isApplied || isRefused ? new long[0] : ids,
        failure == null ? "" : String.valueOf(failure.getMessage()));
  }

  /** A read of one id. {@code vector} is empty if the id was absent. */
  record Get(long startNanos, long endNanos, long id, float[] vector) implements HistoryEvent {
    /** Returns the events of a get of {@code ids} that has found {@code points}. */
    public static List<Get> createAll(
        long startNanos, long endNanos, long[] ids, PointBatch points) {
      var gets = new ArrayList<Get>();
      int dimension = points.getRowLength();
      for (int row = 0; row < points.ids().length; row++) {
        gets.add(
            new Get(
                startNanos,
                endNanos,
                points.ids()[row],
                Arrays.copyOfRange(points.vectors(), row * dimension, (row + 1) * dimension)));
      }
      for (long id : points.findMissingIds(ids)) {
        gets.add(new Get(startNanos, endNanos, id, new float[0]));
      }
      return gets;
    }
  }

  /**
   * A search and its result.
   *
   * @param partial whether the result was flagged as partial
   * @param exactWithinDistance of a partial result, the distance below which no point is missing
   * @param bucketLimit only the {@linkplain CheckedPayloads buckets} below it match; empty for all
   */
  record Search(
      long startNanos,
      long endNanos,
      float[] vector,
      int k,
      boolean allowPartial,
      long[] ids,
      double[] squaredDistances,
      boolean partial,
      double exactWithinDistance,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) OptionalInt bucketLimit)
      implements HistoryEvent {
    public static Search create(
        long startNanos,
        long endNanos,
        Query query,
        @Nullable Integer bucketLimit,
        SearchResult result) {
      return new Search(
          startNanos,
          endNanos,
          query.vector(),
          query.k(),
          query.allowPartial(),
          result.neighbors().stream().mapToLong(Neighbor::id).toArray(),
          result.neighbors().stream().mapToDouble(Neighbor::squaredDistance).toArray(),
          result instanceof SearchResult.Partial,
          result instanceof SearchResult.Partial partial ? partial.exactWithinDistance() : 0,
          bucketLimit == null ? OptionalInt.empty() : OptionalInt.of(bucketLimit));
    }
  }

  /** All points of the cluster. */
  record Export(long startNanos, long endNanos, long[] ids, float[] vectors)
      implements HistoryEvent {
    public static Export create(long startNanos, long endNanos, List<PointBatch> batches) {
      var ids = new LongArrayList();
      var vectors = new FloatArrayList();
      for (PointBatch batch : batches) {
        ids.addElements(ids.size(), batch.ids());
        vectors.addElements(vectors.size(), batch.vectors());
      }
      return new Export(startNanos, endNanos, ids.toLongArray(), vectors.toFloatArray());
    }
  }

  /**
   * An update of the revision in one {@linkplain CheckedPayloads payload}.
   *
   * @param isMissing the reply says that no point has the id
   * @param error empty if the update was answered
   */
  record PayloadUpdate(
      long startNanos,
      long endNanos,
      long id,
      int revision,
      Outcome outcome,
      boolean isMissing,
      String error)
      implements HistoryEvent {
    /**
     * Returns the event of an update of the Java client that ended with {@code failure}, if any.
     */
    public static PayloadUpdate create(
        long startNanos,
        long endNanos,
        long id,
        int revision,
        boolean isMissing,
        @Nullable Throwable failure) {
      if (failure == null) {
        return new PayloadUpdate(
            startNanos,
            endNanos,
            id,
            revision,
            isMissing ? Outcome.REFUSED : Outcome.ACKNOWLEDGED,
            isMissing,
            "");
      }
      boolean isRefused =
          failure instanceof WriteException exception && exception.getRefusedIds().length > 0;
      return new PayloadUpdate(
          startNanos,
          endNanos,
          id,
          revision,
          isRefused ? Outcome.REFUSED : Outcome.UNKNOWN,
          false,
          String.valueOf(failure.getMessage()));
    }
  }

  /** The revisions of the {@linkplain CheckedPayloads payloads} that came with another read. */
  record PayloadRead(long startNanos, long endNanos, long[] ids, int[] revisions)
      implements HistoryEvent {}

  /** A get or search that ended with an error. */
  record FailedRead(long startNanos, long endNanos, String error) implements HistoryEvent {}

  /**
   * An injected fault. It ends when the cluster has its full redundancy again.
   *
   * @param nodes the names of the nodes that the fault impairs
   */
  record Fault(long startNanos, long endNanos, String kind, List<String> nodes)
      implements HistoryEvent {}

  /** A failure that no fault explains: a node exited, or the cluster did not recover. */
  record ClusterFailure(long startNanos, long endNanos, String reason) implements HistoryEvent {}
}
