package dev.coppice.cli.chaos;

/** The faults that {@link FaultInjector} causes. */
public enum FaultKind {
  /** SIGKILL, and a restart. */
  KILL(Scope.NODE),
  /** SIGTERM, and a restart. */
  STOP(Scope.NODE),
  /** SIGSTOP, and SIGCONT. */
  PAUSE(Scope.NODE),
  /** SIGSTOP for 450 of every 500 ms. */
  SLOW(Scope.NODE),
  /** The node's traffic is delayed as TCP delays it when a fifth of the packets is lost. */
  PACKET_LOSS(Scope.NODE),
  /** No traffic between the node and the other nodes, and sometimes the clients. */
  ISOLATE(Scope.NODE),
  /** The node only sends to the other nodes, or only receives from them. */
  ONE_WAY(Scope.NODE),
  /** No traffic between the node and some of the other nodes. */
  PARTIAL_PARTITION(Scope.NODE),
  /** No traffic between the node and the clients. */
  CLIENT_PARTITION(Scope.NODE),
  /** Every write to a file fails. */
  FULL_DISK(Scope.NODE),
  /** SIGTERM, and a restart without the files in /dev/shm. */
  NEW_CONTAINER(Scope.MACHINE),
  /** A restart without files. */
  EMPTY_DISK(Scope.DATA),
  /** A restart from the files as they were at the start of this or of an earlier round. */
  OLD_DISK(Scope.DATA),
  /** A restart after the last bytes of the WAL were replaced with garbage. */
  TORN_WAL(Scope.DATA),
  /** A restart after a bit of a segment file was inverted. */
  CORRUPT_SEGMENT(Scope.DATA),
  /** Two sets of nodes that cannot reach each other. */
  PARTITION(Scope.CLUSTER),
  /** SIGKILL for all nodes, and a restart. */
  KILL_ALL(Scope.CLUSTER);

  /** What a fault affects, which limits the faults that may accompany it. */
  enum Scope {
    /** One node, which keeps its data. */
    NODE,
    /** One node, which keeps its data but cannot always prove that. No other may lose any. */
    MACHINE,
    /** One node, which loses data. The promises cover one such fault at a time. */
    DATA,
    CLUSTER
  }

  private final Scope scope;

  FaultKind(Scope scope) {
    this.scope = scope;
  }

  Scope getScope() {
    return scope;
  }
}
