package dev.coppice.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RetiredCellsTest {
  private static final ClusterSettings SETTINGS = new ClusterSettings(2, 1, 1000, true);

  private final ClusterMap directoryMap = new ClusterMap(1, SETTINGS);

  @Test
  void thousandsOfRetiredCellsTakeAFewFacts() {
    ClusterMap nodeMap = new ClusterMap(1, SETTINGS);
    for (long label = 1; label <= 3000; label++) {
      directoryMap.publishFacts(List.of(createPlacement(label)));
      nodeMap.merge(directoryMap.createDelta(nodeMap.getVersion()));
      if (label != 77) {
        nodeMap.learnFacts(List.of(Placement.createRetired(label)));
        retire(directoryMap, label);
      }
    }
    nodeMap.merge(directoryMap.createDelta(nodeMap.getVersion()));

    for (ClusterMap map :
        List.of(directoryMap, nodeMap, ClusterMap.create(nodeMap.createDelta(0)))) {
      assertThat(map.createDelta(0).facts()).hasSize(4);
      assertThat(map.getUnpublishedFacts()).isEmpty();
      assertThat(map.getActivePlacements()).extracting(Placement::groupId).containsExactly(77L);
      assertThat(map.getPlacement(3000).isRetired()).isTrue();
      assertThat(map.getPlacement(3001)).isNull();
    }
  }

  @Test
  void oldFactsDoNotBringARetiredCellBack() {
    retire(directoryMap, 5);

    directoryMap.learnFacts(List.of(createPlacement(5), Placement.createRetired(5)));

    assertThat(directoryMap.getPlacement(5).isRetired()).isTrue();
    assertThat(directoryMap.createDelta(0).facts()).hasSize(1);
  }

  @Test
  void copiesOfDifferentDirectoriesMergeByUnion() {
    var otherMap = new ClusterMap(1, SETTINGS);
    retire(directoryMap, 5);
    retire(otherMap, 6);

    directoryMap.merge(otherMap.createDelta(0));

    ClusterMap copy = ClusterMap.create(directoryMap.createDelta(0));
    assertThat(List.of(copy.getPlacement(5), copy.getPlacement(6))).allMatch(Placement::isRetired);
  }

  private static void retire(ClusterMap map, long label) {
    map.publishFacts(List.of(Placement.createRetired(label)));
    map.publishFacts(map.summarizeRetiredCells());
  }

  private static Placement createPlacement(long label) {
    return new Placement(label, 1, new long[] {1, 2, 3}, new long[0]);
  }
}
