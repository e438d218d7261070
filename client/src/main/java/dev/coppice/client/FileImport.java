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

  /** Takes the new rows, while those of {@link #sentSpool} are in transit. */
  private @Nullable ImportSpool spool;

  private @Nullable ImportSpool sentSpool;
  private CompletableFuture<?> upload = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> partitioning = CompletableFuture.completedFuture(true);

  /** The position of the first row in {@link #spool}. */
  private long spoolPosition;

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
    spoolPosition = position;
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
    reportStoredRows();
    if (upload.isDone() || current.isFull()) {
      awaitUpload();
    }
    if (current.isFull()) {
      startUpload();
    }
  }

  void finish() throws IOException {
    awaitUpload();
    startUpload();
    awaitUpload();
    CoppiceClient.await(partitioning);
    client.<@Nullable Void>callCore(_ -> session.finish());
  }

  /** Aborts the import unless it has finished, and deletes the temporary files. */
  void close() throws IOException {
    try {
      client.<@Nullable Void>callCore(_ -> session.abort());
    } catch (ClientClosedException _) {
      // The import is aborted after its timeout.
    } finally {
      closeSpool(sentSpool);
      closeSpool(spool);
    }
  }

  /** No upload may be running. */
  private void startUpload() {
    ImportSpool current = spool;
    if (current == null) {
      return;
    }
    current.flush();
    long startPosition = spoolPosition;
    long endPosition = position;
    upload =
        client.submitCore(
            _ ->
                session.sendParts(
                    startPosition, endPosition, current::getRows, unreportedRowCount::addAndGet));
    sentSpool = current;
    spool = null;
    spoolPosition = endPosition;
  }

  private void awaitUpload() throws IOException {
    while (!upload.isDone()) {
      upload
          .handle((_, _) -> true)
          .completeOnTimeout(true, REPORT_INTERVAL_MILLIS, MILLISECONDS)
          .join();
      reportStoredRows();
    }
    reportStoredRows();
    CoppiceClient.await(upload);
    closeSpool(sentSpool);
    sentSpool = null;
  }

  private void reportStoredRows() {
    long rowCount = unreportedRowCount.getAndSet(0);
    if (rowCount > 0) {
      onAcknowledged.accept(rowCount);
    }
  }

  private static void closeSpool(@Nullable ImportSpool spool) throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
