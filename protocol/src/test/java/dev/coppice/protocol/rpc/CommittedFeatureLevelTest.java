package dev.coppice.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommittedFeatureLevelTest {
  private final ClusterMap directoryMap =
      new ClusterMap(1, new ClusterSettings(1, 1, 1000, true, true));

  @Test
  void staleRecordOfADowngradedNodeDoesNotRaiseTheLevel() {
    directoryMap.publishFacts(List.of(createNode(1, 1, 3), createNode(2, 1, 2)));
    ClusterMap staleMap = ClusterMap.create(directoryMap.createDelta(0));
    directoryMap.publishFacts(List.of(createNode(1, 2, 2)));

    staleMap.learnFacts(List.of(createNode(2, 2, 3)));
    assertThat(staleMap.getFeatureLevel()).isEqualTo(2);

    directoryMap.publishFacts(staleMap.getUnpublishedFacts());
    staleMap.merge(directoryMap.createDelta(staleMap.getVersion()));
    assertThat(staleMap.getFeatureLevel()).isEqualTo(2);
    // Release 0.5.0 opens a stored map only with this value.
    assertThat(staleMap.createDelta(0).committedFeatureLevel()).isZero();
  }

  @Test
  void committedLevelReachesOtherMapsWithoutTheDirectory() {
    directoryMap.publishFacts(List.of(createNode(1, 1, 3), createNode(2, 1, 3)));
    directoryMap.enableFeatureLevel(3);
    ClusterMap map = ClusterMap.create(directoryMap.createDelta(0));
    map.learnFacts(List.of(createNode(2, 2, 3)));

    assertThat(ClusterMap.create(MapServer.splitMap(map).getFirst()).getFeatureLevel())
        .isEqualTo(3);
  }

  @Test
  void recordOfAnEarlierReleaseDoesNotLowerTheCommittedLevel() {
    directoryMap.publishFacts(
        List.of(createNode(1, 1, 3), createNode(2, 1, 2).withState(NodeState.REPLACED)));
    directoryMap.enableFeatureLevel(3);
    ClusterMap map = ClusterMap.create(directoryMap.createDelta(0));

    map.learnFacts(List.of(createNode(2, 1L << 40, 2)));

    assertThat(map.getFeatureLevel()).isEqualTo(3);
  }

  private static NodeRecord createNode(long nodeId, long version, int featureLevel) {
    return new NodeRecord(nodeId, version, "a:" + nodeId, "", "", NodeState.UP, "", featureLevel);
  }
}
