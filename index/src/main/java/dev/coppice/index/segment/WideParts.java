package dev.coppice.index.segment;

import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.part.PartModel;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Caches {@link ByteCodes} for the widest parts of a segment. Those hold outliers, or a few rows of
 * each cluster, so no bound excludes them and nearly every query reads them, although it is far
 * from their rows. Byte codes need no weights, and exclude a distant row by its first components.
 */
public final class WideParts {
  /** The codes take at most one byte of heap for this many components of the segment. */
  private static final int COMPONENTS_PER_CODE_BYTE = 8;

  /** The limit for a small segment, all of whose parts may be wide. */
  private static final int MIN_CODE_BYTES = 1 << 18;

  /**
   * By part and group of rows; null for other parts. Threads that race for codes build equal ones.
   */
  private final @Nullable ByteCodes[] @Nullable [] codes;

  WideParts(List<PartModel> models, int dimension) {
    codes = new @Nullable ByteCodes[models.size()][];
    long componentCount = models.stream().mapToLong(PartModel::rowCount).sum() * dimension;
    long remainingBytes = Math.max(MIN_CODE_BYTES, componentCount / COMPONENTS_PER_CODE_BYTE);
    List<Integer> parts =
        IntStream.range(0, models.size())
            .filter(part -> models.get(part).boxGrid().getAxisCount() == 0)
            .boxed()
            .sorted(Comparator.comparingDouble(part -> -models.get(part).radius()))
            .toList();
    for (int part : parts) {
      int groupCount = Math.ceilDiv(models.get(part).rowCount(), ByteCodes.ROW_COUNT);
      long byteCount = (long) groupCount * ByteCodes.ROW_COUNT * dimension;
      if (byteCount <= remainingBytes) {
        remainingBytes -= byteCount;
        codes[part] = new ByteCodes[groupCount];
      }
    }
  }

  /** Returns the array in which scans cache the codes of a part, or null if it gets none. */
  public @Nullable ByteCodes @Nullable [] getCodeCache(int partIndex) {
    return codes[partIndex];
  }
}
