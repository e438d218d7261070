package dev.coppice.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads top-level columns of text in step with a row reader. That one sizes its batches without
 * regard to the length of strings, so large payloads would exhaust the heap.
 */
final class TextColumns implements Closeable {
  private static final long BATCH_BYTES = 4 << 20;

  /** A dictionary hides the size of repeated values. With the largest payloads, this is 64 MiB. */
  private static final int MAX_ROWS_PER_BATCH = 1024;

  private static final class Cursor {
    final ColumnReader reader;
    byte[][] values = new byte[0][];
    int index;

    Cursor(ColumnReader reader) {
      this.reader = reader;
    }
  }

  private final Map<String, Cursor> cursorsByName = new LinkedHashMap<>();

  static boolean isText(SchemaNode field) {
    return field instanceof PrimitiveNode leaf
        && leaf.repetitionType() != RepetitionType.REPEATED
        && (leaf.logicalType() instanceof LogicalType.StringType
            || leaf.logicalType() instanceof LogicalType.JsonType);
  }

  void addColumn(ParquetFileReader file, PrimitiveNode field) throws IOException {
    long bytesPerRow =
        file.getFileMetaData().rowGroups().stream()
            .mapToLong(
                group ->
                    group.columns().get(field.columnIndex()).metaData().totalUncompressedSize()
                        / Math.max(1, group.numRows()))
            .reduce(1, Math::max);
    int rowCount = Math.clamp(BATCH_BYTES / bytesPerRow, 1, MAX_ROWS_PER_BATCH);
    cursorsByName.put(
        field.name(),
        new Cursor(file.buildColumnReader(field.columnIndex()).batchSize(rowCount).build()));
  }

  boolean hasColumn(String name) {
    return cursorsByName.containsKey(name);
  }

  /** Moves to the next row, which must exist. */
  void advanceRow() throws IOException {
    for (Cursor cursor : cursorsByName.values()) {
      if (++cursor.index >= cursor.values.length) {
        if (!cursor.reader.nextBatch()) {
          throw new IOException("a column has fewer rows than the others");
        }
        cursor.values = cursor.reader.getBinaries();
        cursor.index = 0;
      }
    }
  }

  byte @Nullable [] getBytes(String name) {
    Cursor cursor = requireNonNull(cursorsByName.get(name));
    return cursor.values[cursor.index];
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(
        cursorsByName.values().stream().map(cursor -> cursor.reader).toArray(Closeable[]::new));
  }
}
