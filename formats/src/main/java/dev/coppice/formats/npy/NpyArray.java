package dev.coppice.formats.npy;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A read-only, memory-mapped .npy file with one or two axes, in either byte order and either
 * element order. Thread-safe. The garbage collector releases the mapping.
 */
public final class NpyArray {
  private final NpyHeader header;
  private final MemorySegment data;
  private final long rowCount;
  private final int columnCount;
  private final boolean isSwapped;

  private NpyArray(NpyHeader header, MemorySegment file) throws IOException {
    int rank = header.shape().size();
    if (rank < 1 || rank > 2 || (rank == 2 && header.shape().get(1) > Integer.MAX_VALUE)) {
      throw new NpyFileException(
          "shape=%s is not [rows] or [rows, columns]".formatted(header.shape()));
    }
    this.header = header;
    this.data = file.asSlice(header.dataOffset());
    this.rowCount = header.shape().getFirst();
    this.columnCount = rank == 1 ? 1 : header.shape().get(1).intValue();
    this.isSwapped = !header.byteOrder().equals(ByteOrder.nativeOrder());
  }

  /**
   * Maps the file at {@code path}.
   *
   * @throws NpyFileException with the path and the cause, if the file is missing, malformed or
   *     truncated
   */
  public static NpyArray open(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new NpyFileException(path + ": no such file");
    }
    try (FileChannel channel = FileChannel.open(path)) {
      MemorySegment file =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      return parse(file);
    } catch (NpyFileException e) {
      throw new NpyFileException(path + ": " + e.getMessage());
    }
  }

  /** Reads the content of a .npy file that is already in memory. */
  public static NpyArray parse(MemorySegment file) throws IOException {
    return new NpyArray(NpyHeader.parse(file), file);
  }

  public NpyType getType() {
    return header.type();
  }

  /** Returns the number of axes: 1 or 2. */
  public int getRank() {
    return header.shape().size();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the second axis, or 1 if there is none. */
  public int getColumnCount() {
    return columnCount;
  }

  /** Returns the number of bytes that follow the last element. */
  public long getTrailingByteCount() {
    return data.byteSize() - rowCount * columnCount * header.type().getByteCount();
  }

  /** Copies {@code count} rows to the start of {@code target}, row-major and rounded to float32. */
  public void readRows(long firstRow, int count, float[] target) {
    Objects.checkFromIndexSize(firstRow, count, rowCount);
    if (header.type() == NpyType.FLOAT32 && !header.isColumnMajor() && !isSwapped) {
      MemorySegment.copy(
          data,
          JAVA_FLOAT_UNALIGNED,
          firstRow * columnCount * Float.BYTES,
          target,
          0,
          count * columnCount);
      return;
    }
    long rowStride = header.isColumnMajor() ? 1 : columnCount;
    long columnStride = header.isColumnMajor() ? rowCount : 1;
    for (int row = 0; row < count; row++) {
      for (int column = 0; column < columnCount; column++) {
        target[row * columnCount + column] =
            getFloat((firstRow + row) * rowStride + column * columnStride);
      }
    }
  }

  /** Returns element {@code index} of an integer array. A uint64 keeps its bit pattern. */
  public long getLong(long index) {
    return switch (header.type()) {
      case INT8, INT16, INT32, INT64, UINT64 -> getBits(index);
      case UINT8 -> getBits(index) & 0xFF;
      case UINT16 -> getBits(index) & 0xFFFF;
      case UINT32 -> getBits(index) & 0xFFFF_FFFFL;
      case FLOAT16, FLOAT32, FLOAT64 ->
          throw new IllegalStateException(
              "dtype=%s is not an integer type".formatted(header.type()));
    };
  }

  /** Returns an element of an integer array in decimal. */
  public String formatInteger(long row, int column) {
    long value =
        getLong(header.isColumnMajor() ? column * rowCount + row : row * columnCount + column);
    return header.type() == NpyType.UINT64 ? Long.toUnsignedString(value) : Long.toString(value);
  }

  private float getFloat(long index) {
    return switch (header.type()) {
      case FLOAT16 -> Float.float16ToFloat((short) getBits(index));
      case FLOAT32 -> Float.intBitsToFloat((int) getBits(index));
      case FLOAT64 -> (float) Double.longBitsToDouble(getBits(index));
      case UINT64 -> Float.parseFloat(Long.toUnsignedString(getBits(index)));
      case INT8, UINT8, INT16, UINT16, INT32, UINT32, INT64 -> (float) getLong(index);
    };
  }

  /** Returns the bits of an element, sign-extended. */
  private long getBits(long index) {
    return switch (header.type()) {
      case INT8, UINT8 -> data.get(JAVA_BYTE, index);
      case FLOAT16, INT16, UINT16 -> {
        short bits = data.getAtIndex(JAVA_SHORT_UNALIGNED, index);
        yield isSwapped ? Short.reverseBytes(bits) : bits;
      }
      case FLOAT32, INT32, UINT32 -> {
        int bits = data.getAtIndex(JAVA_INT_UNALIGNED, index);
        yield isSwapped ? Integer.reverseBytes(bits) : bits;
      }
      case FLOAT64, INT64, UINT64 -> {
        long bits = data.getAtIndex(JAVA_LONG_UNALIGNED, index);
        yield isSwapped ? Long.reverseBytes(bits) : bits;
      }
    };
  }
}
