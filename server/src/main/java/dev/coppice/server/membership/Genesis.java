package dev.coppice.server.membership;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The first map of a cluster: one cell, the ID shards and the directory, on the seeds. */
public final class Genesis {
  private Genesis() {}

  static ClusterMap createMap(long clusterId, ClusterSettings settings, List<NodeRecord> nodes) {
    var facts = new ArrayList<Fact>(nodes);

    facts.add(createPlacement(Ids.DIRECTORY, nodes, 0, METADATA_VOTER_COUNT));
    facts.addAll(createGroups(settings.getDefaultCollection(), nodes));
    var map = new ClusterMap(clusterId, settings);
    map.learnFacts(facts);
    map.commitFeatureLevel();
    // Every node stores the level with its first map.
    map.enableFeatureLevel(map.getCommittedFeatureLevel());
    return map;
  }

  /** Returns the root and the placements of a new collection. */
  public static List<Fact> createGroups(CollectionSpec collection, List<NodeRecord> nodes) {
    long label = Ids.createLabel(collection.id(), Ids.FIRST_LABEL);
    var facts = new ArrayList<Fact>();
    facts.add(Fact.TreeFact.create(collection.id(), TreeNode.createLeaf(TreeNode.ROOT_ID, label)));
    facts.add(createPlacement(label, nodes, 1, CELL_VOTER_COUNT));
    for (int index = 0; index < collection.shardCount(); index++) {
      long groupId = Ids.getShardGroupId(collection.getFirstShardIndex() + index);
      facts.add(createPlacement(groupId, nodes, index, METADATA_VOTER_COUNT));
    }
    return facts;
  }

  /** Takes nodes from {@code firstIndex} on, spread evenly over zones and then over machines. */
  private static Placement createPlacement(
      long groupId, List<NodeRecord> nodes, int firstIndex, int voterCount) {
    var candidates = new ArrayList<>(nodes);
    Collections.rotate(candidates, -firstIndex);
    var voters = new ArrayList<NodeRecord>();
    while (voters.size() < voterCount && !candidates.isEmpty()) {
      NodeRecord best =
          Collections.min(
              candidates,
              compareBySharing(voters, NodeRecord::zone)
                  .thenComparing(compareBySharing(voters, NodeRecord::machineId)));
      candidates.remove(best);
      voters.add(best);
    }
    long[] voterIds = voters.stream().mapToLong(NodeRecord::nodeId).toArray();
    return new Placement(groupId, 1, voterIds, new long[0]);
  }

  private static Comparator<NodeRecord> compareBySharing(
      List<NodeRecord> voters, Function<NodeRecord, String> getDomain) {
    return Comparator.comparingLong(
        node -> voters.stream().map(getDomain).filter(getDomain.apply(node)::equals).count());
  }
}
