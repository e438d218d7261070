package dev.coppice.formats.reader;

import dev.coppice.formats.Json;
import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an import.
 *
 * @param recoveryId see {@link dev.coppice.client.BulkImporter#fetchRecoveryId}
 * @param inputChecksum the CRC32C of all ids and vectors, in the order of the {@link PointSource}
 * @param storedRowCount this many leading rows are acknowledged
 * @param importId that of the import by files that has the rows, or 0
 * @param readsSharedDirectories false if release 0.7.0 began the import, whose payloads lack the
 *     directories {@code KEY=VALUE} that all files share
 */
public record ImportCheckpoint(
    int version,
    String clusterId,
    long recoveryId,
    long rowCount,
    long inputChecksum,
    long storedRowCount,
    long importId,
    boolean readsSharedDirectories) {
  private static final int VERSION = 1;

  /** Reads {@code path} and checks that it describes this import, or else creates it. */
  public static ImportCheckpoint open(
      Path path, long clusterId, long recoveryId, long rowCount, long inputChecksum)
      throws IOException {
    var initial =
        new ImportCheckpoint(
            VERSION, Long.toHexString(clusterId), recoveryId, rowCount, inputChecksum, 0, 0, true);
    if (!Files.exists(path)) {
      Json.writeFile(path, initial);
      return initial;
    }
    ImportCheckpoint saved = readFile(path);
    if (saved.clusterId.equals(initial.clusterId) && saved.recoveryId != recoveryId) {
      throw new IllegalArgumentException(
          "--checkpoint=%s precedes a recovery, which may have lost its rows; delete it to import from the first row"
              .formatted(path));
    }
    if (!saved.clusterId.equals(initial.clusterId)
        || saved.rowCount != rowCount
        || saved.inputChecksum != inputChecksum
        || saved.storedRowCount < 0
        || saved.storedRowCount > rowCount) {
      throw new IllegalArgumentException(
          "--checkpoint=%s belongs to %s; delete it to import from the first row"
              .formatted(
                  path,
                  saved.clusterId.equals(initial.clusterId)
                      ? "other input"
                      : "another cluster or collection"));
    }
    return saved;
  }

  /** Opens the input as the run did that wrote the checkpoint {@code path}, if that exists. */
  public static PointSource openInput(@Nullable Path path, List<Path> files, ReadOptions options)
      throws IOException {
    return PointSource.open(
        files,
        options,
        path == null || !Files.exists(path) || readFile(path).readsSharedDirectories);
  }

  private static ImportCheckpoint readFile(Path path) throws IOException {
    return Json.readVersionedFile(
        path,
        VERSION,
        ImportCheckpoint.class,
        Map.of("recovery_id", 0, "import_id", 0, "reads_shared_directories", false));
  }

  public ImportCheckpoint withStoredRowCount(long count) {
    return new ImportCheckpoint(
        version,
        clusterId,
        recoveryId,
        rowCount,
        inputChecksum,
        count,
        importId,
        readsSharedDirectories);
  }

  public ImportCheckpoint withImportId(long newImportId) {
    return new ImportCheckpoint(
        version,
        clusterId,
        recoveryId,
        rowCount,
        inputChecksum,
        storedRowCount,
        newImportId,
        readsSharedDirectories);
  }
}
