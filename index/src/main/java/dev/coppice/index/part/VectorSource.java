package dev.coppice.index.part;

/** Random access to vectors by row index. */
@FunctionalInterface
public interface VectorSource {
  /** Copies the vector of {@code row} to {@code target} at {@code offset}. */
  void copyVector(int row, float[] target, int offset);
}
