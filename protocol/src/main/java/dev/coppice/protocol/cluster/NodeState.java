package dev.coppice.protocol.cluster;

/** A node's state as the directory sees it. */
public enum NodeState {
  UP,
  /** The node has stopped reporting. It may return. */
  DOWN,
  /** The node serves while its replicas move away. */
  DRAINING,
  /** Another node id has taken over the address, so this node never returns. */
  REPLACED
}
