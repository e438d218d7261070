package dev.coppice.repair;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What one replica proves about rows. The removal of a row comes with a watermark that covers its
 * version. So a replica that covers the row's vector and version, and lacks the row, has removed
 * it; one whose watermark is lower may not have received it.
 */
final class RowHolder {
  /**
   * The replica has every row with a routing vector in {@code area} that is completed and has not
   * been removed.
   */
  record Region(Predicate<float[]> area, List<Watermark> watermarks) {}

  /** How current a replica is. */
  enum Kind {
    /** A cell that is available, and so has every write. */
    AVAILABLE,
    /** A halted cell that receives every write to its region in the order of one log. */
    STABLE,
    /** A halted ID shard, or a halted cell with an open handoff. */
    OTHER
  }

  /** The rows that {@code holder} has of one id. */
  record Observation(RowHolder holder, List<Row> rows) {
    boolean hasRow(Row row) {
      return rows.stream().anyMatch(each -> each.version() == row.version())
          && !holder.removedKeys.contains(new Key(row.id(), row.version()));
    }

    /** Returns whether the holder proves that {@code row} has been removed or was never stored. */
    boolean excludesRow(Row row) {
      return holder.removedKeys.contains(new Key(row.id(), row.version()))
          || (!hasRow(row) && holder.isCompleted(row, row.version()));
    }
  }

  private record Key(long id, long version) {}

  final RowSource source;
  final Kind kind;

  private final CollectionSpec collection;
  private final List<Region> regions;
  private final Map<Long, List<Row>> unappliedRowsById = new HashMap<>();
  private final Set<Key> removedKeys = new HashSet<>();

  /** {@code unappliedChanges} are those that the replica's stores do not reflect. */
  RowHolder(
      RowSource source,
      Kind kind,
      CollectionSpec collection,
      List<Region> regions,
      PointChanges unappliedChanges) {
    this.source = source;
    this.kind = kind;
    this.collection = collection;
    this.regions = regions;
    unappliedChanges
        .insertions()
        .forEach(
            row ->
                unappliedRowsById
                    .computeIfAbsent(row.id(), _ -> new ArrayList<>())
                    .add(row.toRow()));
    unappliedChanges.removals().forEach(row -> removedKeys.add(new Key(row.id(), row.version())));
  }

  /** {@code storedRows} are the rows of {@code id} in the replica's stores. */
  Observation createObservation(long id, List<Row> storedRows) {
    var rows = new ArrayList<>(storedRows);
    rows.addAll(unappliedRowsById.getOrDefault(id, List.of()));
    return new Observation(this, rows);
  }

  List<Row> getUnappliedRows() {
    return unappliedRowsById.values().stream().flatMap(List::stream).toList();
  }

  List<Watermark> getWatermarks() {
    return regions.stream().flatMap(region -> region.watermarks().stream()).toList();
  }

  boolean coversRow(Row row) {
    float[] vector = collection.getRoutingVector(row.vector(), row.payload());
    return regions.stream().anyMatch(region -> region.area().test(vector));
  }

  /** Returns whether a region of {@code row} reflects {@code version} of the row's ID shard. */
  boolean isCompleted(Row row, long version) {
    int shardIndex = collection.findShardIndex(row.id());
    return regions.stream()
        .anyMatch(
            region ->
                region.watermarks().stream()
                        .anyMatch(
                            mark -> mark.shardIndex() == shardIndex && mark.isCompleted(version))
                    && region
                        .area()
                        .test(collection.getRoutingVector(row.vector(), row.payload())));
  }
}
