package dev.coppice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.client.collection.Cosine;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.ingest.ImportSession;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads many points from one thread: {@link #tryImportFiles} and {@link #partition} once, then
 * {@link #add} for each batch, then {@link #finish}. An interrupted import is safe to run again. If
 * an id repeats, its last row wins.
 *
 * <p>Unless {@link #tryImportFiles} has returned true, the points are ordinary upserts. For a
 * cluster with many cells, rows are sorted in a file of up to 4 GiB in {@code java.io.tmpdir}. A
 * failure to write it throws {@link UncheckedIOException}.
 *
 * <p>A batch of upserts that still fails after 160 s of retries causes a {@link WriteException}. It
 * lists every id whose last row may be missing, also from earlier calls. Those ids count as refused
 * only if the importer has applied no row at all. After any failure other than an invalid argument,
 * {@link #add} and {@link #finish} throw {@link IllegalStateException}; continue with a new
 * importer.
 *
 * <p>All methods block, so they throw {@link IllegalStateException} on the client's I/O thread.
 */
public final class BulkImporter implements AutoCloseable {
  private interface Step {
    void run() throws IOException;
  }

  private record ImportCaller(boolean forbidsOverwrite) implements WriteCaller {
    @Override
    public boolean allowsDatingPrefix() {
      return true;
    }

    @Override
    public boolean hasCheckedPayloads() {
      return true;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BulkImporter.class);

  /** Planning needs up to about 14 bytes of heap for each sampled component. */
  private static final int MAX_SAMPLE_COMPONENT_COUNT =
      (int) Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 20);

  /** The cost of a cell's log entry is small once it has this many rows. */
  private static final int ROWS_PER_CELL_WRITE = 32;

  private static final long MAX_RUN_BYTES = 4L << 30;
  private static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The import is correct without the planned cells, so it starts once no more of them appear. */
  private static final int MAX_UNCHANGED_POLL_COUNT = 150;

  private final CoppiceClient client;
  private final int dimension;
  private final UploadWindow uploads;
  private final ShardBatcher batcher;
  private final LongConsumer onAcknowledged;

  /** Present from a successful {@link #tryImportFiles} until the end of that import. */
  private @Nullable FileImport fileImport;

  private boolean hasRows;

  /** Holds the current run, unless its rows go directly to the batcher. */
  private @Nullable CellSorter sorter;

  /** The rows until the current run ends. Each run decides anew whether to sort. */
  private long remainingRunRowCount;

  /** A sorted run also ends once its file has this size. */
  private long maxRunBytes;

  /** The exception that ended the import. */
  private @Nullable Throwable failure;

  /**
   * Creates an importer that passes the row count of each durable batch to {@code onAcknowledged}.
   */
  public BulkImporter(CoppiceClient client, LongConsumer onAcknowledged) {
    this(client, onAcknowledged, /* forbidsOverwrite= */ false);
  }

  /**
   * With {@code forbidsOverwrite}, the import fails at an id that already has another vector or
   * payload.
   */
  public BulkImporter(CoppiceClient client, LongConsumer onAcknowledged, boolean forbidsOverwrite) {
    CoppiceClient fixedClient = client.fixCollection();
    this(
        fixedClient,
        onAcknowledged,
        createUploader(fixedClient, new ImportCaller(forbidsOverwrite)),
        BulkImporter::sleepNanos);
  }

  BulkImporter(
      CoppiceClient fixedClient,
      LongConsumer onAcknowledged,
      UploadWindow.Uploader uploader,
      LongConsumer sleepNanos) {
    client = fixedClient;
    this.onAcknowledged = onAcknowledged;
    dimension = client.getSettings().dimension();
    uploads = new UploadWindow(uploader, onAcknowledged, System::nanoTime, sleepNanos);
    batcher =
        new ShardBatcher(
            client.getSettings().getDefaultCollection(),
            ThreadLocalRandom.current().nextInt(client.getSettings().shardCount()),
            uploads::getBatchRowCount,
            uploads::sendBatch);
  }

  /**
   * Begins or joins an import by files, and returns whether it has. That is many times faster than
   * upserts, but needs an empty collection, more points than fit one cell, and release 0.7.0 on
   * every node. In any case it first waits for the end of an import with another key.
   *
   * <p>The collection then refuses writes until {@link #finish} returns. Searches see the added
   * rows appear during that call, and none before it. A failure or {@link #close} before that call
   * stores nothing. The rows wait in files that take up to 40% of the free space in {@code
   * java.io.tmpdir}.
   *
   * @param totalCount the number of rows of all importers
   */
  public boolean tryImportFiles(ImportOptions options, long totalCount) {
    return tryBeginImport(options, totalCount > client.getSettings().maxCellSize());
  }

  /** Like the other form, for a caller that needs all rows or none, however few they are. */
  public boolean tryImportFiles(ImportOptions options) {
    return tryBeginImport(options, /* mayBegin= */ true);
  }

  private boolean tryBeginImport(ImportOptions options, boolean mayBegin) {
    if (hasRows || fileImport != null) {
      throw new IllegalStateException("tryImportFiles must precede add, and may succeed only once");
    }
    client.checkCanBlock();
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(AdminSender::syncMap));
    ImportSession session =
        client.callCore(core -> completedFuture(core.createImportSession(options)));
    if (client.callCore(
        core -> session.begin(() -> mayBegin ? core.checkMayBeEmpty() : completedFuture(false)))) {
      fileImport = new FileImport(client, session, TEMPORARY_DIRECTORY, onAcknowledged);
    }
    return fileImport != null;
  }

  /** Returns the id of the running import by files, or 0. */
  public long getImportId() {
    return fileImport == null ? 0 : fileImport.getImportId();
  }

  /**
   * Returns whether the collection's last import by files is {@code importId}, and has succeeded.
   */
  public boolean hasCompleted(ImportOptions options, long importId) {
    return client.callCore(core -> core.createImportSession(options).checkCompleted(importId));
  }

  /**
   * Returns how many of this importer's {@code rowCount} rows an earlier run has sent to the import
   * by files, or else 0. The next {@link #add} must start after those. Without this call, it starts
   * at the first row.
   */
  public long skipStoredRows(long rowCount) {
    return fileImport == null ? 0 : fileImport.skipStoredRows(rowCount);
  }

  /** Returns how many random rows {@link #partition} needs; 0 if it would have no effect. */
  public int getSampleSize(long totalCount) {
    client.checkCanBlock();
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(AdminSender::syncMap));
    boolean isUndivided =
        CoppiceClient.await(
            client.submitAdmin(admin -> CompletableFuture.completedFuture(admin.isUndivided())));
    if (!isUndivided || totalCount <= client.getSettings().maxCellSize()) {
      return 0;
    }
    return Math.min(
        MAX_SAMPLE_COMPONENT_COUNT / client.getSpec().getRoutingDimension(),
        BulkPlanner.getSampleSize(totalCount, getTargetCellSize()));
  }

  /**
   * Builds the routing tree for {@code totalCount} points from a uniform sample, and waits until
   * its cells exist, so that each point is written once, to its final cell. Does nothing for a
   * collection with a partition key, whose tree depends on the payloads. In an import by files, it
   * returns at once, {@link #finish} waits for the cells, and {@code sample} must not change.
   */
  public void partition(float[] sample, long totalCount) {
    if (client.getSpec().partitionKey() == null) {
      long[] rows = LongStream.range(0, sample.length / dimension).toArray();
      partitionByRoutingVectors(normalizeVectors(rows, sample), totalCount);
    }
  }

  /** Like {@link #partition}, for a sample of the results of {@link #computeRoutingVectors}. */
  public void partitionByRoutingVectors(float[] sample, long totalCount) {
    client.checkCanBlock();
    if (sample.length > 0 && fileImport != null && !fileImport.hasFinished()) {
      fileImport.startPartition(() -> createCells(sample, totalCount));
    } else if (sample.length > 0 && fileImport == null) {
      createCells(sample, totalCount);
    }
  }

  private void createCells(float[] sample, long totalCount) {
    BulkPlan plan =
        BulkPlanner.createPlan(
            client.getSpec().getRoutingDimension(),
            sample,
            totalCount,
            getTargetCellSize(),
            client.getSettings().maxCellSize(),
            new SplittableRandom(totalCount));
    try {
      CoppiceClient.await(client.<@Nullable Void>submitAdmin(admin -> admin.partition(plan)));
    } catch (CoppiceException e) {
      if (e.getCode() != ErrorCode.TOO_LARGE) {
        throw e;
      }
      LOGGER.warn("Importing without planned cells, which is slower: {}", e.getMessage());
      return;
    }
    int maxCellCount = 0;
    int unchangedPollCount = 0;
    while (unchangedPollCount < MAX_UNCHANGED_POLL_COUNT) {
      int cellCount = CoppiceClient.await(client.submitAdmin(AdminSender::countLeafOwners));
      if (cellCount >= plan.leafGroups().size()) {
        return;
      }
      unchangedPollCount = cellCount <= maxCellCount ? unchangedPollCount + 1 : 0;
      maxCellCount = Math.max(maxCellCount, cellCount);
      sleepNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Copies the rows and sends them in the background. Blocks while too many are in flight. */
  public void add(long[] ids, float[] vectors) {
    add(new PointBatch(ids, vectors));
  }

  /** Like the other form, for points that may have payloads. */
  public void add(PointBatch batch) {
    long[] ids = batch.ids();
    Limits.checkVectors(ids, batch.vectors(), dimension);
    PointBatch points =
        new PointBatch(ids, normalizeVectors(ids, batch.vectors()), batch.payloads())
            .normalizePayloads();
    hasRows = true;
    runStep(
        ids,
        () -> {
          if (fileImport != null) {
            fileImport.add(points);
            return;
          }
          if (remainingRunRowCount <= 0
              || (sorter != null && sorter.getByteCount() >= maxRunBytes)) {
            endRun();
            startRun();
          }
          if (sorter == null) {
            batcher.add(points);
          } else {
            sorter.add(points);
          }
          remainingRunRowCount -= ids.length;
        });
  }

  /** Returns the rows by which the tree routes the points, or throws if the metric refuses one. */
  public float[] computeRoutingVectors(PointBatch batch) {
    CollectionSpec collection = client.getSpec();
    float[] vectors = normalizeVectors(batch.ids(), batch.vectors());
    if (collection.partitionKey() == null) {
      return vectors;
    }
    FloatBuffer rows = FloatBuffer.allocate(batch.ids().length * collection.getRoutingDimension());
    for (int row = 0; row < batch.ids().length; row++) {
      float[] vector = Arrays.copyOfRange(vectors, row * dimension, (row + 1) * dimension);
      rows.put(collection.getRoutingVector(vector, batch.getPayload(row)));
    }
    return rows.array();
  }

  private float[] normalizeVectors(long[] ids, float[] vectors) {
    return client.getSpec().metric() == Metric.COSINE
        ? Cosine.normalizePoints(ids, vectors, dimension)
        : vectors;
  }

  /**
   * Returns when every added row is durable, and in an import by files those of all importers. More
   * rows may be added afterwards, as upserts.
   */
  public void finish() {
    runStep(
        new long[0],
        () -> {
          if (fileImport != null) {
            fileImport.finish();
            fileImport = null;
          }
          endRun();
          batcher.flush();
          uploads.awaitAll();
        });
  }

  /** Aborts an unfinished import by files, and drops the rows that have not been sent. */
  @Override
  public void close() {
    client.checkCanBlock();
    if (failure == null) {
      abortImport(new IllegalStateException("the importer is closed"));
    }
  }

  /**
   * Identifies the latest repair that has rebuilt a group or trusted disks, or returns 0. Rows that
   * were acknowledged before a change of the result may have been lost.
   */
  public long fetchRecoveryId() {
    client.checkCanBlock();
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(AdminSender::syncMap));
    return CoppiceClient.await(
        client.submitAdmin(admin -> CompletableFuture.completedFuture(admin.getRecoveryId())));
  }

  /**
   * Returns whether the cluster map, or an ID shard's last reply to this client, names another
   * repair than {@code recoveryId}. The map alone can miss one: after the directory was restored,
   * the client's map version is ahead of the new facts.
   */
  public boolean hasOtherRecovery(long recoveryId) {
    return fetchRecoveryId() != recoveryId
        || Arrays.stream(client.getShardRecoveryVersions())
            .anyMatch(version -> version >>> Recovery.STEP_BITS != recoveryId);
  }

  private static UploadWindow.Uploader createUploader(CoppiceClient client, WriteCaller caller) {
    String clientId = FirstAttempt.DATING_CLIENT_PREFIX + UUID.randomUUID();
    return (batch, sequence) ->
        client.upsertAsync(batch, new WriteIdentity(clientId, sequence), caller);
  }

  /** Runs {@code step}, which adds {@code newIds}. A failed step drops rows, so it is the last. */
  private void runStep(long[] newIds, Step step) {
    client.checkCanBlock();
    if (failure != null) {
      throw new IllegalStateException(
          "an earlier call failed, and added rows may be missing; add them to a new BulkImporter",
          failure);
    }
    try {
      step.run();
    } catch (WriteException e) {
      abortImport(e);
      WriteException error = createWriteError(e, newIds);
      error.initCause(e);
      throw error;
    } catch (IOException e) {
      abortImport(e);
      throw createSortError(e);
    } catch (RuntimeException | Error e) {
      abortImport(e);
      throw e;
    }
  }

  /** Leaves no write in flight, which could overwrite one that the caller starts next. */
  private void abortImport(Throwable cause) {
    failure = cause;
    uploads.awaitAttempts();
    try {
      if (sorter != null) {
        sorter.close();
      }
      if (fileImport != null) {
        fileImport.close();
      }
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
  }

  /** Acknowledged ids are not retained, so after one applied row any id may have been written. */
  private WriteException createWriteError(WriteException cause, long[] newIds) {
    var idSet = new LongOpenHashSet(newIds);
    uploads.streamIds().forEach(idSet::add);
    batcher.streamIds().forEach(idSet::add);
    if (sorter != null) {
      sorter.streamIds().forEach(idSet::add);
    }
    long[] ids = idSet.toLongArray();
    String message =
        "the import failed with %d unacknowledged ids; in its last batch, %s"
            .formatted(ids.length, cause.getMessage());
    return uploads.areAllAttemptsRefused()
        ? new WriteException(cause.getCode(), message, ids, new long[0])
        : new WriteException(ErrorCode.OUTCOME_UNKNOWN, message, new long[0], ids);
  }

  private void startRun() throws IOException {
    long cellCount =
        fetchTreeNodes().stream().filter(TreeNode::isLeaf).map(TreeNode::owner).distinct().count();
    if (cellCount * ROWS_PER_CELL_WRITE <= batcher.getMaxRowCount()) {
      remainingRunRowCount = (long) client.getSettings().shardCount() * batcher.getMaxRowCount();
      return;
    }
    maxRunBytes =
        Math.min(MAX_RUN_BYTES, Files.getFileStore(TEMPORARY_DIRECTORY).getUsableSpace() / 4);
    sorter = new CellSorter(client.getSpec(), TEMPORARY_DIRECTORY);
    remainingRunRowCount =
        Math.min(
            ROWS_PER_CELL_WRITE * cellCount * client.getSettings().shardCount(),
            Math.min(
                maxRunBytes / Float.BYTES / dimension,
                Runtime.getRuntime().maxMemory() / 4 / CellSorter.HEAP_BYTES_PER_ROW));
  }

  private void endRun() throws IOException {
    remainingRunRowCount = 0;
    CellSorter run = sorter;
    if (run != null) {
      run.emitRows(fetchTreeNodes(), batcher::add);
      sorter = null;
      run.close();
    }
  }

  private List<TreeNode> fetchTreeNodes() {
    CoppiceClient.await(client.<@Nullable Void>submitAdmin(AdminSender::syncMap));
    return CoppiceClient.await(
        client.submitAdmin(admin -> CompletableFuture.completedFuture(admin.getTreeNodes())));
  }

  private static UncheckedIOException createSortError(IOException cause) {
    return new UncheckedIOException(
        "cannot keep the rows in java.io.tmpdir=%s: %s".formatted(TEMPORARY_DIRECTORY, cause),
        cause);
  }

  /** Like every wait of the client, this one is not interruptible. */
  private static void sleepNanos(long nanos) {
    new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, NANOSECONDS).join();
  }

  private int getTargetCellSize() {
    return (int) Math.max(1, BulkPlanner.PLANNED_FILL * client.getSettings().maxCellSize());
  }
}
