package dev.coppice.server.idshard;

import dev.coppice.index.Row;
import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/**
 * A committed write that the cells may not have applied yet.
 *
 * @param newVector null for a delete
 * @param oldVector null if the id was absent
 */
public record Intent(
    long id,
    long version,
    float @Nullable [] newVector,
    long oldVersion,
    float @Nullable [] oldVector,
    @Added byte[] newPayload,
    @Added byte[] oldPayload) {
  /** The record, its entries in two maps, and the leader's task. */
  private static final int OVERHEAD_BYTES = 200;

  static Intent create(long id, long version, @Nullable Row newRow, @Nullable Row oldRow) {
    return new Intent(
        id,
        version,
        newRow == null ? null : newRow.vector(),
        oldRow == null ? 0 : oldRow.version(),
        oldRow == null ? null : oldRow.vector(),
        newRow == null ? Row.NO_PAYLOAD : newRow.payload(),
        oldRow == null ? Row.NO_PAYLOAD : oldRow.payload());
  }

  /** Returns null for a delete. */
  public @Nullable Row getNewRow() {
    return newVector == null ? null : new Row(id, version, newVector, newPayload);
  }

  /** Returns null if the id was absent. */
  public @Nullable Row getOldRow() {
    return oldVector == null ? null : new Row(id, oldVersion, oldVector, oldPayload);
  }

  /** Returns the most that an intent takes besides its payloads. */
  public static long getMaxHeapBytes(int dimension) {
    return OVERHEAD_BYTES + 2L * Float.BYTES * dimension;
  }

  public long estimateHeapBytes() {
    long componentCount =
        (newVector == null ? 0L : newVector.length) + (oldVector == null ? 0L : oldVector.length);
    return OVERHEAD_BYTES + Float.BYTES * componentCount + newPayload.length + oldPayload.length;
  }
}
