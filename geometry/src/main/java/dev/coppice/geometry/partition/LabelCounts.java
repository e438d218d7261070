package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import java.util.Comparator;

/** Counts points by the label of their cell. */
final class LabelCounts {
  private final Long2IntRBTreeMap countsByLabel = new Long2IntRBTreeMap();

  void addPoint(long label) {
    countsByLabel.addTo(label, 1);
  }

  /** Returns the label with the most points, or {@link TreeNode#NO_OWNER} if there are none. */
  long findMainLabel() {
    return countsByLabel.long2IntEntrySet().stream()
        .max(Comparator.comparingInt(Long2IntMap.Entry::getIntValue))
        .map(Long2IntMap.Entry::getLongKey)
        .orElse(TreeNode.NO_OWNER);
  }
}
