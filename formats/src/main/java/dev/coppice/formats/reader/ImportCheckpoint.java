package dev.coppice.formats.reader;

import dev.coppice.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The progress of an import.
 *
 * @param recoveryId see {@link dev.coppice.client.BulkImporter#fetchRecoveryId}
 * @param inputChecksum the CRC32C of all ids and vectors, in the order of the {@link PointSource}
 * @param storedRowCount this many leading rows are acknowledged
 * @param importId that of the import by files that has the rows, or 0
 */
public record ImportCheckpoint(
    int version,
    String clusterId,
    long recoveryId,
    long rowCount,
    long inputChecksum,
    long storedRowCount,
    long importId) {
  private static final int VERSION = 1;

  /** Reads {@code path} and checks that it describes this import, or else creates it. */
  public static ImportCheckpoint open(
      Path path, long clusterId, long recoveryId, long rowCount, long inputChecksum)
      throws IOException {
    var initial =
        new ImportCheckpoint(
            VERSION, Long.toHexString(clusterId), recoveryId, rowCount, inputChecksum, 0, 0);
    if (!Files.exists(path)) {
      Json.writeFile(path, initial);
      return initial;
    }
    ImportCheckpoint saved =
        Json.readVersionedFile(
            path, VERSION, ImportCheckpoint.class, Map.of("recovery_id", 0, "import_id", 0));
    if (saved.clusterId.equals(initial.clusterId) && saved.recoveryId != recoveryId) {
      throw new IllegalArgumentException(
          "--checkpoint=%s precedes a recovery, which may have lost its rows; delete it to import from the first row"
              .formatted(path));
    }
    if (!saved.withStoredRowCount(0).withImportId(0).equals(initial)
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

  public ImportCheckpoint withStoredRowCount(long count) {
    return new ImportCheckpoint(
        version, clusterId, recoveryId, rowCount, inputChecksum, count, importId);
  }

  public ImportCheckpoint withImportId(long newImportId) {
    return new ImportCheckpoint(
        version, clusterId, recoveryId, rowCount, inputChecksum, storedRowCount, newImportId);
  }
}
