package dev.coppice.protocol.rpc;

/** How a read chooses among the replicas of a group. */
public enum ReplicaPreference {
  /** The less loaded of two random replicas; a local one wins unless it is clearly more loaded. */
  LEAST_LOADED,
  /** The local replica if there is one, because the sender already chose this node by load. */
  LOCAL,
  /**
   * The replica that all callers prefer for this group, unless it is clearly more loaded. Its
   * passes are then shared by more queries, and the other replicas need not cache the data.
   */
  CACHE_AFFINITY,
  /** As {@code CACHE_AFFINITY}, but any node can serve the request if the replicas cannot. */
  ANY_NODE,
  /** As {@code ANY_NODE}, and that node has a useful reply even if no replica answers it. */
  ANY_NODE_FOR_PARTIAL_RESULT,
  /** A random node, for a long request that any node can serve. Slowness causes no hedge. */
  RANDOM_NODE;

  /** Returns whether a node without a replica can stand in for the replicas. */
  boolean allowsProxy() {
    return this == ANY_NODE || this == ANY_NODE_FOR_PARTIAL_RESULT;
  }
}
