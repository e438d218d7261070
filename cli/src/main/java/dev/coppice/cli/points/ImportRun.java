package dev.coppice.cli.points;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.BulkImporter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.ingest.RowSampler;
import dev.coppice.formats.Json;
import dev.coppice.formats.reader.ImportCheckpoint;
import dev.coppice.formats.reader.PointSource;
import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** One import: a pass that validates and samples the rows, and a pass that stores them. */
final class ImportRun {
  /** A checkpoint waits for all batches in flight, so the interval doubles up to this. */
  private static final long MAX_CHECKPOINT_INTERVAL_NANOS = SECONDS.toNanos(30);

  /** A resumed import looks up this many of its last skipped rows per ID shard. */
  private static final long VERIFIED_ROWS_PER_SHARD = 1024;

  private static final long MAX_VALIDATION_ALLOWANCE_NANOS = TimeUnit.HOURS.toNanos(12);

  private final CoppiceClient client;
  private final PointSource source;
  private final ProgressBar progress;
  private final @Nullable Path checkpointFile;
  private final boolean forbidsOverwrite;
  private final BulkImporter importer;
  private final CRC32C inputChecksum = new CRC32C();
  private @Nullable ImportCheckpoint checkpoint;
  private long checkpointIntervalNanos;
  private long checkpointNanos;
  private long addedRowCount;
  private boolean isByFiles;

  ImportRun(
      CoppiceClient client,
      PointSource source,
      ProgressBar progress,
      @Nullable Path checkpointFile) {
    this.client = client;
    this.source = source;
    this.progress = progress;
    this.checkpointFile = checkpointFile;
    forbidsOverwrite = source.getSummary().overwriteOption() != null;
    importer = new BulkImporter(client, this::recordProgress, forbidsOverwrite);
  }

  /** Returns the number of rows that an earlier run has let it skip. */
  long importPoints() throws IOException {
    try (importer) {
      progress.setExtraMessage("validating");
      long startNanos = System.nanoTime();
      float[] sample = validateAndSample();
      // A run that resumes this one validates the input again.
      Duration resumeTimeout =
          ImportOptions.DEFAULT_RESUME_TIMEOUT.plusNanos(
              Math.min(MAX_VALIDATION_ALLOWANCE_NANOS, 2 * (System.nanoTime() - startNanos)));
      long key = source.getRowCount() << Integer.SIZE | inputChecksum.getValue();
      long skippedRowCount = storeRows(sample, new ImportOptions(key, 0, 1, resumeTimeout));
      if (checkpointFile != null) {
        Files.deleteIfExists(checkpointFile);
      }
      return skippedRowCount;
    }
  }

  private long storeRows(float[] sample, ImportOptions options) throws IOException {
    long recoveryId = importer.fetchRecoveryId();
    ImportCheckpoint saved =
        checkpointFile != null && Files.exists(checkpointFile)
            ? openCheckpoint(checkpointFile, recoveryId)
            : null;
    for (Field field : source.getFields().list()) {
      if (client.getFields().find(field.key()) == null) {
        progress.setExtraMessage("declaring fields");
        client.declareField(field.key(), field.type());
      }
    }
    progress.setExtraMessage("waiting for the collection");
    if ((saved == null || saved.storedRowCount() == 0)
        && importer.tryImportFiles(options, source.getRowCount())) {
      if (checkpointFile != null) {
        Json.writeFile(
            checkpointFile,
            openCheckpoint(checkpointFile, recoveryId).withImportId(importer.getImportId()));
      }
      return importFiles(sample);
    }
    if (saved != null
        && saved.importId() != 0
        && importer.hasCompleted(options, saved.importId())) {
      return source.getRowCount();
    }
    // The checkpoint of upserts is created only after this check.
    if (forbidsOverwrite && (saved == null || saved.importId() != 0)) {
      progress.setExtraMessage("checking ids");
      new RowIdChecker(client).checkNoOverwrite(source);
    }
    return upsertRows(sample, recoveryId);
  }

  private void recordProgress(long rowCount) {
    progress.stepBy(rowCount);
    if (isByFiles && progress.getCurrent() == source.getRowCount()) {
      progress.setExtraMessage("filling cells");
    }
  }

  private ImportCheckpoint openCheckpoint(Path path, long recoveryId) throws IOException {
    return ImportCheckpoint.open(
        path,
        client.getCollectionKey(),
        recoveryId,
        source.getRowCount(),
        inputChecksum.getValue());
  }

  private long importFiles(float[] sample) {
    isByFiles = true;
    long skippedRowCount = importer.skipStoredRows(source.getRowCount());
    importer.partitionByRoutingVectors(sample, source.getRowCount());
    progress.setExtraMessage("").stepTo(skippedRowCount);
    source.forEachBatch(skippedRowCount, importer::add);

    importer.finish();
    return skippedRowCount;
  }

  private long upsertRows(float[] sample, long recoveryId) throws IOException {
    long rowCount = source.getRowCount();
    if (checkpointFile != null) {
      checkpoint = openCheckpoint(checkpointFile, recoveryId).withImportId(0);
      addedRowCount = checkpoint.storedRowCount();
      // An old disk that starts without a repair lacks the latest rows, but keeps recoveryId.
      long verifiedRowCount = VERIFIED_ROWS_PER_SHARD * client.getSettings().shardCount();
      new RowIdChecker(client)
          .checkRowsAreStored(source, Math.max(0, addedRowCount - verifiedRowCount), addedRowCount);
    }
    long skippedRowCount = addedRowCount;
    progress.setExtraMessage("creating cells");
    importer.partitionByRoutingVectors(sample, rowCount);
    progress.setExtraMessage("").stepTo(skippedRowCount);
    checkpointNanos = System.nanoTime();
    try {
      source.forEachBatch(skippedRowCount, this::storeBatch);
      importer.finish();
    } catch (CoppiceException e) {
      if (e.getCause() instanceof CoppiceException cause
          && cause.getCode() == ErrorCode.INVALID_ARGUMENT
          && forbidsOverwrite) {
        // Another run would meet the same conflict. Exit code 2 would mean that nothing is stored.
        throw new IOException(
            "%s; at least %d of %d rows are stored"
                .formatted(
                    RowIdChecker.describeConflict(
                        source, "another point (%s)".formatted(cause.getMessage())),
                    progress.getCurrent(),
                    rowCount),
            e);
      }
      throw new CoppiceException(
          e.getCode(),
          "%s; at least %d of %d rows are stored, and the import is safe to run again"
              .formatted(e.getMessage(), progress.getCurrent(), rowCount));
    } catch (IllegalArgumentException e) {
      // The input has changed since its validation. Exit code 2 would mean that nothing is stored.
      throw new IOException(
          "%s; up to %d of its earlier rows are stored".formatted(e.getMessage(), addedRowCount),
          e);
    }
    if (importer.hasOtherRecovery(recoveryId)) {
      throw new CoppiceException(
          ErrorCode.OUTCOME_UNKNOWN,
          "a recovery ran during the import, and may have lost its rows; import again from the"
              + " first row");
    }
    return skippedRowCount;
  }

  /** Reads every row even if no sample is needed, so that invalid input stores nothing. */
  private float[] validateAndSample() {
    long rowCount = source.getRowCount();
    var sampler =
        new RowSampler(
            rowCount, importer.getSampleSize(rowCount), client.getSpec().getRoutingDimension());
    Fields fields =
        source.getFields().list().stream()
            .reduce(client.getFields(), Fields::with, (first, _) -> first);
    source.forEachBatch(
        0,
        batch -> {
          Limits.checkFieldTypes(
              batch.ids(), batch.payloads(), fields, client.getSpec().partitionKey());
          sampler.addRows(importer.computeRoutingVectors(batch));
          updateChecksum(batch);
        });
    return sampler.getSample();
  }

  private void updateChecksum(PointBatch batch) {
    int idBytes = batch.ids().length * Long.BYTES;
    ByteBuffer bytes =
        ByteBuffer.allocate(idBytes + batch.vectors().length * Float.BYTES).order(LITTLE_ENDIAN);
    bytes.asLongBuffer().put(batch.ids());
    bytes.position(idBytes).asFloatBuffer().put(batch.vectors());
    inputChecksum.update(bytes.array());
    for (byte[] payload : batch.payloads()) {
      inputChecksum.update(payload);
      inputChecksum.update('\n');
    }
  }

  private void storeBatch(PointBatch batch) {
    importer.add(batch);
    addedRowCount += batch.ids().length;
    if (checkpoint == null
        || checkpointFile == null
        || System.nanoTime() - checkpointNanos < checkpointIntervalNanos) {
      return;
    }
    importer.finish();
    try {
      Json.writeFile(checkpointFile, checkpoint.withStoredRowCount(addedRowCount));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checkpointNanos = System.nanoTime();
    checkpointIntervalNanos =
        Math.clamp(2 * checkpointIntervalNanos, SECONDS.toNanos(1), MAX_CHECKPOINT_INTERVAL_NANOS);
  }
}
