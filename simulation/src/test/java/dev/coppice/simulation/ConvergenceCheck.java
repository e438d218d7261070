package dev.coppice.simulation;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.geometry.CoverInvariants;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.Replica;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks that a cluster without faults repairs itself, and that every replica is then right. */
final class ConvergenceCheck {
  /** A membership change towards a node that has lost its disk is abandoned only after 60 s. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(120);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(80);

  private final Environment environment;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Map<Replica, SimulatedProcess> pendingReplicas = new LinkedHashMap<>();
  private boolean hasFoundCorruption;

  ConvergenceCheck(Environment environment, SimulatedCluster cluster, Workload workload) {
    this.environment = environment;
    this.cluster = cluster;
    this.workload = workload;
  }

  /**
   * Waits until each group has all its voters, no operation is open, no node keeps a replica that
   * it should not have, and every node's routing tree names the one owner of each leaf.
   */
  void waitUntilConverged() {
    EventQueue events = environment.events();
    long deadlineNanos = events.getNowNanos() + TIMEOUT_NANOS;
    for (String defect = findDefect(); defect != null; defect = findDefect()) {
      if (events.getNowNanos() > deadlineNanos) {
        throw new AssertionError("the cluster does not converge: " + defect);
      }
      events.runFor(POLL_INTERVAL_NANOS);
    }
  }

  /**
   * Checks that each replica holds exactly its share of the last {@link Workload#upsertAll}. This
   * finds what queries hide: an old version of a point, and damage to a replica that no query
   * chose. A read that starts after {@code deadlineNanos} must succeed.
   */
  void checkReplicas(long deadlineNanos) {
    hasFoundCorruption = false;
    for (SimulatedMachine machine : cluster.getMachines()) {
      for (Replica replica : machine.getReplicas()) {
        if (replica.getGroupId() != Ids.DIRECTORY) {
          pendingReplicas.put(replica, machine.getProcess());
          machine.getProcess().execute(() -> checkAfterRead(machine, replica, deadlineNanos));
        }
      }
    }
    environment
        .events()
        .waitUntilResolved(
            () ->
                pendingReplicas.values().stream().anyMatch(SimulatedProcess::isAlive)
                    ? "a replica's read has not ended"
                    : null,
            TIMEOUT_NANOS);
    if (hasFoundCorruption) {
      waitUntilConverged();
      checkReplicas(deadlineNanos);
    }
  }

  private void checkAfterRead(SimulatedMachine machine, Replica replica, long deadlineNanos) {
    boolean mayRetry = environment.events().getNowNanos() < deadlineNanos;
    replica.read(
        isCurrent -> {
          pendingReplicas.remove(replica);
          if (isCurrent) {
            checkPointsOrDrop(machine, replica);
          } else if (!replica.isClosed() && mayRetry) {
            pendingReplicas.put(replica, machine.getProcess());
            machine.getProcess().execute(() -> checkAfterRead(machine, replica, deadlineNanos));
          } else if (!replica.isClosed()) {
            throw new AssertionError(describeReplica(machine, replica) + " cannot read");
          }
        });
  }

  /** The check can be the first to read a damaged segment. It then acts as the node would. */
  private void checkPointsOrDrop(SimulatedMachine machine, Replica replica) {
    try {
      checkPoints(machine, replica);
    } catch (CorruptSegmentException corruption) {
      if (environment.coverage().getCount("fault_corrupt_open_segment") == 0) {
        throw corruption;
      }
      hasFoundCorruption = true;
      replica.dropAsCorrupt(corruption);
    }
  }

  private void checkPoints(SimulatedMachine machine, Replica replica) {
    // The node's map may already hold a refinement that this replica has not applied, so it only
    // shows which points the replica must hold. The cell's own paths also show which it must not.
    RoutingTree nodeTree = machine.getNode().getContext().map().getTree(CollectionSpec.DEFAULT_ID);
    var tree = new RoutingTree(environment.parameters().settings().dimension());
    if (replica.getMachine() instanceof Cell cell) {
      tree.merge(cell.getRegions().pathNodes());
      // The pieces of old leaves are cut by copies of the new tree's nodes, at any level.
      CoverInvariants.checkNodes(nodeTree.getSubtreeNodes(nodeTree.getSuccessorId()));
    }
    PointStore store = replica.getMachine().getStores().getFirst();
    long expectedRowCount = 0;
    for (Map.Entry<Long, float[]> point : workload.getVectorsById().entrySet()) {
      boolean isExpected =
          replica.getMachine() instanceof Cell cell
              ? cell.getRegions().ownsLeaf(tree.findLeaf(point.getValue()).id())
                  || cell.getRegions().ownsLeaf(nodeTree.findLeaf(point.getValue()).id())
              : workload.getShardGroupId(point.getKey()) == replica.getGroupId();
      Row row = store.find(point.getKey());
      float[] vector = row == null ? null : row.vector();
      float[] expectedVector = isExpected ? point.getValue() : null;
      if (!Arrays.equals(vector, expectedVector)) {
        throw new AssertionError(
            "%s has id=%d with vector=%s, expected %s"
                .formatted(
                    describeReplica(machine, replica),
                    point.getKey(),
                    Arrays.toString(vector),
                    Arrays.toString(expectedVector)));
      }
      if (row != null
          && workload.getHistory().hasPayloads
          && !Arrays.equals(row.payload(), CheckedPayloads.createPayload(row.id(), row.vector()))) {
        throw new AssertionError(
            "%s has id=%d with payload=%s"
                .formatted(
                    describeReplica(machine, replica), row.id(), Payloads.toJson(row.payload())));
      }
      expectedRowCount += isExpected ? 1 : 0;
    }
    if (store.getRowCount() != expectedRowCount) {
      throw new AssertionError(
          "%s has rowCount=%d, expected %d"
              .formatted(describeReplica(machine, replica), store.getRowCount(), expectedRowCount));
    }
    environment.coverage().increment("replicas_compared");
  }

  private @Nullable String findDefect() {
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (!machine.isReady()) {
        return machine.getAddress() + " is not ready";
      }
    }
    Map<Long, Placement> placements = cluster.getPlacements();
    var replicaCounts = new HashMap<Long, Integer>();
    var ownersByLeafId = new TreeMap<Long, Long>();
    for (SimulatedMachine machine : cluster.getMachines()) {
      for (Replica replica : machine.getReplicas()) {
        String defect = findReplicaDefect(machine, replica, placements, ownersByLeafId);
        if (defect != null) {
          return describeReplica(machine, replica) + " " + defect;
        }
        replicaCounts.merge(replica.getGroupId(), 1, Integer::sum);
      }
    }
    for (Placement placement : placements.values()) {
      int voterCount = placement.voterNodeIds().length;
      int learnerCount = placement.learnerNodeIds().length;
      int replicaCount = replicaCounts.getOrDefault(placement.groupId(), 0);
      if (placement.demotedNodeIds().length > 0) {
        return Ids.formatGroup(placement.groupId()) + " has a demoted voter";
      }
      if (voterCount != getExpectedVoterCount(placement.groupId())
          || replicaCount != voterCount + learnerCount) {
        return "%s has voterCount=%d, learnerCount=%d and replicaCount=%d"
            .formatted(
                Ids.formatGroup(placement.groupId()), voterCount, learnerCount, replicaCount);
      }
    }
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (!machine.isRecovered()) {
        return machine.getAddress() + " has not recovered";
      }
    }
    return findTreeDefect(ownersByLeafId);
  }

  private int getExpectedVoterCount(long groupId) {
    return Math.min(
        cluster.getMachines().size(),
        Ids.isCell(groupId) ? CELL_VOTER_COUNT : METADATA_VOTER_COUNT);
  }

  private static @Nullable String findReplicaDefect(
      SimulatedMachine machine,
      Replica replica,
      Map<Long, Placement> placements,
      Map<Long, Long> ownersByLeafId) {
    Placement placement = placements.get(replica.getGroupId());
    if (placement == null || !placement.hasNode(machine.getNodeId())) {
      return "is not a member";
    }
    if (!replica.isServing()) {
      return "is not serving";
    }
    if (replica.isRecovering()) {
      return "is recovering";
    }
    if (replica.isReconfiguring()) {
      return "changes its membership";
    }
    if (replica.getMachine() instanceof Cell cell) {
      if (cell.hasUnfinishedWork()) {
        return "has an open handoff";
      }
      if (cell.getRegions().getPaths().getSuccessorId() != 0) {
        return "takes part in a rebuild";
      }
      if (cell.getRegions().leafIds().length == 0) {
        return "has no leaves";
      }
      for (long leafId : cell.getRegions().leafIds()) {
        Long otherLabel = ownersByLeafId.put(leafId, cell.getLabel());
        if (otherLabel != null && otherLabel != cell.getLabel()) {
          return "shares leafId=" + leafId + " with cell " + otherLabel;
        }
      }
    }
    return null;
  }

  private @Nullable String findTreeDefect(Map<Long, Long> ownersByLeafId) {
    for (SimulatedMachine machine : cluster.getMachines()) {
      RoutingTree tree = machine.getNode().getContext().map().getTree(CollectionSpec.DEFAULT_ID);
      List<TreeNode> nodes = tree.getNodes();
      RoutingTree.validate(nodes, tree.getDimension());
      var treeOwners = new TreeMap<Long, Long>();
      nodes.stream()
          .filter(TreeNode::isLeaf)
          .forEach(leaf -> treeOwners.put(leaf.id(), leaf.owner()));
      if (!treeOwners.equals(ownersByLeafId)) {
        return "the tree of %s has the owners %s, expected %s"
            .formatted(machine.getAddress(), treeOwners, ownersByLeafId);
      }
    }
    return null;
  }

  private static String describeReplica(SimulatedMachine machine, Replica replica) {
    return "the replica of "
        + Ids.formatGroup(replica.getGroupId())
        + " on "
        + machine.getAddress();
  }
}
