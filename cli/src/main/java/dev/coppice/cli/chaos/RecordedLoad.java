package dev.coppice.cli.chaos;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.payload.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends a {@link RequestMix} through several Java clients, and records every request. */
public final class RecordedLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 3;
  private static final int INSERT_BATCH_SIZE = 500;
  private static final int FINAL_SEARCH_CONCURRENCY = 16;

  /**
   * The size of a load. Recorders on one cluster share their ids, but need different seeds.
   *
   * @param requestRate the requests started per second, whether or not earlier ones have ended
   * @param hasPayloads whether the points have payloads; all recorders of a cluster must agree
   */
  public record Options(int pointCount, int requestRate, long seed, boolean hasPayloads) {}

  private final Options options;
  private final HistoryWriter history;
  private final List<RecordingClient> clients = new ArrayList<>();
  private final SplittableRandom random;
  private final int dimension;
  private final RequestMix mix;

  /** Connects, and refuses a cluster that has points other than those of such a load. */
  public RecordedLoad(ClientOptions clientOptions, Options options, HistoryWriter history) {
    this.options = options;
    this.history = history;
    random = new SplittableRandom(options.seed());
    try {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        clients.add(
            new RecordingClient(
                CoppiceClient.connect(clientOptions), index, history, options.hasPayloads()));
      }
      dimension = clients.getFirst().client().getSettings().dimension();
      mix = new RequestMix(clients, dimension, options.pointCount());
      clients.getFirst().client().export(batch -> checkIdsAreOwn(batch.ids()));
      if (options.hasPayloads()) {
        Field field = CheckedPayloads.BUCKET_FIELD;
        clients.getFirst().client().declareField(field.key(), field.type());
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Writes each id once. */
  public void insertPoints() {
    for (int index = 0; index < options.pointCount(); index += INSERT_BATCH_SIZE) {
      mix.insertPoints(index, Math.min(options.pointCount(), index + INSERT_BATCH_SIZE), random);
    }
  }

  /** Sends requests until {@code isDone}, and returns when all have ended. */
  public void sendRequestsUntil(BooleanSupplier isDone) {
    long intervalNanos = SECONDS.toNanos(1) / options.requestRate();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long dueNanos = System.nanoTime(); !isDone.getAsBoolean(); dueNanos += intervalNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        startRequest(executor, mix::sendRequest);
      }
    }
  }

  /**
   * Exports the points from the ID shards, and searches at each in the cells, so that a loss in
   * either shows. The cluster must be healthy: a failed export is a {@code ClusterFailure}.
   */
  public void readFinalState() {
    HistoryEvent event = clients.getFirst().exportPoints();
    if (!(event instanceof HistoryEvent.Export export)) {
      history.add(
          new HistoryEvent.ClusterFailure(
              event.startNanos(), event.endNanos(), "the final export failed: " + event));
      return;
    }
    var permits = new Semaphore(FINAL_SEARCH_CONCURRENCY);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int offset = 0; offset < export.vectors().length; offset += dimension) {
        float[] vector = Arrays.copyOfRange(export.vectors(), offset, offset + dimension);
        permits.acquireUninterruptibly();
        startRequest(
            executor,
            requestRandom -> {
              try {
                mix.search(vector, requestRandom);
              } finally {
                permits.release();
              }
            });
      }
    }
  }

  @Override
  public void close() {
    clients.forEach(client -> client.client().close());
  }

  private void startRequest(ExecutorService executor, Consumer<SplittableRandom> request) {
    SplittableRandom requestRandom = random.split();
    executor.execute(
        () -> {
          try {
            request.accept(requestRandom);
          } catch (RuntimeException e) {
            long nowNanos = history.getNowNanos();
            history.add(
                new HistoryEvent.ClusterFailure(
                    nowNanos, nowNanos, "a request failed without an error code: " + e));
          }
        });
  }

  private void checkIdsAreOwn(long[] ids) {
    for (long id : ids) {
      if (!mix.containsId(id)) {
        throw new IllegalArgumentException(
            ("the cluster has a point with id=%s that no recording with --points=%d wrote; use an"
                    + " empty cluster")
                .formatted(Long.toUnsignedString(id), options.pointCount()));
      }
    }
  }
}
