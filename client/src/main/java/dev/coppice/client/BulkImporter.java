package dev.coppice.client;

import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads many points from one thread: {@link #partition} once, then {@link #add} for each batch,
 * then {@link #finish}. Points are ordinary upserts, so an interrupted import is safe to run again.
 * If an id repeats, its last row wins.
 */
public final class BulkImporter {
  /** The share of {@code maxCellSize} that a planned cell gets, which leaves it room to grow. */
  private static final double PLANNED_FILL = 0.7;

  private static final int COMPONENTS_PER_BATCH = 2 << 20;
  private static final int MAX_BATCHES_IN_FLIGHT = 6;
  private static final int MAX_ATTEMPTS_PER_BATCH = 6;
  private static final Duration PARTITION_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private record Upload(PointBatch batch, LongSet ids, CompletableFuture<@Nullable Void> result) {}

  private final CoppiceClient client;
  private final LongConsumer onAcknowledged;
  private final int dimension;
  private final int rowsPerBatch;
  private final Deque<Upload> uploads = new ArrayDeque<>();
  private final LongArrayList bufferedIds = new LongArrayList();
  private final FloatArrayList bufferedVectors = new FloatArrayList();

  /**
   * Creates an importer that passes the row count of each durable batch to {@code onAcknowledged}.
   */
  public BulkImporter(CoppiceClient client, LongConsumer onAcknowledged) {
    this.client = client;
    this.onAcknowledged = onAcknowledged;
    dimension = client.getSettings().dimension();
    rowsPerBatch = Math.min(Limits.MAX_POINTS_PER_REQUEST, COMPONENTS_PER_BATCH / dimension);
  }

  /** Returns how many random rows {@link #partition} needs; 0 if it would have no effect. */
  public int getSampleSize(long totalCount) {
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(AdminSender::syncMap));
    boolean isUndivided =
        CoppiceClient.await(
            client.submitAdmin(admin -> CompletableFuture.completedFuture(admin.isUndivided())));
    if (!isUndivided || totalCount <= client.getSettings().maxCellSize()) {
      return 0;
    }
    return (int) Math.min(totalCount, BulkPlanner.getSampleSize(totalCount, getTargetCellSize()));
  }

  /**
   * Builds the routing tree for {@code totalCount} points from a uniform sample, and waits until
   * its cells exist, so that each point is written once, to its final cell.
   */
  public void partition(float[] sample, long totalCount) {
    if (sample.length == 0) {
      return;
    }
    BulkPlan plan =
        BulkPlanner.plan(
            dimension,
            sample,
            totalCount,
            getTargetCellSize(),
            client.getSettings().maxCellSize(),
            new SplittableRandom(totalCount));
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(admin -> admin.partition(plan)));
    long deadlineNanos = System.nanoTime() + PARTITION_TIMEOUT.toNanos();
    int previousCellCount = 0;
    int unchangedPollCount = 0;
    // The import is correct without these cells, so it also proceeds once their count stops
    // growing.
    while (System.nanoTime() < deadlineNanos && unchangedPollCount < 75) {
      int cellCount =
          (int) client.getStatus().cells().stream().filter(cell -> cell.leafCount() > 0).count();
      if (cellCount >= plan.leafGroups().size()) {
        return;
      }
      unchangedPollCount = cellCount == previousCellCount ? unchangedPollCount + 1 : 0;
      previousCellCount = cellCount;
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Copies the rows and sends them in the background. Blocks while too many are in flight. */
  public void add(long[] ids, float[] vectors) {
    if (vectors.length != (long) ids.length * dimension) {
      Limits.checkPoints(ids, vectors, dimension);
    }
    for (int row = 0; row < ids.length; ) {
      int rowCount = Math.min(ids.length - row, rowsPerBatch - bufferedIds.size());
      bufferedIds.addElements(bufferedIds.size(), ids, row, rowCount);
      bufferedVectors.addElements(
          bufferedVectors.size(), vectors, row * dimension, rowCount * dimension);
      row += rowCount;
      if (bufferedIds.size() == rowsPerBatch) {
        sendBufferedRows();
      }
    }
  }

  /** Returns when every added row is durable. */
  public void finish() {
    sendBufferedRows();
    while (!uploads.isEmpty()) {
      awaitOldestUpload();
    }
  }

  private int getTargetCellSize() {
    return (int) Math.max(1, PLANNED_FILL * client.getSettings().maxCellSize());
  }

  private void sendBufferedRows() {
    var batch = new PointBatch(bufferedIds.toLongArray(), bufferedVectors.toFloatArray());
    bufferedIds.clear();
    bufferedVectors.clear();
    var ids = new LongOpenHashSet(batch.ids());
    while (uploads.size() >= MAX_BATCHES_IN_FLIGHT || isAnyInFlight(batch.ids())) {
      awaitOldestUpload();
    }
    uploads.add(new Upload(batch, ids, client.upsertAsync(batch.ids(), batch.vectors())));
  }

  private boolean isAnyInFlight(long[] ids) {
    return uploads.stream().anyMatch(upload -> Arrays.stream(ids).anyMatch(upload.ids()::contains));
  }

  private void awaitOldestUpload() {
    Upload upload = uploads.remove();
    CompletableFuture<@Nullable Void> result = upload.result();
    for (int attempt = 1; ; attempt++) {
      try {
        CoppiceClient.await(result);
        onAcknowledged.accept(upload.batch().ids().length);
        return;
      } catch (WriteException e) {
        if (attempt == MAX_ATTEMPTS_PER_BATCH || e.getCode() == ErrorCode.PERMISSION_DENIED) {
          throw e;
        }
        result = client.upsertAsync(upload.batch().ids(), upload.batch().vectors());
      }
    }
  }
}
