package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.coppice.index.kernel.CheckedChunks;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The vectors of a segment: {@code float32[row count][dimension]}. */
final class VectorSection {
  private final MemorySegment data;
  private final int dimension;
  private volatile @Nullable CheckedChunks checkedVectors;

  VectorSection(SectionTable table, int dimension, int rowCount) {
    data = table.getSection(SectionType.VECTORS, getByteCount(dimension, rowCount));
    this.dimension = dimension;
  }

  static long getByteCount(int dimension, int rowCount) {
    return (long) rowCount * dimension * Float.BYTES;
  }

  int getVectorBytes() {
    return dimension * Float.BYTES;
  }

  void writeVector(int row, float[] vector) {
    MemorySegment.copy(vector, 0, data, FLOAT, getByteCount(dimension, row), dimension);
  }

  void copyVector(int row, float[] target, int offset) {
    MemorySegment.copy(data, FLOAT, getByteCount(dimension, row), target, offset, dimension);
  }

  /** Copies the stored bytes of a vector to the start of {@code target}. */
  void copyBytes(int row, byte[] target) {
    MemorySegment.copy(data, JAVA_BYTE, getByteCount(dimension, row), target, 0, getVectorBytes());
  }

  /** Returns one chunk per row. The first call computes the checksums, from intact data. */
  CheckedChunks getCheckedVectors() {
    CheckedChunks chunks = checkedVectors;
    if (chunks == null) {
      chunks = new CheckedChunks(data, getVectorBytes());
      checkedVectors = chunks;
    }
    return chunks;
  }
}
