package dev.coppice.index.column;

/** A column of quantized locations, whose leaves are those of a k-d tree. */
public final class GeoColumn extends Column {
  private final BoxList groupBoxes;
  private final BoxList leafBoxes;

  GeoColumn(Chunks chunks, ColumnLayout layout) {
    super(chunks, layout);
    int[] latitudes = new int[Chunks.SIZE];
    int[] longitudes = new int[Chunks.SIZE];
    leafBoxes = new BoxList(layout.getLeafCount());
    groupBoxes = new BoxList(leafBoxes.getBlockCount());
    for (int leaf = 0; leaf < layout.getLeafCount(); leaf++) {
      readKeys(leaf, latitudes, longitudes);
      for (int index = 0; index < Chunks.SIZE; index++) {
        leafBoxes.include(leaf, latitudes[index], longitudes[index]);
        groupBoxes.include(leaf / LEAVES_PER_GROUP, latitudes[index], longitudes[index]);
      }
    }
  }

  /** Reads the locations of the rows from {@code 64 * word}. An absent one is south of the pole. */
  public void readCodes(int word, int[] latitudes, int[] longitudes) {
    chunks.read(layout.getCodeChunk(word), latitudes);
    chunks.read(layout.getCodeChunk(word) + 1, longitudes);
  }

  /** Returns, for each group of leaves, a bit for each leaf whose bounds meet {@code box}. */
  public int[] findLeaves(QuantizedBox box) {
    int[] leavesByGroup = new int[leafBoxes.getBlockCount()];
    for (int block = 0; block < groupBoxes.getBlockCount(); block++) {
      for (int bits = groupBoxes.findIntersecting(block, box); bits != 0; bits &= bits - 1) {
        int group = block * BoxList.BLOCK_SIZE + Integer.numberOfTrailingZeros(bits);
        leavesByGroup[group] = leafBoxes.findIntersecting(group, box);
      }
    }
    return leavesByGroup;
  }

  /** Returns those of the {@code leaves} of a group whose bounds lie within {@code box}. */
  public int findLeavesWithin(int group, int leaves, QuantizedBox box) {
    return leaves == 0 ? 0 : leaves & leafBoxes.findWithin(group, box);
  }
}
