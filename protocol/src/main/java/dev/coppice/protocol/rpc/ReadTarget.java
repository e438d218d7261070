package dev.coppice.protocol.rpc;

/** The nodes that can serve a client's read. */
public enum ReadTarget {
  /** A replica of the group. */
  REPLICA,
  /** Preferably a replica, but any node can serve the request if the replicas cannot. */
  REPLICA_OR_PROXY,
  /** The same, and that node has a useful reply even if no replica answers it. */
  REPLICA_OR_PARTIAL_RESULT,
  /** A random node, for a long request that any node can serve. Slowness causes no hedge. */
  RANDOM_NODE
}
