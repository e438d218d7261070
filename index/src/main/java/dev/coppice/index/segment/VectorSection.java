package dev.coppice.index.segment;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;

/** The vectors of a segment: {@code float32[row count][dimension]}. */
final class VectorSection {
  private final MemorySegment data;
  private final int dimension;

  // Copying a row from a buffer takes less time than MemorySegment.copy, which tests the types of
  // its arguments in each call.
  private final ByteBuffer bytes;
  private final FloatBuffer components;

  VectorSection(SectionTable table, int dimension, int rowCount) {
    data = table.getSection(SectionType.VECTORS, getByteCount(dimension, rowCount));
    this.dimension = dimension;
    bytes = data.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    components = bytes.asFloatBuffer();
  }

  static long getByteCount(int dimension, int rowCount) {
    return (long) rowCount * dimension * Float.BYTES;
  }

  int getVectorBytes() {
    return dimension * Float.BYTES;
  }

  void writeVector(int row, float[] vector) {
    components.put(row * dimension, vector, 0, dimension);
  }

  void copyVector(int row, float[] target, int offset) {
    components.get(row * dimension, target, offset, dimension);
  }

  /** Copies the stored bytes of a vector to the start of {@code target}. */
  void copyBytes(int row, byte[] target) {
    bytes.get(row * getVectorBytes(), target, 0, getVectorBytes());
  }

  MemorySegment getData() {
    return data;
  }
}
