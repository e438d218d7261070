package dev.coppice.index.column;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A column of quantized locations, whose leaves are those of a k-d tree. */
public final class GeoColumn extends Column {
  private final BoxList groupBoxes;
  private final BoxList leafBoxes;

  GeoColumn(Chunks chunks, ColumnLayout layout) {
    super(chunks, layout);
    int[] latitudes = new int[Chunks.SIZE];
    int[] longitudes = new int[Chunks.SIZE];
    leafBoxes = new BoxList(layout.getLeafCount());
    groupBoxes = new BoxList(Math.ceilDiv(leafBoxes.size(), LEAVES_PER_GROUP));
    for (int leaf = 0; leaf < leafBoxes.size(); leaf++) {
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

  public BoxList getLeafBoxes() {
    return leafBoxes;
  }

  /** Returns the leaves whose bounds meet {@code box}. */
  public IntArrayList findLeaves(QuantizedBox box) {
    var leaves = new IntArrayList();
    for (int group = 0; group < groupBoxes.size(); group++) {
      if (groupBoxes.intersects(group, box)) {
        int end = Math.min(leafBoxes.size(), (group + 1) * LEAVES_PER_GROUP);
        for (int leaf = group * LEAVES_PER_GROUP; leaf < end; leaf++) {
          if (leafBoxes.intersects(leaf, box)) {
            leaves.add(leaf);
          }
        }
      }
    }
    return leaves;
  }
}
