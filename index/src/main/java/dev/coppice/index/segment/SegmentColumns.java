package dev.coppice.index.segment;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.Column;
import dev.coppice.index.column.ColumnBuilder;
import dev.coppice.index.column.DamagedDataException;
import dev.coppice.payload.Field;
import dev.coppice.payload.Payloads;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a segment. Its file has those of the fields that were declared when it was
 * written. Any other is built on the heap by the first filter that needs it, and stays until the
 * store has rewritten the segment. Thread-safe.
 */
public final class SegmentColumns {
  private final @Nullable PayloadSection payloads;
  private final int rowCount;
  private final List<Field> storedFields;
  private final Map<Field, Column> columnsByField = new ConcurrentHashMap<>();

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

  public Column getColumn(Field field) {
    Column column = columnsByField.get(field);
    return column != null
        ? column
        : columnsByField.computeIfAbsent(
            field, _ -> ColumnBuilder.buildColumn(field, rowCount, this::readPayload));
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
