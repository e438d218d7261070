package dev.coppice.planner;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.ReplicaReport.CoVisit;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import java.util.ArrayList;
import java.util.List;

/** A Raft group of {@link SimulatedCluster}. */
final class SimulatedGroup {
  /** One member or cache. It serves once its copy has finished, unless it has been destroyed. */
  static final class Replica {
    final SimulatedNode node;
    boolean isVoter;
    boolean isDestroyed;
    long copyEndNanos;
    double scanCores;

    Replica(SimulatedNode node, boolean isVoter, long copyEndNanos) {
      this.node = node;
      this.isVoter = isVoter;
      this.copyEndNanos = copyEndNanos;
    }

    boolean isServing(long nowNanos) {
      return node.isRunning && !isDestroyed && nowNanos >= copyEndNanos;
    }
  }

  final long id;
  final List<Replica> replicas = new ArrayList<>();
  final List<Replica> caches = new ArrayList<>();
  final List<Long> leafIds = new ArrayList<>();
  SimulatedNode leader;
  long term = 1;
  long placementVersion;
  double pointCount;
  int plannedCellCount = 1;

  /** The cell's index in the plan of the import; the cell of a later split has its donor's. */
  int planIndex;

  long unsplittablePointCount;
  boolean hasIdenticalPoints;

  /** The other cells that the queries of this one need. */
  List<CoVisit> coVisits = List.of();

  double writeRate;

  /** The cell's shares of the ordinary queries and of the hotspot's queries, not normalized. */
  double popularity;

  double hotspotPopularity;

  // The operations in progress, or null.
  Operation handoff;
  Operation.Reconfigure reconfiguration;

  long handoffEndNanos;

  SimulatedGroup(long id) {
    this.id = id;
  }

  boolean isCell() {
    return Ids.isCell(id);
  }

  Replica findReplica(SimulatedNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node) {
        return replica;
      }
    }
    return null;
  }

  Replica findCache(SimulatedNode node) {
    return caches.stream().filter(cache -> cache.node == node).findFirst().orElseThrow();
  }

  List<SimulatedNode> getCacheNodes() {
    return caches.stream().map(cache -> cache.node).toList();
  }

  void addReplica(SimulatedNode node, boolean isVoter, long copyEndNanos) {
    replicas.add(new Replica(node, isVoter, copyEndNanos));
    node.groups.add(this);
  }

  void removeReplica(Replica replica) {
    replicas.remove(replica);
    replica.node.groups.remove(this);
  }

  List<SimulatedNode> getNodes(boolean isVoter) {
    return replicas.stream()
        .filter(replica -> replica.isVoter == isVoter)
        .map(replica -> replica.node)
        .toList();
  }

  boolean hasMajority(long nowNanos) {
    return 2
            * replicas.stream()
                .filter(replica -> replica.isVoter && replica.isServing(nowNanos))
                .count()
        > getNodes(true).size();
  }

  Placement createPlacement() {
    return new Placement(id, ++placementVersion, getNodeIds(true), getNodeIds(false));
  }

  private long[] getNodeIds(boolean isVoter) {
    return getNodes(isVoter).stream().mapToLong(node -> node.id).toArray();
  }
}
