package dev.coppice.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.CacheSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CacheTopologyTest {
  private static final long LEADER_NODE_ID = 2;
  private static final long[] VOTER_NODE_IDS = {1, LEADER_NODE_ID, 3};
  private static final int FIRST_CACHE_NODE_ID = 100;

  @ParameterizedTest
  @CsvSource({"1, 12", "24, 12", "25, 12", "73, 12", "312, 12", "3, 1", "4, 1", "12, 2"})
  void boundsTheChildrenOfEachSourceAndPullsOnlyFromTheLevelAbove(int cacheCount, int fanOut) {
    long[] nodeIds = LongStream.range(0, cacheCount).map(id -> id + FIRST_CACHE_NODE_ID).toArray();
    Map<Long, Integer> childCounts = new HashMap<>();

    for (int index = 0; index < cacheCount; index++) {
      var topology = new CacheTopology(VOTER_NODE_IDS, nodeIds, index, fanOut);
      List<Long> parents = topology.listParents(LEADER_NODE_ID);
      List<Long> fallbacks = topology.listFallbacks(LEADER_NODE_ID);
      childCounts.merge(parents.getFirst(), 1, Integer::sum);

      assertThat(parents).hasSizeGreaterThan(1).doesNotHaveDuplicates();
      if (topology.getDepth() == 1) {
        assertThat(parents).containsExactlyInAnyOrder(1L, 3L);
        assertThat(fallbacks).containsExactly(LEADER_NODE_ID);
      } else {
        assertThat(fallbacks).containsAll(parents);
        for (long nodeId : fallbacks) {
          int sourceIndex = LongArrayList.wrap(nodeIds).indexOf(nodeId);
          assertThat(sourceIndex).isNotNegative();
          assertThat(new CacheTopology(VOTER_NODE_IDS, nodeIds, sourceIndex, fanOut).getDepth())
              .isEqualTo(topology.getDepth() - 1);
        }
      }
    }

    assertThat(childCounts.values()).allMatch(count -> count <= fanOut);
    assertThat(childCounts.keySet().stream().filter(nodeId -> nodeId >= FIRST_CACHE_NODE_ID))
        .allMatch(id -> CacheSet.isRelay((int) (id - FIRST_CACHE_NODE_ID), cacheCount, fanOut));
  }

  @Test
  void appendedCachesChangeNoParentOfTheEarlierOnes() {
    long[] nodeIds = LongStream.range(0, 200).map(id -> id + FIRST_CACHE_NODE_ID).toArray();
    long[] earlierNodeIds = Arrays.copyOf(nodeIds, 40);

    for (int index = 0; index < earlierNodeIds.length; index++) {
      var earlier = new CacheTopology(VOTER_NODE_IDS, earlierNodeIds, index, CacheSet.FAN_OUT);
      var later = new CacheTopology(VOTER_NODE_IDS, nodeIds, index, CacheSet.FAN_OUT);

      assertThat(later.listParents(LEADER_NODE_ID).getLong(0))
          .isEqualTo(earlier.listParents(LEADER_NODE_ID).getLong(0));
    }
  }
}
