package dev.coppice.formats.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.formats.npy.NpyArray;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Reads the flat binary vector formats from memory. */
public final class BinaryMatrices {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final int BIN_HEADER_BYTES = 2 * Integer.BYTES;

  private BinaryMatrices() {}

  /** Opens a .npy file. An array with one axis is one vector, unless {@code dimension} is 1. */
  public static Matrix openNpy(NpyArray array, ReadOptions options) {
    int dimension = options.dimension();
    if (array.getRank() == 1 && dimension > 1 && array.getRowCount() == dimension) {
      return new Matrix(
          1, dimension, (_, _, target) -> readNpyRows(array, 0, dimension, target, options));
    }
    return new Matrix(
        array.getRowCount(),
        array.getColumnCount(),
        (firstRow, count, target) -> readNpyRows(array, firstRow, count, target, options));
  }

  /** Opens a file of rows {@code dimension i32 | components f32}, all little-endian. */
  public static Matrix openFvecs(MemorySegment file) {
    return openPrefixedRows(file, ".fvecs", Float.BYTES);
  }

  /** Opens a file of rows {@code dimension i32 | components u8}, little-endian. */
  public static Matrix openBvecs(MemorySegment file) {
    return openPrefixedRows(file, ".bvecs", Byte.BYTES);
  }

  /** Opens a file {@code row count u32 | dimension u32 | components f32}, all little-endian. */
  public static Matrix openFbin(MemorySegment file) {
    int dimension = readBinDimension(file, ".fbin", Float.BYTES);
    return openFloats(file.asSlice(BIN_HEADER_BYTES), dimension);
  }

  /** Opens a file with the header of .fbin, and one byte per component. */
  public static Matrix openByteBin(MemorySegment file, boolean isSigned) {
    int dimension = readBinDimension(file, isSigned ? ".i8bin" : ".u8bin", Byte.BYTES);
    return new Matrix(
        (file.byteSize() - BIN_HEADER_BYTES) / dimension,
        dimension,
        (firstRow, count, target) -> {
          long offset = BIN_HEADER_BYTES + firstRow * dimension;
          for (int index = 0; index < count * dimension; index++) {
            byte component = file.get(ValueLayout.JAVA_BYTE, offset + index);
            target[index] = isSigned ? component : Byte.toUnsignedInt(component);
          }
        });
  }

  private static int readBinDimension(MemorySegment file, String extension, int componentBytes) {
    checkHeaderSize(file, BIN_HEADER_BYTES);
    long rowCount = Integer.toUnsignedLong(file.get(INT, 0));
    int dimension = file.get(INT, Integer.BYTES);
    long rowBytes = (long) dimension * componentBytes;
    long dataBytes = file.byteSize() - BIN_HEADER_BYTES;
    if (dimension < 1 || dataBytes % rowBytes != 0 || dataBytes / rowBytes != rowCount) {
      throw new IllegalArgumentException(
          "the file is truncated or not %s: %d data bytes are not %d rows of dimension=%d"
              .formatted(extension, dataBytes, rowCount, dimension));
    }
    return dimension;
  }

  /** Opens rows of little-endian float32 components without any header. */
  static Matrix openFloats(MemorySegment data, int dimension) {
    long rowBytes = (long) dimension * Float.BYTES;
    return new Matrix(
        data.byteSize() / rowBytes,
        dimension,
        (firstRow, count, target) ->
            MemorySegment.copy(data, FLOAT, firstRow * rowBytes, target, 0, count * dimension));
  }

  private static void readNpyRows(
      NpyArray array, long firstRow, int count, float[] target, ReadOptions options) {
    array.readRows(firstRow, count, target);
    if (array.getType().isFloatingPoint()) {
      return;
    }
    int columnCount = array.getColumnCount();
    for (int index = 0; index < count * columnCount; index++) {
      if (IntegerRounding.needsCheck(target[index], options)) {
        IntegerRounding.checkComponent(
            target[index],
            array.formatInteger(firstRow + index / columnCount, index % columnCount),
            options);
      }
    }
  }

  private static Matrix openPrefixedRows(MemorySegment file, String extension, int componentBytes) {
    checkHeaderSize(file, Integer.BYTES);
    int dimension = file.get(INT, 0);
    long rowBytes = Integer.BYTES + (long) dimension * componentBytes;
    if (dimension < 1 || file.byteSize() % rowBytes != 0) {
      throw new IllegalArgumentException(
          "the file is truncated or not %s: %d bytes are not whole rows of dimension=%d"
              .formatted(extension, file.byteSize(), dimension));
    }
    return new Matrix(
        file.byteSize() / rowBytes,
        dimension,
        (firstRow, count, target) -> {
          for (int index = 0; index < count; index++) {
            long offset = (firstRow + index) * rowBytes;
            if (file.get(INT, offset) != dimension) {
              throw new IllegalArgumentException(
                  "row %d has dimension=%d, but row 0 has dimension=%d"
                      .formatted(firstRow + index, file.get(INT, offset), dimension));
            }
            offset += Integer.BYTES;
            if (componentBytes == Float.BYTES) {
              MemorySegment.copy(file, FLOAT, offset, target, index * dimension, dimension);
            } else {
              for (int column = 0; column < dimension; column++) {
                target[index * dimension + column] =
                    Byte.toUnsignedInt(file.get(ValueLayout.JAVA_BYTE, offset + column));
              }
            }
          }
        });
  }

  private static void checkHeaderSize(MemorySegment file, int headerBytes) {
    if (file.byteSize() < headerBytes) {
      throw new IllegalArgumentException(
          "the file has %d bytes, fewer than its header".formatted(file.byteSize()));
    }
  }
}
