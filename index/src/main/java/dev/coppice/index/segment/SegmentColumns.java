package dev.coppice.index.segment;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.Column;
import dev.coppice.index.column.ColumnBuilder;
import dev.coppice.index.column.DamagedDataException;
import dev.coppice.index.column.OmittedColumn;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.payload.Field;
import dev.coppice.payload.Payloads;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a segment. Its file has those of the fields that were declared when it was
 * written. Any other is built on the heap by the first filter that needs it and finds memory, and
 * stays until the store has rewritten the segment. Thread-safe.
 */
public final class SegmentColumns {
  private static final HeapAccount NO_MEMORY = HeapAccount.createLimited(0);

  private final @Nullable PayloadSection payloads;
  private final int rowCount;
  private final List<Field> storedFields;
  private final Map<Field, Column> columnsByField = new ConcurrentHashMap<>();
  private final AtomicBoolean isBuilding = new AtomicBoolean();
  private final AtomicLong builtBytes = new AtomicLong();
  private volatile HeapAccount account = NO_MEMORY;

  SegmentColumns(@Nullable PayloadSection payloads, SectionTable table, int rowCount) {
    this.payloads = payloads;
    this.rowCount = rowCount;
    List<Column> columns =
        table.hasSection(SectionType.COLUMNS)
            ? Column.openAll(Chunks.ofFile(table.getSection(SectionType.COLUMNS)), rowCount)
            : List.of();
    storedFields = columns.stream().map(Column::getField).toList();
    columns.forEach(column -> columnsByField.put(column.getField(), column));
  }

  static long getByteCount(List<int[]> columns) {
    return columns.stream().mapToLong(column -> (long) column.length * Integer.BYTES).sum();
  }

  static void write(SectionTable table, List<int[]> columns) {
    long offset = 0;
    for (int[] column : columns) {
      MemorySegment.copy(
          column, 0, table.getSection(SectionType.COLUMNS), FileLayouts.INT, offset, column.length);
      offset += (long) column.length * Integer.BYTES;
    }
  }

  public List<Field> getStoredFields() {
    return storedFields;
  }

  /** Returns null if the field has no column yet. */
  public @Nullable Column getColumn(Field field) {
    return columnsByField.get(field);
  }

  /** Sets the account of the columns that are built on the heap. Without one, none is. */
  public void setHeapAccount(HeapAccount newAccount) {
    account = newAccount;
  }

  /** Call it once no filter can use the segment. */
  public void releaseBuiltColumns() {
    account.addBytes(-builtBytes.getAndSet(0));
  }

  /**
   * Returns whether the field has a column with values, and builds one if there is memory. It never
   * waits for another thread's build.
   */
  public boolean prepareColumn(Field field, long payloadBytes, WorkMeter meter) {
    Column column = columnsByField.get(field);
    if (column == null && isBuilding.compareAndSet(false, true)) {
      try {
        column = columnsByField.get(field);
        column = column == null ? tryBuildColumn(field, payloadBytes, meter) : column;
      } finally {
        isBuilding.set(false);
      }
    }
    return column != null && !(column instanceof OmittedColumn);
  }

  private @Nullable Column tryBuildColumn(Field field, long payloadBytes, WorkMeter meter) {
    long reservedBytes = ColumnBuilder.estimateMaxHeapBytes(rowCount, payloadBytes);
    if (!account.tryAcquire(reservedBytes)) {
      return null;
    }
    try {
      // All at once, because the next filter would have to repeat an interrupted build.
      meter.chargeParsing(rowCount, payloadBytes);
      int[] words =
          ColumnBuilder.encodeColumns(List.of(field), rowCount, this::readPayload).getFirst();
      Column column = Column.openAll(Chunks.ofArray(words), rowCount).getFirst();
      long byteCount = (long) Integer.BYTES * words.length;
      account.addBytes(byteCount);
      builtBytes.addAndGet(byteCount);
      columnsByField.put(field, column);
      return column;
    } finally {
      account.addBytes(-reservedBytes);
    }
  }

  /** Returns the payload of a row, or throws a {@link DamagedDataException}. */
  public byte[] readPayload(int row) {
    byte[] payload = payloads == null ? Payloads.NONE : payloads.readPayload(row);
    if (payload == null) {
      throw new DamagedDataException("the payload of row=" + row);
    }
    return payload;
  }
}
