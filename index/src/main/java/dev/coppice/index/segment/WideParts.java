package dev.coppice.index.segment;

import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.part.PartModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives {@link ByteCodes} to the widest parts of a segment. Those hold outliers, or a few rows of
 * each cluster, so no bound excludes them and nearly every query reads them, although it is far
 * from their rows. Byte codes need no weights, and exclude a distant row by its first components.
 */
final class WideParts {
  /** The codes take at most one byte of heap for this many components of the segment. */
  private static final int COMPONENTS_PER_CODE_BYTE = 8;

  /** The limit for a small segment, all of whose parts may be wide. */
  private static final int MIN_CODE_BYTES = 1 << 18;

  /** The axes of a part exclude it sooner, unless its radius is this multiple of the median. */
  private static final double MIN_ROTATED_RADIUS_RATIO = 1.75;

  private WideParts() {}

  /** Returns {@code parts}, with byte codes from the intact {@code vectors} where they pay. */
  static List<Part> addByteCodes(List<Part> parts, VectorSection vectors, int dimension) {
    List<Integer> indexes =
        IntStream.range(0, parts.size())
            .boxed()
            .sorted(Comparator.comparingDouble(index -> -parts.get(index).model().radius()))
            .toList();
    long componentCount = parts.stream().mapToLong(Part::rowCount).sum() * dimension;
    long remainingBytes = Math.max(MIN_CODE_BYTES, componentCount / COMPONENTS_PER_CODE_BYTE);
    double medianRadius = findMedianRadius(parts, indexes);
    var result = new ArrayList<>(parts);
    for (int index : indexes) {
      Part part = parts.get(index);
      PartModel model = part.model();

      boolean isSuitable =
          model.featureMap().axisCount() == 0
              ? model.boxGrid().getAxisCount() == 0 && !part.isSortedTie()
              : model.radius() > MIN_ROTATED_RADIUS_RATIO * medianRadius;
      long byteCount =
          (long) Math.ceilDiv(part.rowCount(), ByteCodes.BLOCK_SIZE)
              * ByteCodes.BLOCK_SIZE
              * dimension;
      if (isSuitable && byteCount <= remainingBytes) {
        remainingBytes -= byteCount;
        float[] rows = new float[part.rowCount() * dimension];
        for (int row = 0; row < part.rowCount(); row++) {
          vectors.copyVector(part.firstRow() + row, rows, row * dimension);
        }
        result.set(index, part.withByteCodes(new ByteCodes(rows, dimension)));
      }
    }
    return result;
  }

  /** Returns the radius of the part of the median row, given the parts in order of their radii. */
  private static double findMedianRadius(List<Part> parts, List<Integer> indexes) {
    int remainingRowCount = parts.stream().mapToInt(Part::rowCount).sum() / 2;
    for (int index : indexes) {
      remainingRowCount -= parts.get(index).rowCount();
      if (remainingRowCount < 0) {
        return parts.get(index).model().radius();
      }
    }
    return 0;
  }
}
