package dev.coppice.planner;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.Stripes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of voters. Distinct zones come first, then distinct machines, then the score.
 *
 * <p>A node's score for a group is its <i>affinity</i>, the share of the cell's co-visits that the
 * node could serve locally, less the <i>pressure</i> of its storage and its load. Pressure is the
 * cube of the deviation from the mean, in units of a tolerance. It is negligible near the mean,
 * where locality decides, and outweighs any affinity beyond the tolerance, where it is a cap.
 *
 * <p>In a {@linkplain Stripes#isStriped striped} cluster, the affinity of one voter of each cell
 * counts against its node: that of the voter with the least. Two voters then stay in blocks with
 * the cells that share their queries, and the third voters of those cells spread over many nodes,
 * as does the load of a hotspot. Which voter is striped follows from the affinities, and is stored
 * nowhere.
 */
final class Allocator {
  /** The least rise of the score for which a voter or a leadership moves. */
  static final double MIN_GAIN = 0.2;

  /** The tolerated deviation, as a share of the mean. It is at least one group. */
  private static final double TOLERANCE = 0.15;

  /** The score that a striped voter loses per unit of its affinity. */
  private static final double STRIPE_PENALTY = 2;

  /** Bounds the time of a round. */
  private static final int MAX_SCORES_PER_POLICY_AND_ROUND = 48_000;

  private final ClusterModel model;

  /** The affinities of the nodes for one group, by node index. */
  private double[] affinities = new double[0];

  /** {@link #affinities} without the bonus of the group's learners; 0 without co-visits. */
  private double[] coVisitAffinities = new double[0];

  Allocator(ClusterModel model) {
    this.model = model;
  }

  /** Returns the pressure of {@code amount}, which is in cells or groups. */
  static double computePressure(double amount, double mean) {
    return computeCube((amount - mean) / Math.max(1, TOLERANCE * mean));
  }

  /** Returns a rank of the zones and machines that {@code node} shares with other voters. */
  static int countConflicts(List<ReplicaModel> voters, NodeModel node) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      NodeModel other = voters.get(index).node;
      if (other.id != node.id) {
        count += other.zoneIndex == node.zoneIndex ? METADATA_VOTER_COUNT : 0;
        count += other.machineIndex == node.machineIndex ? 1 : 0;
      }
    }
    return count;
  }

  /** Returns the number of groups for which one policy may choose nodes in a round. */
  int getSelectionLimit() {
    return Math.max(1, MAX_SCORES_PER_POLICY_AND_ROUND / Math.max(1, model.eligibleNodes.size()));
  }

  /**
   * Sets the affinities that later calls use to those of {@code group}.
   *
   * @param isSplit whether the nodes are for the new cell of a split, whose queries need {@code
   *     group} too
   */
  void prepareAffinities(GroupModel group, boolean isSplit) {
    affinities = new double[model.nodes.size()];
    addAffinity(group.target.voters(), isSplit ? 0.5 : 0);
    group.coVisits.forEachAffinity(
        (label, affinity) -> {
          GroupModel other = model.findGroup(label);
          if (other != null) {
            addAffinity(other.target.voters(), isSplit ? affinity / 2 : affinity);
          }
        });
    // Without co-visits, the striped voter of a split's donor looks like the other two.
    coVisitAffinities =
        group.coVisits.getShares().isEmpty() ? new double[affinities.length] : affinities.clone();
    if (isSplit && !group.caches.isEmpty()) {
      // Most queries need both halves, and the voters of many caches must stay free of queries.
      addAffinity(group.hasIdleVoters() ? group.target.voters() : group.caches, 1);
    }
    // Learners need no copy.
    addAffinity(group.members.learners(), 1);
  }

  double getAffinity(NodeModel node) {
    return affinities[node.index];
  }

  /**
   * Returns what a voter on {@code node} costs beside {@code otherVoters}, if it completes a cell:
   * the lowest affinity of the three is taken back, and charged {@link #STRIPE_PENALTY} times.
   */
  double computeStripeCost(List<ReplicaModel> otherVoters, NodeModel node) {
    if (otherVoters.size() != CELL_VOTER_COUNT - 1
        || !Stripes.isStriped(model.memberNodeCount, model.cells.size())) {
      return 0;
    }
    double minAffinity = coVisitAffinities[node.index];
    for (int index = 0; index < otherVoters.size(); index++) {
      minAffinity = Math.min(minAffinity, coVisitAffinities[otherVoters.get(index).node.index]);
    }
    return (1 + STRIPE_PENALTY) * minAffinity;
  }

  /**
   * Returns the pressure of the node's storage halfway through the arrival of a replica of {@code
   * group}, or through its departure if {@code isLeaving}. Cells and ID shards are balanced
   * separately, because their loads are unrelated.
   */
  double computeStoragePressure(GroupModel group, NodeModel node, boolean isLeaving) {
    double half = isLeaving ? -0.5 : 0.5;
    return group.isCell()
        ? computePressure(node.cellWeight + half * group.weight, model.meanCellWeight)
        : computePressure(node.shardCount + half, model.meanShardCount);
  }

  /** Returns the score of {@code node} for a new replica of {@code group}. */
  double computeScore(GroupModel group, NodeModel node) {
    double score = getAffinity(node) - computeStoragePressure(group, node, false);
    if (group.isCell()) {
      double excess = node.steadyCores / node.getCores() - model.meanSteadyUtilization;
      score -= computeCube(Math.max(0, excess) / model.loadMargin);
    }
    return model.nowNanos < node.suspectUntilNanos ? score - Integer.MAX_VALUE : score;
  }

  /**
   * Returns the best node to join {@code voters}, or null. Diversity is never traded for speed: if
   * no candidate with the fewest conflicts has budget, the result is null.
   *
   * @param isCandidate whether a node that is not among {@code voters} may be chosen
   * @param hasBudget whether a candidate can receive a copy now
   */
  @Nullable NodeModel selectVoter(
      GroupModel group,
      List<ReplicaModel> voters,
      Predicate<NodeModel> isCandidate,
      Predicate<NodeModel> hasBudget) {
    NodeModel best = null;
    double bestScore = Double.NEGATIVE_INFINITY;
    int minConflictCount = Integer.MAX_VALUE;
    List<NodeModel> nodes = model.eligibleNodes;
    int firstIndex = model.random.nextInt(Math.max(1, nodes.size())); // It breaks ties.
    for (int offset = 0; offset < nodes.size(); offset++) {
      NodeModel node = nodes.get((firstIndex + offset) % nodes.size());
      int conflictCount = countConflicts(voters, node);
      if (conflictCount > minConflictCount
          || Membership.includesNode(voters, node)
          || !isCandidate.test(node)) {
        continue;
      }
      if (conflictCount < minConflictCount) {
        minConflictCount = conflictCount;
        best = null;
        bestScore = Double.NEGATIVE_INFINITY;
      }
      double score = computeScore(group, node) - computeStripeCost(voters, node);
      if (score > bestScore && hasBudget.test(node)) {
        best = node;
        bestScore = score;
      }
    }
    return best;
  }

  private void addAffinity(List<ReplicaModel> replicas, double affinity) {
    for (ReplicaModel replica : replicas) {
      affinities[replica.node.index] += affinity;
    }
  }

  private static double computeCube(double value) {
    return value * value * value;
  }
}
