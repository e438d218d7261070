package dev.coppice.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.map.MapServer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommittedFeatureLevelTest {
  private static final int OLD_LEVEL = FeatureLevel.MIN_SUPPORTED;
  private static final int NEW_LEVEL = FeatureLevel.CURRENT;

  private final ClusterMap directoryMap = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));

  @Test
  void staleRecordOfADowngradedNodeDoesNotRaiseTheLevel() {
    directoryMap.publishFacts(List.of(createNode(1, 1, NEW_LEVEL), createNode(2, 1, OLD_LEVEL)));
    ClusterMap staleMap = ClusterMap.create(directoryMap.createDelta(0));
    directoryMap.publishFacts(List.of(createNode(1, 2, OLD_LEVEL)));

    staleMap.learnFacts(List.of(createNode(2, 2, NEW_LEVEL)));
    assertThat(staleMap.getFeatureLevel()).isEqualTo(OLD_LEVEL);

    directoryMap.publishFacts(staleMap.getUnpublishedFacts());
    staleMap.merge(directoryMap.createDelta(staleMap.getVersion()));
    assertThat(staleMap.getFeatureLevel()).isEqualTo(OLD_LEVEL);
    assertThat(staleMap.createDelta(0).committedFeatureLevel()).isEqualTo(OLD_LEVEL);
  }

  @Test
  void committedLevelReachesOtherMapsWithoutTheDirectory() {
    directoryMap.publishFacts(List.of(createNode(1, 1, NEW_LEVEL), createNode(2, 1, NEW_LEVEL)));
    directoryMap.enableFeatureLevel(NEW_LEVEL);
    ClusterMap map = ClusterMap.create(directoryMap.createDelta(0));
    map.learnFacts(List.of(createNode(2, 2, NEW_LEVEL)));

    assertThat(ClusterMap.create(MapServer.splitMap(map).getFirst()).getFeatureLevel())
        .isEqualTo(NEW_LEVEL);
  }

  @Test
  void recordOfAnEarlierReleaseDoesNotLowerTheCommittedLevel() {
    directoryMap.publishFacts(
        List.of(
            createNode(1, 1, NEW_LEVEL),
            createNode(2, 1, OLD_LEVEL).withState(NodeState.REPLACED)));
    directoryMap.enableFeatureLevel(NEW_LEVEL);
    ClusterMap map = ClusterMap.create(directoryMap.createDelta(0));

    map.learnFacts(List.of(createNode(2, 1L << 40, OLD_LEVEL)));

    assertThat(map.getFeatureLevel()).isEqualTo(NEW_LEVEL);
  }

  private static NodeRecord createNode(long nodeId, long version, int featureLevel) {
    return new NodeRecord(nodeId, version, "a:" + nodeId, "", "", NodeState.UP, "", featureLevel);
  }
}
