package dev.coppice.cli.points;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.collection.Cosine;
import dev.coppice.formats.reader.PointSource;
import dev.coppice.formats.reader.SourceSummary;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Keeps an import whose ids default to row numbers from overwriting other points. An id that
 * already has its row is no conflict, so an interrupted import can run again. It also finds rows
 * that a checkpoint counts as stored, but that are missing or differ.
 */
final class RowIdChecker {
  /** With the largest payloads, the response has 16 MiB. */
  private static final int IDS_PER_GET = 256;

  /** How the cluster's point compares with a row, in the form in which that would be stored. */
  private enum Match {
    ABSENT,
    EQUAL,
    LACKS_PAYLOAD,
    DIFFERENT
  }

  private final CoppiceClient client;

  RowIdChecker(CoppiceClient client) {
    this.client = client;
  }

  /** Throws for a row that its ID shard would refuse as an overwrite. */
  void checkNoOverwrite(PointSource source) {
    if (!isClusterEmpty()) {
      BiConsumer<Long, Match> checkResult =
          (id, match) -> {
            if (match == Match.DIFFERENT) {
              throw new IllegalArgumentException(
                  describeConflict(source, "the point with id=" + Long.toUnsignedString(id)));
            }
          };
      source.forEachBatch(0, batch -> compareRows(batch, batch.ids().length, checkResult));
    }
  }

  /**
   * Throws unless each id of the rows from {@code firstRow} to below {@code endRow} has the vector
   * and payload of its last such row, or has a later row, which the import will store.
   */
  void checkRowsAreStored(PointSource source, long firstRow, long endRow) {
    var changedIds = new LongLinkedOpenHashSet();
    BiConsumer<Long, Match> checkResult =
        (id, match) -> {
          if (match == Match.ABSENT) {
            throw new IllegalArgumentException(
                "--checkpoint counts id=%s as stored, but it was lost or deleted since; delete the checkpoint to import from the first row"
                    .formatted(Long.toUnsignedString(id)));
          } else if (match == Match.EQUAL) {
            changedIds.remove(id.longValue());
          } else {
            changedIds.add(id.longValue());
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
            compareRows(batch, (int) Math.min(remainingCount, batch.ids().length), checkResult);
          });
    } catch (CancellationException _) {
      // The rows from endRow on need not be read.
    }
    if (!changedIds.isEmpty()) {
      source.forEachBatch(endRow, batch -> Arrays.stream(batch.ids()).forEach(changedIds::remove));
    }
    if (!changedIds.isEmpty()) {
      throw new IllegalArgumentException(
          "--checkpoint counts id=%s as stored, but it has another vector or payload; delete the checkpoint to import from the first row"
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

  private void compareRows(PointBatch batch, int rowCount, BiConsumer<Long, Match> checkResult) {
    int dimension = client.getSettings().dimension();
    float[] vectors =
        client.getSpec().metric() == Metric.COSINE
            ? Cosine.normalizePoints(batch.ids(), batch.vectors(), dimension)
            : batch.vectors();
    var rows = new PointBatch(batch.ids(), vectors, batch.payloads());
    for (int firstRow = 0; firstRow < rowCount; firstRow += IDS_PER_GET) {
      int endRow = Math.min(rowCount, firstRow + IDS_PER_GET);
      PointBatch stored =
          client.getPoints(Arrays.stream(rows.ids(), firstRow, endRow).distinct().toArray());
      var storedRowsById =
          new Long2IntOpenHashMap(stored.ids(), IntStream.range(0, stored.ids().length).toArray());
      for (int row = firstRow; row < endRow; row++) {
        long id = rows.ids()[row];
        checkResult.accept(
            id,
            storedRowsById.containsKey(id)
                ? comparePoint(stored, storedRowsById.get(id), rows, row)
                : Match.ABSENT);
      }
    }
  }

  private static Match comparePoint(PointBatch stored, int storedRow, PointBatch rows, int row) {
    int dimension = rows.getRowLength();
    for (int index = 0; index < dimension; index++) {
      if (stored.vectors()[storedRow * dimension + index]
          != rows.vectors()[row * dimension + index]) {
        return Match.DIFFERENT;
      }
    }
    byte[] payload = stored.getPayload(storedRow);
    if (Arrays.equals(payload, rows.getPayload(row))) {
      return Match.EQUAL;
    }
    return payload.length == 0 ? Match.LACKS_PAYLOAD : Match.DIFFERENT;
  }

  static String describeConflict(PointSource source, String point) {
    SourceSummary summary = source.getSummary();
    return "the ids are row numbers, from %s, and one would overwrite %s; give the rows ids of their own, as with --ids, or pass %s to overwrite"
        .formatted(summary.idSource(), point, summary.overwriteOption());
  }
}
