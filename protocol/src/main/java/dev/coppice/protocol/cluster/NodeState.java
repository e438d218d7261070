package dev.coppice.protocol.cluster;

/** A node's state as the directory sees it. */
public enum NodeState {
  UP,
  /** The node has stopped reporting. It may return. */
  DOWN,
  /** The node serves while its replicas move away. */
  DRAINING,
  /** The node is not expected to return: it was drained, or a new node has its address. */
  REPLACED,
  /** Only in a status: the node does not answer, and the directory has not declared it down. */
  UNKNOWN
}
