package dev.coppice.cli.points;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.formats.reader.PointSource;
import dev.coppice.formats.reader.SourceSummary;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps an import whose ids default to row numbers from overwriting other points. An id that
 * already has its row's vector is no conflict, so an interrupted import can run again. It also
 * finds rows that a checkpoint counts as stored, but that are missing or have another vector.
 */
final class RowIdChecker {
  private static final int MAX_GETS_IN_FLIGHT = 256;

  private record Lookup(long id, float[] vector, CompletableFuture<Optional<float[]>> stored) {}

  private final CoppiceClient client;
  private final Deque<Lookup> lookups = new ArrayDeque<>();

  RowIdChecker(CoppiceClient client) {
    this.client = client;
  }

  /** Throws if the cluster has another vector under any id of {@code source}. */
  void checkNoOverwrite(PointSource source) {
    if (!isClusterEmpty()) {
      Consumer<Lookup> checkResult =
          lookup -> {
            if (hasOtherVector(lookup)) {
              throw new IllegalArgumentException(
                  describeConflict(
                      source, "the point with id=" + Long.toUnsignedString(lookup.id())));
            }
          };
      source.forEachBatch(0, batch -> startLookups(batch, batch.ids().length, checkResult));
      lookups.forEach(checkResult);
      lookups.clear();
    }
  }

  /**
   * Throws unless each id of the rows from {@code firstRow} to below {@code endRow} has the vector
   * of its last such row, or has a later row, which the import will store.
   */
  void checkRowsAreStored(PointSource source, long firstRow, long endRow) {
    var changedIds = new LongLinkedOpenHashSet();
    Consumer<Lookup> checkResult =
        lookup -> {
          checkPresence(lookup);
          if (hasOtherVector(lookup)) {
            changedIds.add(lookup.id());
          } else {
            changedIds.remove(lookup.id());
          }
        };
    var nextRow = new AtomicLong(firstRow);
    try {
      source.forEachBatch(
          firstRow,
          batch -> {
            long remainingCount = endRow - nextRow.getAndAdd(batch.ids().length);
            if (remainingCount <= 0) {
              throw new CancellationException();
            }
            startLookups(batch, (int) Math.min(remainingCount, batch.ids().length), checkResult);
          });
    } catch (CancellationException _) {
      // The rows from endRow on need not be read.
    }
    lookups.forEach(checkResult);
    if (!changedIds.isEmpty()) {
      source.forEachBatch(endRow, batch -> Arrays.stream(batch.ids()).forEach(changedIds::remove));
    }
    if (!changedIds.isEmpty()) {
      throw new IllegalArgumentException(
          "--checkpoint counts id=%s as stored, but it has another vector; delete the checkpoint to import from the first row"
              .formatted(Long.toUnsignedString(changedIds.firstLong())));
    }
  }

  /** Reads the ID shards, because the point counts of the status lag behind writes. */
  private boolean isClusterEmpty() {
    try {
      client.export(
          _ -> {
            throw new CancellationException();
          });
      return true;
    } catch (CancellationException _) {
      return false;
    }
  }

  private void startLookups(PointBatch batch, int rowCount, Consumer<Lookup> checkResult) {
    int dimension = client.getSettings().dimension();
    for (int row = 0; row < rowCount; row++) {
      if (lookups.size() == MAX_GETS_IN_FLIGHT) {
        checkResult.accept(lookups.remove());
      }
      long id = batch.ids()[row];
      float[] vector = Arrays.copyOfRange(batch.vectors(), row * dimension, (row + 1) * dimension);
      lookups.add(new Lookup(id, vector, client.getAsync(id)));
    }
  }

  private static void checkPresence(Lookup lookup) {
    if (lookup.stored().join().isEmpty()) {
      throw new IllegalArgumentException(
          "--checkpoint counts id=%s as stored, but it was lost or deleted since; delete the checkpoint to import from the first row"
              .formatted(Long.toUnsignedString(lookup.id())));
    }
  }

  private static boolean hasOtherVector(Lookup lookup) {
    float[] stored = lookup.stored().join().orElse(lookup.vector());
    return IntStream.range(0, stored.length)
        .anyMatch(index -> stored[index] != lookup.vector()[index]);
  }

  static String describeConflict(PointSource source, String point) {
    SourceSummary summary = source.getSummary();
    return "the ids are row numbers, from %s, and one would overwrite %s; give the rows ids of their own, as with --ids, or pass %s to overwrite"
        .formatted(summary.idSource(), point, summary.overwriteOption());
  }
}
