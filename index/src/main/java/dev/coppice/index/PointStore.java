package dev.coppice.index;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rows keyed by (id, version). All methods belong to one owner thread. */
public final class PointStore {
  private final int dimension;
  private final boolean isSearchable;
  private final SegmentCatalog catalog;
  private final StoreOptions options;
  private final TreeSet<Row> rows =
      new TreeSet<>(Comparator.comparingLong(Row::id).thenComparingLong(Row::version));

  /** Creates an empty store with default options. */
  public PointStore(int dimension, boolean isSearchable, SegmentCatalog catalog) {
    this(dimension, isSearchable, catalog, StoreOptions.DEFAULT);
  }

  /** Creates an empty store. */
  public PointStore(
      int dimension, boolean isSearchable, SegmentCatalog catalog, StoreOptions options) {
    this.dimension = dimension;
    this.isSearchable = isSearchable;
    this.catalog = catalog;
    this.options = options;
  }

  /**
   * Opens the store that a manifest describes, on any thread.
   *
   * @throws CorruptSegmentException if a file fails verification
   */
  public static PointStore open(
      int dimension,
      boolean isSearchable,
      SegmentCatalog catalog,
      StoreOptions options,
      StoreManifest manifest) {
    var store = new PointStore(dimension, isSearchable, catalog, options);
    for (int row = 0; row < manifest.bufferedIds().length; row++) {
      store.insert(
          manifest.bufferedIds()[row],
          manifest.bufferedVersions()[row],
          manifest.bufferedVectors(),
          row * dimension);
    }
    return store;
  }

  /** Inserts the vector at element {@code offset} of {@code vectors}; false if the key exists. */
  public boolean insert(long id, long version, float[] vectors, int offset) {
    return rows.add(new Row(id, version, Arrays.copyOfRange(vectors, offset, offset + dimension)));
  }

  /** Removes a row; returns false if it is absent. */
  public boolean remove(long id, long version) {
    return rows.remove(new Row(id, version, new float[0]));
  }

  /** Returns the highest version of an id, or null. */
  public @Nullable Row find(long id) {
    Row row = rows.floor(new Row(id, Long.MAX_VALUE, new float[0]));
    return row != null && row.id() == id ? row : null;
  }

  /** Returns the number of rows. */
  public long getRowCount() {
    return rows.size();
  }

  /** Returns the size of the segment files and the write buffer. */
  public long getByteCount() {
    return rows.size() * (16L + 4L * dimension);
  }

  /** Returns the number of rows that are in no file yet. */
  public int getBufferedRowCount() {
    return rows.size();
  }

  /** Returns the next flush, merge or compaction, or null. */
  public @Nullable MaintenanceTask startMaintenance(boolean isIdle) {
    return null;
  }

  /** Installs the result of a task, or discards a task that failed. */
  public void finishMaintenance(MaintenanceTask task) {}

  /** Returns a view of the current rows. Release it once per call. */
  public Snapshot acquireSnapshot() {
    return new Snapshot(dimension, List.copyOf(rows));
  }

  /** Starts a selection; {@code predicate} must be pure and thread-safe. */
  public Selection select(Predicate<float[]> predicate) {
    return new Selection(predicate);
  }

  /** Moves the rows that match now into a new store. */
  public PointStore extract(Selection selection) {
    var extracted = new PointStore(dimension, isSearchable, catalog, options);
    rows.stream()
        .filter(row -> selection.predicate.test(row.vector()))
        .forEach(extracted.rows::add);
    rows.removeAll(extracted.rows);
    return extracted;
  }

  /**
   * Moves all rows of {@code other}, whose keys are disjoint from this store's, into this store.
   */
  public void absorb(PointStore other) {
    rows.addAll(other.rows);
    other.rows.clear();
  }

  /** Drops this store's references to its files. */
  public void close() {
    rows.clear();
  }
}
