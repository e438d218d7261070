package dev.coppice.planner.model;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import java.util.Collection;

/**
 * The directory's current state, as the planner reads it. The planner iterates over both
 * collections in every round, so they should be views, not copies, with a deterministic iteration
 * order.
 */
public interface ClusterView {
  Collection<NodeRecord> getNodes();

  /** Returns the placement of every group that is not retired, the directory's included. */
  Collection<Placement> getPlacements();

  /** Returns the node of the cell's striped voter, as callers derive it, or 0 if it has none. */
  long findStripedNodeId(long label);

  Collection<CacheSet> getCacheSets();

  RoutingTree getTree(int collectionId);

  /** Returns whether an import by files is running, which leaves the cells empty until its end. */
  default boolean hasRunningImport(int collectionId) {
    return false;
  }

  /** Returns a cell number that has never been used, or 0 if none is available right now. */
  long allocateLabel();
}
