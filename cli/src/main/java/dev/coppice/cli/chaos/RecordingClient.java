package dev.coppice.cli.chaos;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.CoppiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends blocking requests, and adds each with its result or error to a history. Thread-safe.
 *
 * @param index identifies the session of {@code client} in the history
 * @param hasPayloads whether it writes and reads {@link CheckedPayloads}
 */
record RecordingClient(
    CoppiceClient client, int index, HistoryWriter history, boolean hasPayloads) {
  /** Upserts the distinct {@code ids}, or deletes them if {@code vectors} is empty. */
  HistoryEvent.WriteRequest write(long[] ids, float[] vectors) {
    long startNanos = history.getNowNanos();
    CoppiceException failure = null;
    try {
      if (vectors.length == 0) {
        client.delete(ids);
      } else {
        client.upsert(
            hasPayloads
                ? CheckedPayloads.createUpsert(ids, vectors)
                : new PointBatch(ids, vectors));
      }
    } catch (CoppiceException e) {
      failure = e;
    }
    var event =
        HistoryEvent.WriteRequest.create(
            startNanos, history.getNowNanos(), index, ids, vectors, failure);
    history.add(event);
    return event;
  }

  void updatePayload(long id, int revision) {
    long startNanos = history.getNowNanos();
    boolean isMissing = false;
    CoppiceException failure = null;
    try {
      isMissing =
          client.updatePayloads(
                      new long[] {id},
                      List.of(CheckedPayloads.createUpdate(id, revision).getPayloadJson(0)))
                  .length
              > 0;
    } catch (CoppiceException e) {
      failure = e;
    }
    history.add(
        HistoryEvent.PayloadUpdate.create(
            startNanos, history.getNowNanos(), id, revision, isMissing, failure));
  }

  void deleteByFilter(long id) {
    long startNanos = history.getNowNanos();
    var deletedCount = new AtomicLong();
    Throwable failure =
        client
            .deleteAsync(Filter.hasId(id), WriteCaller.WAITING, deletedCount::addAndGet)
            .handle((_, cause) -> cause)
            .join();
    history.add(
        HistoryEvent.createFilteredDelete(
            startNanos, history.getNowNanos(), index, id, deletedCount.get(), failure));
  }

  HistoryEvent getPoint(long id) {
    return recordRead(
        startNanos -> {
          if (!hasPayloads) {
            float[] vector = client.get(id).orElse(new float[0]);
            return new HistoryEvent.Get(startNanos, history.getNowNanos(), id, vector);
          }
          PointBatch points = client.getPoints(id);
          history.add(CheckedPayloads.createRead(startNanos, history.getNowNanos(), points));
          return new HistoryEvent.Get(startNanos, history.getNowNanos(), id, points.vectors());
        });
  }

  HistoryEvent search(Query query) {
    return search(query, null);
  }

  /** Gives some queries a filter, if the points have payloads. Their field must be declared. */
  void searchWithAnyFilter(Query query) {
    search(query, hasPayloads ? CheckedPayloads.chooseBucketLimit(query.vector()) : null);
  }

  private HistoryEvent search(Query query, @Nullable Integer bucketLimit) {
    return recordRead(
        startNanos -> {
          var result =
              client.search(hasPayloads ? CheckedPayloads.createQuery(query, bucketLimit) : query);
          long endNanos = history.getNowNanos();
          if (hasPayloads) {
            history.add(CheckedPayloads.createRead(startNanos, endNanos, query, result));
          }
          return HistoryEvent.Search.create(startNanos, endNanos, query, bucketLimit, result);
        });
  }

  HistoryEvent exportPoints() {
    return recordRead(
        startNanos -> {
          var batches = new ArrayList<PointBatch>();
          client.export(batches::add);
          long endNanos = history.getNowNanos();
          if (hasPayloads) {
            batches.forEach(
                batch -> history.add(CheckedPayloads.createRead(startNanos, endNanos, batch)));
          }
          return HistoryEvent.Export.create(startNanos, endNanos, batches);
        });
  }

  /** Runs {@code read} with its start time, and returns the event that was recorded. */
  private HistoryEvent recordRead(LongFunction<HistoryEvent> read) {
    long startNanos = history.getNowNanos();
    HistoryEvent event;
    try {
      event = read.apply(startNanos);
    } catch (CoppiceException e) {
      event =
          new HistoryEvent.FailedRead(
              startNanos, history.getNowNanos(), e.getCode() + ": " + e.getMessage());
    }
    history.add(event);
    return event;
  }
}
