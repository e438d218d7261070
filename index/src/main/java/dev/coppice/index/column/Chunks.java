package dev.coppice.index.column;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.index.kernel.CheckedChunks;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Immutable int32 values, which are read {@link #SIZE} at a time. */
public abstract sealed class Chunks {
  public static final int SIZE = Long.SIZE;
  public static final int BYTES = SIZE * Integer.BYTES;

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** Returns chunks of a file that is known to be intact now. Each later read is verified. */
  public static Chunks ofFile(MemorySegment data) {
    return new MappedChunks(data);
  }

  public static Chunks ofArray(int[] values) {
    return new HeapChunks(values);
  }

  /**
   * Returns a bit for each of a chunk's {@code values} from {@code min} up to {@code max}, which
   * wrap around if {@code min > max}.
   */
  public static long findInRange(int[] values, int min, int max) {
    // After the shift, one signed comparison tests both ends.
    int shift = Integer.MIN_VALUE - min;
    int limit = max + shift;
    long bits = 0;
    for (int index = 0; index < SIZE; index += INTS.length()) {
      IntVector shifted = IntVector.fromArray(INTS, values, index).add(shift);
      bits |= shifted.compare(VectorOperators.LE, limit).toLong() << index;
    }
    return bits;
  }

  abstract int getCount();

  /**
   * Touches each cache line of a chunk, and returns a meaningless sum. Java has no prefetch
   * instruction, but a loop of these calls keeps many cache misses in flight.
   */
  int prefetch(int chunk) {
    return 0;
  }

  /**
   * Copies one chunk to {@code target}, and returns that.
   *
   * @throws DamagedDataException if the chunk fails its checksum
   */
  abstract int[] read(int chunk, int[] target);

  private static final class MappedChunks extends Chunks {
    private final MemorySegment data;
    private final CheckedChunks checked;

    MappedChunks(MemorySegment data) {
      this.data = data;
      checked = new CheckedChunks(data, BYTES);
    }

    @Override
    int getCount() {
      return (int) (data.byteSize() / BYTES);
    }

    @Override
    int prefetch(int chunk) {
      long offset = (long) chunk * BYTES;
      return checked.prefetchChecksum(chunk)
          + data.get(INT, offset)
          + data.get(INT, offset + 64)
          + data.get(INT, offset + 128)
          + data.get(INT, offset + 192);
    }

    @Override
    int[] read(int chunk, int[] target) {
      if (!checked.copyChunk(chunk, target)) {
        throw new DamagedDataException("chunk=%d of the columns".formatted(chunk));
      }
      return target;
    }
  }

  private static final class HeapChunks extends Chunks {
    private final int[] values;

    HeapChunks(int[] values) {
      this.values = values;
    }

    @Override
    int getCount() {
      return values.length / SIZE;
    }

    @Override
    int[] read(int chunk, int[] target) {
      System.arraycopy(values, chunk * SIZE, target, 0, SIZE);
      return target;
    }
  }
}
