package dev.coppice.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.protocol.message.Limits;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads many points from one thread: {@link #partition} once, then {@link #add} for each batch,
 * then {@link #finish}. Points are ordinary upserts, so an interrupted import is safe to run again.
 * If an id repeats, its last row wins.
 */
public final class BulkImporter {
  private static final int MIN_BATCH_ROW_COUNT = 2048;

  /** Planning needs up to about 14 bytes of heap for each sampled component. */
  private static final int MAX_SAMPLE_COMPONENT_COUNT =
      (int) Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 20);

  private static final int ROWS_PER_TREE_NODE = 16;
  private static final Duration PARTITION_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The import is correct without the planned cells, so it starts once no more of them appear. */
  private static final int MAX_UNCHANGED_POLL_COUNT = 75;

  private final CoppiceClient client;
  private final int dimension;
  private final UploadWindow uploads;
  private final ShardBatcher batcher;

  /**
   * Creates an importer that passes the row count of each durable batch to {@code onAcknowledged}.
   */
  public BulkImporter(CoppiceClient client, LongConsumer onAcknowledged) {
    this.client = client;
    dimension = client.getSettings().dimension();
    String clientId = UUID.randomUUID().toString();
    uploads =
        new UploadWindow(
            (batch, sequence) ->
                client.upsertAsync(
                    batch.ids(), batch.vectors(), new WriteIdentity(clientId, sequence)),
            onAcknowledged,
            System::nanoTime,
            BulkImporter::sleepNanos);
    batcher =
        new ShardBatcher(
            client.getSettings(),
            ThreadLocalRandom.current().nextInt(client.getSettings().shardCount()),
            this::computeBatchRowCount,
            uploads::send);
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
    return Math.min(
        MAX_SAMPLE_COMPONENT_COUNT / dimension,
        BulkPlanner.getSampleSize(totalCount, getTargetCellSize()));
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
    while (System.nanoTime() < deadlineNanos && unchangedPollCount < MAX_UNCHANGED_POLL_COUNT) {
      int cellCount = client.getStatusSummary().cellCounts().leafOwnerCount();
      if (cellCount >= plan.leafGroups().size()) {
        return;
      }
      unchangedPollCount = cellCount == previousCellCount ? unchangedPollCount + 1 : 0;
      previousCellCount = cellCount;
      sleepNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Copies the rows and sends them in the background. Blocks while too many are in flight. */
  public void add(long[] ids, float[] vectors) {
    if (vectors.length != (long) ids.length * dimension) {
      Limits.checkVectors(ids, vectors, dimension);
    }
    batcher.add(ids, vectors);
  }

  /** Returns when every added row is durable. More rows may be added afterwards. */
  public void finish() {
    batcher.flush();
    uploads.awaitAll();
  }

  /** A shard divides each batch among the cells, so more cells need larger batches. */
  private int computeBatchRowCount() {
    return Math.max(MIN_BATCH_ROW_COUNT, ROWS_PER_TREE_NODE * client.getStats().treeNodeCount());
  }

  /** Like every wait of the client, this one is not interruptible. */
  private static void sleepNanos(long nanos) {
    new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, NANOSECONDS).join();
  }

  private int getTargetCellSize() {
    return (int) Math.max(1, BulkPlanner.PLANNED_FILL * client.getSettings().maxCellSize());
  }
}
