package dev.coppice.cli.format;

import dev.coppice.bench.npy.NpyArray;
import dev.coppice.bench.npy.NpyType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;

/** Reads a file with one id per vector: an integer .npy array, or text with one id per line. */
final class IdFiles {
  private IdFiles() {}

  /** Validates the file and returns the function from row index to id. */
  static LongUnaryOperator openIds(Path path, long expectedCount) throws IOException {
    try {
      return FileFormat.findByExtension(path).orElse(FileFormat.CSV) == FileFormat.NPY
          ? openNpy(path, expectedCount)
          : readText(path, expectedCount);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("ids file %s: %s".formatted(path, e.getMessage()), e);
    }
  }

  private static LongUnaryOperator openNpy(Path path, long expectedCount) throws IOException {
    NpyArray array = NpyArray.open(path);
    if (array.getType().isFloatingPoint() || array.getColumnCount() != 1) {
      throw new IllegalArgumentException(
          "the array has dtype=%s and %d columns; ids must be one column of integers"
              .formatted(array.getType(), array.getColumnCount()));
    }
    checkCount(array.getRowCount(), expectedCount);
    if (array.getType() != NpyType.UINT64) {
      for (long row = 0; row < expectedCount; row++) {
        if (array.getLong(row) < 0) {
          throw new IllegalArgumentException(
              "row %d: id=%d is negative; ids from 2^63 on need dtype=uint64"
                  .formatted(row, array.getLong(row)));
        }
      }
    }
    return array::getLong;
  }

  private static LongUnaryOperator readText(Path path, long expectedCount) throws IOException {
    var ids = new LongArrayList();
    long lineNumber = 0;
    try (BufferedReader input = TextValues.openReader(path)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        lineNumber++;
        boolean isHeader = ids.isEmpty() && line.strip().equalsIgnoreCase("id");
        if (!line.isBlank() && !isHeader) {
          ids.add(TextValues.parseId(line.strip()));
        }
      }
    } catch (IllegalArgumentException e) {
      throw TextValues.addLineNumber(lineNumber, e);
    }
    checkCount(ids.size(), expectedCount);
    return row -> ids.getLong(Math.toIntExact(row));
  }

  private static void checkCount(long count, long expectedCount) {
    if (count != expectedCount) {
      throw new IllegalArgumentException(
          "it has %d ids for %d vectors".formatted(count, expectedCount));
    }
  }
}
