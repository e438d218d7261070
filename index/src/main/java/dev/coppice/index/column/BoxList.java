package dev.coppice.index.column;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The bounding boxes of sets of quantized locations, which are tested in blocks. A box without
 * locations meets nothing.
 */
final class BoxList {
  static final int BLOCK_SIZE = Integer.SIZE;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  // The offsets of the edges in a block.
  private static final int SOUTH = 0;
  private static final int NORTH = BLOCK_SIZE;
  private static final int WEST = 2 * BLOCK_SIZE;
  private static final int EAST = 3 * BLOCK_SIZE;
  private static final int BLOCK_LENGTH = 4 * BLOCK_SIZE;

  private final int[] edges;

  BoxList(int count) {
    edges = new int[BLOCK_LENGTH * Math.ceilDiv(count, BLOCK_SIZE)];
    Arrays.setAll(
        edges, index -> index / BLOCK_SIZE % 2 == 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
  }

  void include(int box, int latitude, int longitude) {
    int offset = getOffset(box);
    edges[offset + SOUTH] = Math.min(edges[offset + SOUTH], latitude);
    edges[offset + NORTH] = Math.max(edges[offset + NORTH], latitude);
    edges[offset + WEST] = Math.min(edges[offset + WEST], longitude);
    edges[offset + EAST] = Math.max(edges[offset + EAST], longitude);
  }

  boolean isTallerThanWide(int box) {
    int offset = getOffset(box);
    return (long) edges[offset + NORTH] - edges[offset + SOUTH]
        > (long) edges[offset + EAST] - edges[offset + WEST];
  }

  int getBlockCount() {
    return edges.length / BLOCK_LENGTH;
  }

  /** Returns a bit for each box of {@code block} that meets {@code other}. */
  int findIntersecting(int block, QuantizedBox other) {
    return compareEdges(block * BLOCK_LENGTH, NORTH, SOUTH, EAST, WEST, other);
  }

  /** Returns a bit for each box of {@code block} that lies within {@code other}, or is empty. */
  int findWithin(int block, QuantizedBox other) {
    return compareEdges(block * BLOCK_LENGTH, SOUTH, NORTH, WEST, EAST, other);
  }

  /**
   * The four edges must not lie beyond the south, north, west and east of {@code other}, in turn.
   */
  private int compareEdges(
      int offset, int first, int second, int third, int fourth, QuantizedBox other) {
    long latitudeBits = 0;
    long westBits = 0;
    long eastBits = 0;
    for (int lane = 0; lane < BLOCK_SIZE; lane += INTS.length()) {
      int index = offset + lane;
      long southBits =
          IntVector.fromArray(INTS, edges, index + first)
              .compare(VectorOperators.GE, other.south())
              .toLong();
      long northBits =
          IntVector.fromArray(INTS, edges, index + second)
              .compare(VectorOperators.LE, other.north())
              .toLong();
      latitudeBits |= (southBits & northBits) << lane;
      westBits |=
          IntVector.fromArray(INTS, edges, index + third)
                  .compare(VectorOperators.GE, other.west())
                  .toLong()
              << lane;
      eastBits |=
          IntVector.fromArray(INTS, edges, index + fourth)
                  .compare(VectorOperators.LE, other.east())
                  .toLong()
              << lane;
    }
    return (int) (latitudeBits & (other.isWrapped() ? westBits | eastBits : westBits & eastBits));
  }

  private static int getOffset(int box) {
    return box / BLOCK_SIZE * BLOCK_LENGTH + box % BLOCK_SIZE;
  }
}
