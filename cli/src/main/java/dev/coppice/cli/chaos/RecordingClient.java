package dev.coppice.cli.chaos;

import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.protocol.message.CoppiceException;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Sends blocking requests, and adds each with its result or error to a history. Thread-safe.
 *
 * @param index identifies the session of {@code client} in the history
 */
record RecordingClient(CoppiceClient client, int index, HistoryWriter history) {
  /** Upserts the distinct {@code ids}, or deletes them if {@code vectors} is empty. */
  HistoryEvent.WriteRequest write(long[] ids, float[] vectors) {
    long startNanos = history.getNowNanos();
    CoppiceException failure = null;
    try {
      if (vectors.length == 0) {
        client.delete(ids);
      } else {
        client.upsert(ids, vectors);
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

  HistoryEvent getPoint(long id) {
    return recordRead(
        startNanos -> {
          Optional<float[]> vector = client.get(id);
          return new HistoryEvent.Get(
              startNanos, history.getNowNanos(), id, vector.orElse(new float[0]));
        });
  }

  HistoryEvent search(Query query) {
    return recordRead(
        startNanos -> {
          var result = client.search(query);
          return HistoryEvent.Search.create(startNanos, history.getNowNanos(), query, result);
        });
  }

  HistoryEvent exportPoints() {
    return recordRead(
        startNanos -> {
          var ids = new LongArrayList();
          var vectors = new FloatArrayList();
          client.export(
              batch -> {
                ids.addElements(ids.size(), batch.ids());
                vectors.addElements(vectors.size(), batch.vectors());
              });
          return new HistoryEvent.Export(
              startNanos, history.getNowNanos(), ids.toLongArray(), vectors.toFloatArray());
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
