package dev.coppice.simulation;

import dev.coppice.simulation.Operator.Order;

/** A step of a split, merge, move or rebuild, as one replica takes it. */
enum Step {
  SPLIT_BEGUN(Order.SPLIT),
  SPLIT_STAGED(Order.SPLIT),
  SPLIT_CHUNK_STAGED(Order.SPLIT),
  SPLIT_FROZEN(Order.SPLIT),
  SPLIT_SEALED(Order.SPLIT),
  SPLIT_ACTIVATED(Order.SPLIT),
  SPLIT_FINISHED(Order.SPLIT),
  MERGE_BEGUN(Order.MERGE),
  MERGE_STAGED(Order.MERGE),
  MERGE_CHUNK_STAGED(Order.MERGE),
  MERGE_FROZEN(Order.MERGE),
  MERGE_SEALED(Order.MERGE),
  MERGE_ACTIVATED(Order.MERGE),
  COLLAPSE_PROPOSED(Order.MERGE),
  RESHAPE_APPLIED(Order.MERGE),
  /** A cell has learned that the root has a successor, by the start or by a handoff. */
  SUCCESSOR_ADDED(Order.REBUILD_TREE),
  LEAVES_FORWARDED(Order.REBUILD_TREE),
  SUCCESSOR_PROMOTED(Order.REBUILD_TREE),
  /** The first replica of a new cell, or the empty replica at the destination of a move. */
  REPLICA_CREATED(Order.MOVE),
  LEARNER_ADDED(Order.MOVE),
  SNAPSHOT_INSTALLED(Order.MOVE),
  VOTER_ADDED(Order.MOVE),
  LEADER_ELECTED(Order.TRANSFER_LEADER),
  VOTER_REMOVED(Order.MOVE),
  /** The source of a move, or the donor of a finished merge. */
  REPLICA_REMOVED(Order.MERGE);

  private final Order order;

  Step(Order order) {
    this.order = order;
  }

  /** Returns an order that leads to this step. */
  Order getOrder() {
    return order;
  }
}
