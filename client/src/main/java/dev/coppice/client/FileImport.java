package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.client.ingest.ImportSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The part of a {@link BulkImporter} that runs an import by files. All methods block. */
final class FileImport {
  private static final long REPORT_INTERVAL_MILLIS = 200;

  private final CoppiceClient client;
  private final ImportSession session;
  private final Path temporaryDirectory;
  private final LongConsumer onAcknowledged;

  /** The client's I/O thread adds to it, and the importer's thread reports it. */
  private final AtomicLong unreportedRowCount = new AtomicLong();

  private @Nullable ImportSpool spool;
  private CompletableFuture<?> partitioning = CompletableFuture.completedFuture(true);

  /** The rows before this position are durable. */
  private long storedPosition;

  private long position;

  /** {@code session} has begun. */
  FileImport(
      CoppiceClient client,
      ImportSession session,
      Path temporaryDirectory,
      LongConsumer onAcknowledged) {
    this.client = client;
    this.session = session;
    this.temporaryDirectory = temporaryDirectory;
    this.onAcknowledged = onAcknowledged;
  }

  long getImportId() {
    return session.getImportId();
  }

  /** Returns whether an earlier run of this importer has sent all rows, and created its cells. */
  boolean hasFinished() {
    return client.callCore(_ -> CompletableFuture.completedFuture(session.hasFinished()));
  }

  /** See {@link BulkImporter#skipStoredRows}. */
  long skipStoredRows(long rowCount) {
    if (position > 0) {
      throw new IllegalStateException("%d rows have been added already".formatted(position));
    }
    position = Math.min(rowCount, client.callCore(_ -> session.fetchStoredPosition()));
    storedPosition = position;
    return position;
  }

  /** Runs {@code partition} beside the upload. Only the end of the import needs the cells. */
  void startPartition(Runnable partition) {
    partitioning =
        partitioning.thenRunAsync(
            partition, task -> Thread.ofPlatform().name("import-planner").daemon().start(task));
  }

  void add(PointBatch points) throws IOException {
    ImportSpool current =
        spool == null ? new ImportSpool(client.getSpec(), temporaryDirectory) : spool;
    spool = current;
    current.add(points);
    position += points.ids().length;
    if (current.isFull()) {
      sendRows();
    }
  }

  void finish() throws IOException {
    sendRows();
    CoppiceClient.await(partitioning);
    client.<@Nullable Void>callCore(_ -> session.finish());
  }

  /** Aborts the import unless it has finished, and deletes the temporary file. */
  void close() throws IOException {
    try {
      client.<@Nullable Void>callCore(_ -> session.abort());
    } catch (ClientClosedException _) {
      // The import is aborted after its timeout.
    } finally {
      closeSpool();
    }
  }

  private void sendRows() throws IOException {
    ImportSpool current = spool;
    if (current == null) {
      return;
    }
    current.flush();
    CompletableFuture<Long> upload =
        client.submitCore(
            _ ->
                session.sendParts(
                    storedPosition, position, current::getRows, unreportedRowCount::addAndGet));
    while (!upload.isDone()) {
      upload
          .handle((_, _) -> true)
          .completeOnTimeout(true, REPORT_INTERVAL_MILLIS, MILLISECONDS)
          .join();
      reportStoredRows();
    }
    reportStoredRows();
    CoppiceClient.await(upload);
    storedPosition = position;
    closeSpool();
  }

  private void reportStoredRows() {
    long rowCount = unreportedRowCount.getAndSet(0);
    if (rowCount > 0) {
      onAcknowledged.accept(rowCount);
    }
  }

  private void closeSpool() throws IOException {
    ImportSpool current = spool;
    spool = null;
    if (current != null) {
      current.close();
    }
  }
}
