package dev.coppice.formats.input;

import dev.coppice.formats.npy.NpyArray;
import dev.coppice.formats.npy.NpyFileException;
import dev.coppice.formats.npy.NpyType;
import java.io.BufferedReader;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import java.util.zip.ZipException;

/** Reads a file with one id per vector: an integer .npy array, or text with one id per line. */
public final class IdFiles {
  private IdFiles() {}

  /** Validates the file and returns the function from row index to id. */
  public static LongUnaryOperator openIds(Path path, long expectedCount) throws IOException {
    try {
      return FileFormat.findByExtension(path).orElse(FileFormat.CSV) == FileFormat.NPY
          ? openArray(InputFiles.parseNpy(InputFiles.mapContent(path)), expectedCount)
          : readText(path, expectedCount);
    } catch (IllegalArgumentException
        | NpyFileException
        | CharConversionException
        | ZipException
        | EOFException e) {
      throw new IllegalArgumentException("ids file %s: %s".formatted(path, e.getMessage()), e);
    }
  }

  public static LongUnaryOperator openArray(NpyArray array, long expectedCount) {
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
    try (BufferedReader input = TextValues.openReader(path);
        var ids = new SpoolFile()) {
      long idCount = 0;
      long lineNumber = 0;
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        lineNumber++;
        boolean isHeader = idCount == 0 && line.strip().equalsIgnoreCase("id");
        if (!line.isBlank() && !isHeader) {
          try {
            ids.appendLong(TextValues.parseId(line.strip()));
          } catch (IllegalArgumentException e) {
            throw TextValues.addLineNumber(lineNumber, e);
          }
          idCount++;
        }
      }
      checkCount(idCount, expectedCount);
      return ids.mapLongs();
    }
  }

  private static void checkCount(long count, long expectedCount) {
    if (count != expectedCount) {
      throw new IllegalArgumentException(
          "it has %d ids for %d vectors".formatted(count, expectedCount));
    }
  }
}
