package dev.coppice.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.junit.jupiter.api.Test;

class ImportedTreesTest {
  /** The ball of such a cluster contains other clusters, as that of background points does. */
  @Test
  void clustersWithHeavyTailsGetBalls() {
    Dataset dataset = Family.GRAINS.createDataset(40_000, 64, 60, 3);
    RoutingTree tree = ImportedTrees.planTree(dataset.shuffledBase(), 4000, 3);
    int queryCount = 1000;
    int singleCellCount = 0;
    for (int row = 0; row < queryCount; row++) {
      var labels = new LongOpenHashSet();
      tree.findLeaves(
          dataset.uniformQueries().readRow(row), 1, (leaf, _) -> labels.add(leaf.owner()));
      singleCellCount += labels.size() == 1 ? 1 : 0;
    }
    assertThat(singleCellCount).isGreaterThan(queryCount * 9 / 10);
  }
}
