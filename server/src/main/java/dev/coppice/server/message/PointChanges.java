package dev.coppice.server.message;

import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.protocol.schema.Added;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to the rows of a cell. A key (id, version) is inserted once and removed once, so applying
 * all insertions before all removals is always right.
 */
public record PointChanges(List<Insertion> insertions, List<Removal> removals) {
  /** A new row. A leaf id's region never shrinks, so the cell need not route the vector. */
  public record Insertion(
      long id, long version, long leafId, float[] vector, @Added byte[] payload) {
    public Insertion(Row row, long leafId) {
      this(row.id(), row.version(), leafId, row.vector(), row.payload());
    }

    public Row toRow() {
      return new Row(id, version, vector, payload);
    }
  }

  /** The removal of a row; {@code departure} is null for a delete or a move within the leaf. */
  public record Removal(long id, long version, long leafId, @Nullable Departure departure) {}

  /** Returns an empty instance whose lists the caller fills before it shares them. */
  public static PointChanges createMutable() {
    return new PointChanges(new ArrayList<>(), new ArrayList<>());
  }

  /**
   * Returns how many changes fit one message, which is about {@code maxBytes} of vectors. A message
   * also ends once it has that many bytes of payloads.
   */
  public static int getMaxCount(int maxBytes, int dimension) {
    return Math.max(1, maxBytes / (Float.BYTES * dimension + 32));
  }

  public int getCount() {
    return insertions.size() + removals.size();
  }

  /** Returns about the size of the encoded changes. */
  public long estimateBytes() {
    long byteCount = 32L * getCount() + getPayloadBytes();
    for (Insertion insertion : insertions) {
      byteCount += (long) Float.BYTES * insertion.vector().length;
    }
    for (Removal removal : removals) {
      Departure departure = removal.departure();
      byteCount += departure == null ? 0 : 2L * Float.BYTES * departure.newVector().length;
    }
    return byteCount;
  }

  public long getPayloadBytes() {
    long byteCount = 0;
    for (Insertion insertion : insertions) {
      byteCount += insertion.payload().length;
    }
    for (Removal removal : removals) {
      byteCount += removal.departure() == null ? 0 : removal.departure().newPayload().length;
    }
    return byteCount;
  }

  public void applyTo(PointStore store) {
    for (Insertion insertion : insertions) {
      store.insert(insertion.id(), insertion.version(), insertion.vector(), 0, insertion.payload());
    }
    for (Removal removal : removals) {
      store.remove(removal.id(), removal.version());
    }
  }
}
