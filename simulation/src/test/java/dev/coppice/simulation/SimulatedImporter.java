package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.client.AdminCalls;
import dev.coppice.client.ClientCore;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.ingest.ImportSession;
import dev.coppice.client.ingest.ShardRows;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One run of an importer, which takes the steps of {@code BulkImporter} on its own thread. */
final class SimulatedImporter {
  private static final int CHUNK_ROW_COUNT = 17;
  private static final int MAX_CELL_POLL_COUNT = 40;

  private record Chunks(List<Row> rows) implements ShardRows {
    @Override
    public long getRowCount() {
      return rows.size();
    }

    @Override
    public long getByteCount() {
      return rows.stream().mapToLong(row -> 4L * row.vector().length + row.payload().length).sum();
    }

    @Override
    public int getChunkCount() {
      return Math.ceilDiv(rows.size(), CHUNK_ROW_COUNT);
    }

    @Override
    public PointRows readChunk(int chunkIndex) {
      List<Row> chunk =
          rows.subList(
              chunkIndex * CHUNK_ROW_COUNT,
              Math.min(rows.size(), (chunkIndex + 1) * CHUNK_ROW_COUNT));
      var vectors = new FloatArrayList();
      chunk.forEach(row -> vectors.addElements(vectors.size(), row.vector()));
      return new PointRows(
          chunk.stream().mapToLong(Row::id).toArray(),
          vectors.toFloatArray(),
          chunk.stream().map(Row::payload).toList());
    }
  }

  final String address;

  /** Whether the import by files has begun, and then whether it has stored the rows. */
  final CompletableFuture<Boolean> begun = new CompletableFuture<>();

  final CompletableFuture<Boolean> result = new CompletableFuture<>();

  /** The importer sends no rows from this position on, and keeps running. */
  int maxPosition = Integer.MAX_VALUE;

  /** Whether it starts at the first row, so that its parts repeat stored positions. */
  boolean repeatsStoredRows;

  long storedPosition;
  long sentPosition;

  private final ManualCluster cluster;
  private final SimulatedProcess process;
  private final CollectionSpec collection;
  private final List<Row> rows;
  private ClientCore client;
  private ImportSession session;

  /** {@code plan} is null if another importer creates the cells. */
  SimulatedImporter(
      ManualCluster cluster,
      List<String> seeds,
      String name,
      CollectionSpec collection,
      ImportOptions options,
      List<Row> rows,
      @Nullable BulkPlan plan) {
    this.cluster = cluster;
    this.collection = collection;
    this.rows = rows;
    address = "importer" + cluster.network.getAddresses().size();
    process = cluster.createProcess();
    repeatsStoredRows = process.getRandom().nextInt(3) == 0;
    Transport transport = cluster.network.createTransport(address, process, Role.READ_WRITE);
    process.execute(
        () -> {
          var _ =
              ClientCore.connect(process, transport, seeds, Duration.ofSeconds(30))
                  .thenCompose(core -> core.getCollection(name).fixCollection())
                  .thenCompose(
                      core -> {
                        client = core;
                        session = core.createImportSession(options);
                        return session.begin(core::checkMayBeEmpty);
                      })
                  .thenCompose(
                      hasBegun -> {
                        begun.complete(hasBegun);
                        return hasBegun ? importRows(plan) : completedFuture(false);
                      })
                  .whenComplete(
                      (isStored, failure) -> {
                        if (failure == null) {
                          result.complete(isStored);
                        } else {
                          result.completeExceptionally(CoppiceException.unwrapFailure(failure));
                        }
                      });
        });
  }

  void kill() {
    process.kill();
    cluster.network.closeConnections(address);
  }

  void abort() {
    process.execute(
        () -> {
          var _ = session.abort();
        });
  }

  private CompletableFuture<Boolean> importRows(@Nullable BulkPlan plan) {
    CompletableFuture<?> cells =
        plan == null
            ? completedFuture(true)
            : AdminCalls.partition(client, plan)
                .thenCompose(_ -> awaitCells(plan.leafGroups().size(), MAX_CELL_POLL_COUNT));
    return session
        .fetchStoredPosition()
        .thenCompose(
            position -> {
              storedPosition = Math.min(position, rows.size());
              return sendRows(repeatsStoredRows ? 0 : (int) storedPosition);
            })
        .thenCompose(_ -> cells)
        .thenCompose(_ -> session.finish())
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> sendRows(int start) {
    sentPosition = start;
    if (start == rows.size()) {
      return completedFuture(true);
    }
    if (start >= maxPosition) {
      return new CompletableFuture<>();
    }
    int end =
        Math.min(
            Math.min(rows.size(), maxPosition),
            start + process.getRandom().nextInt(1, rows.size()));
    IntFunction<ShardRows> getRows =
        shard ->
            new Chunks(
                rows.subList(start, end).stream()
                    .filter(row -> Ids.findShardIndex(row.id(), collection.shardCount()) == shard)
                    .toList());
    return session.sendParts(start, end, getRows, _ -> {}).thenCompose(_ -> sendRows(end));
  }

  private CompletableFuture<Boolean> awaitCells(int cellCount, int remainingPollCount) {
    return AdminCalls.countCells(client)
        .thenCompose(
            count -> {
              if (count >= cellCount || remainingPollCount == 0) {
                return completedFuture(true);
              }
              var delay = new CompletableFuture<Boolean>();
              process.schedule(MILLISECONDS.toNanos(200), () -> delay.complete(true));
              return delay.thenCompose(_ -> awaitCells(cellCount, remainingPollCount - 1));
            });
  }
}
