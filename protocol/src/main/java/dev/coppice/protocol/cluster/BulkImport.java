package dev.coppice.protocol.cluster;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The latest import by files into a collection; see docs/protocols/import.md.
 *
 * @param id the version of the record that began it
 * @param key identifies the input. An importer with the same key and {@code importerCount} joins.
 * @param timeoutMillis how long an unfinished importer may be silent before the import is aborted
 * @param recoveryId the {@link Fact.Recovery#getRunId} at its beginning
 * @param finishedImporters the indexes of the importers whose rows are all durable in the ID shards
 * @param abortReason empty unless the import was aborted, in which case it has stored nothing
 */
public record BulkImport(
    long id,
    long key,
    int importerCount,
    long timeoutMillis,
    long recoveryId,
    Stage stage,
    long[] finishedImporters,
    String abortReason) {
  /** The stages, in their order. An abort goes from one of the first two to {@link #RELEASING}. */
  public enum Stage {
    /** The empty ID shards start to refuse writes. */
    FENCING,
    /** The importers send their rows to the ID shards, which hide them. */
    LOADING,
    /** The import can no longer be aborted. The cells copy their rows from the ID shards. */
    FILLING,
    /** The ID shards start to take writes again. */
    RELEASING,
    ENDED
  }

  public static final int MAX_IMPORTER_COUNT = 4096;
  public static final long MIN_TIMEOUT_MILLIS = 1000;
  public static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Stands for the import of a collection that has had none. */
  public static final BulkImport NONE = new BulkImport(0, 0, 0, 0, 0, Stage.ENDED, new long[0], "");

  public boolean isRunning() {
    return stage != Stage.ENDED;
  }

  public boolean canAbort() {
    return stage == Stage.FENCING || stage == Stage.LOADING;
  }

  public boolean isAborted() {
    return !abortReason.isEmpty();
  }

  public boolean hasFinished(int importerIndex) {
    return Arrays.stream(finishedImporters).anyMatch(index -> index == importerIndex);
  }

  public BulkImport withStage(Stage newStage) {
    return new BulkImport(
        id,
        key,
        importerCount,
        timeoutMillis,
        recoveryId,
        newStage,
        finishedImporters,
        abortReason);
  }

  /** Returns the next state, in which the cells are filled if all importers have finished. */
  public BulkImport withFinishedImporters(long[] indexes) {
    Stage newStage = indexes.length == importerCount ? Stage.FILLING : stage;
    return new BulkImport(
        id, key, importerCount, timeoutMillis, recoveryId, newStage, indexes, abortReason);
  }

  public BulkImport withAbortReason(String reason) {
    return new BulkImport(
        id,
        key,
        importerCount,
        timeoutMillis,
        recoveryId,
        Stage.RELEASING,
        finishedImporters,
        reason);
  }
}
