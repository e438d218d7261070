package dev.coppice.server.query;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.protocol.rpc.ReplicaSelector;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.LocalScanner.Readiness;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns cell reads to few and lightly loaded nodes: a greedy set cover that minimizes CPU time,
 * with queueing delay as a price.
 */
final class NodeCover {
  /** A microsecond of CPU time is worth this much waiting. */
  private static final double WAIT_PER_CPU = 32;

  /** A first message waits for a handshake. */
  private static final double HANDSHAKE_WAIT_MICROS = 8000;

  /** Exceeds the wait of any node that is not overloaded. */
  private static final double AVOIDED_WAIT_MICROS = 1e6;

  /** The most that a scan saves on the replica that all coordinators prefer, by sharing a pass. */
  private static final double AFFINITY_SAVING = 0.8;

  /** Up to this, a local scan costs this node less than its share of a request to another. */
  private static final long MAX_UNSHARED_SCAN_NANOS = CostClass.MESSAGE_NANOS / 4;

  /**
   * The scans of one request narrow each other's ball, so a further node also costs about one scan.
   * The limit leaves expensive scans on their affine replicas, where they save more.
   */
  private static final long MAX_SEPARATION_NANOS = 3 * CostClass.MESSAGE_NANOS;

  /** The reads that one node gets in one request. */
  static final class Assignment {
    final PeerState peer;
    final boolean isLocal;
    final List<CellRead> reads = new ArrayList<>(4);

    /** False if the node is the local one, and itself redirects each read that stalls. */
    boolean needsTimer;

    private double waitMicros;
    private double sustainedWaitMicros;
    private boolean isConnected = true;
    private boolean isOverloaded;

    /** The reads that the node could serve and that have no node yet. */
    private int hostedCount;

    Assignment(PeerState peer, boolean isLocal) {
      this.peer = peer;
      this.isLocal = isLocal;
      needsTimer = !isLocal;
    }

    void addRead(CellRead read) {
      reads.add(read);
      needsTimer |= read.localReadiness != Readiness.READY || read.isRetry;
    }
  }

  private final NodeContext context;
  private final ReplicaSelector selector;
  private final LocalScanner localScanner;
  private final boolean mayConnect;
  private final long nowNanos;

  /** The nodes that have been examined, with null for one that cannot be asked. */
  private final Long2ObjectMap<@Nullable Assignment> hostsByNodeId =
      new Long2ObjectOpenHashMap<>(8);

  final List<Assignment> assignments = new ArrayList<>(4);

  /** The reads for which no untried replica is responsive. */
  final List<CellRead> unassignedReads = new ArrayList<>(0);

  /** Covers {@code reads}, each of which costs about {@code scanNanos}. */
  NodeCover(
      NodeContext context,
      LocalScanner localScanner,
      List<CellRead> reads,
      long scanNanos,
      boolean mayConnect,
      long nowNanos) {
    this.mayConnect = mayConnect;
    this.context = context;
    this.localScanner = localScanner;
    this.nowNanos = nowNanos;
    selector = context.caller().getSelector();
    var otherReads = new ArrayList<CellRead>(0);
    var hostsByRead = new ArrayList<List<Assignment>>(0);
    for (CellRead read : reads) {
      read.hasOverloadedReplica = false;
      // Clients balance the caches of a hotspot. Another one would add a message and a pull.
      boolean prefersLocalCopy =
          scanNanos <= MAX_UNSHARED_SCAN_NANOS
              || context.map().getCacheNodeIds(read.label).length > 0;
      if (prefersLocalCopy && tryAssignLocally(read)) {
        continue;
      }
      otherReads.add(read);
      var hosts = new ArrayList<Assignment>(4);
      Placement placement = context.map().getPlacement(read.label);
      if (placement != null) {
        addHosts(read, placement, hosts);
      }
      hostsByRead.add(hosts);
    }
    long nodeNanos =
        CostClass.MESSAGE_NANOS
            + (reads.size() > 1 ? Math.min(scanNanos, MAX_SEPARATION_NANOS) : 0);
    for (int index = 0; index < otherReads.size(); index++) {
      assignRead(otherReads.get(index), hostsByRead.get(index), scanNanos / 1e3, nodeNanos / 1e3);
    }
  }

  private boolean tryAssignLocally(CellRead read) {
    if (read.isRetry || !read.triedPeers.isEmpty()) {
      return false;
    }
    read.localReadiness = localScanner.getReadiness(read.label);
    Assignment local = read.localReadiness == Readiness.READY ? findHost(context.nodeId()) : null;
    if (local == null) {
      return false;
    }
    if (local.reads.isEmpty()) {
      assignments.add(local);
    }
    local.addRead(read);
    return true;
  }

  private void addHosts(CellRead read, Placement placement, List<Assignment> hosts) {
    if (read.triedPeers.size() < ReplicaSelector.MAX_CACHE_ATTEMPT_COUNT) {
      addHosts(read, selector.chooseCacheNodeIds(placement, context.nodeId()), hosts);
    }
    if ((hosts.isEmpty() && !read.hasOverloadedReplica)
        || placement.hasNode(context.nodeId())
        || !selector.hasIdleVoters(placement)) {
      addHosts(read, placement.voterNodeIds(), hosts);
    }
  }

  private void addHosts(CellRead read, long[] nodeIds, List<Assignment> hosts) {
    for (long nodeId : nodeIds) {
      Assignment host = findHost(nodeId);
      if (host == null || read.triedPeers.contains(host.peer)) {
        continue;
      }
      if (host.isLocal) {
        read.localReadiness = localScanner.getReadiness(read.label);
        if (read.localReadiness == Readiness.NOT_READY && !read.isRetry) {
          continue;
        }
      }
      if (host.isOverloaded) {
        read.hasOverloadedReplica = true;
        continue;
      }
      if (host.hostedCount++ == 0) {
        estimateWaits(host);
      }
      hosts.add(host);
    }
  }

  private @Nullable Assignment findHost(long nodeId) {
    Assignment host = hostsByNodeId.get(nodeId);
    if (host != null || hostsByNodeId.containsKey(nodeId)) {
      return host;
    }
    PeerState peer = selector.findResponsivePeer(nodeId, nowNanos);
    boolean isLocal = nodeId == context.nodeId();
    if (peer != null && (mayConnect || isLocal || selector.isConnected(peer, nowNanos))) {
      host = new Assignment(peer, isLocal);
      host.isOverloaded = !isLocal && peer.isOverloaded(Admission.MAX_QUERY_DELAY_NANOS, nowNanos);
    }
    hostsByNodeId.put(nodeId, host);
    return host;
  }

  private void estimateWaits(Assignment host) {
    PeerState peer = host.peer;
    if (host.isLocal) {
      peer.recordLoad(context.rpc().getLocalLoad(), nowNanos);
    } else {
      host.isConnected = selector.isConnected(peer, nowNanos);
    }
    // The jitter keeps coordinators with equal, stale loads from choosing the same node.
    double jitter = host.isLocal ? 0 : context.scheduler().getRandom().nextDouble(-0.3, 0.3);
    double extraMicros =
        (host.isConnected ? 0 : HANDSHAKE_WAIT_MICROS)
            + (context.rpc().shouldAvoid(peer) ? AVOIDED_WAIT_MICROS : 0);
    host.waitMicros = peer.estimateWaitMicros(nowNanos) * (1 + jitter) + extraMicros;
    host.sustainedWaitMicros =
        peer.estimateSustainedWaitMicros(nowNanos) * (1 + jitter / 3) + extraMicros;
  }

  private void assignRead(
      CellRead read, List<Assignment> hosts, double scanMicros, double nodeMicros) {
    Assignment affine = findAffineHost(read.label, hosts);
    // A scan that costs less than a message gains too little from sharing to wait for it.
    boolean isPassShared = affine != null && scanMicros > CostClass.MESSAGE_NANOS / 1e3;
    Assignment best = null;
    double bestMicros = Double.POSITIVE_INFINITY;
    for (Assignment host : hosts) {
      double waitMicros = isPassShared ? host.sustainedWaitMicros : host.waitMicros;
      double costMicros =
          (waitMicros + host.reads.size() * scanMicros) / WAIT_PER_CPU
              + (host.isLocal || !host.reads.isEmpty() ? 0 : nodeMicros / host.hostedCount)
              + (affine == null || host.equals(affine)
                  ? 0
                  : AFFINITY_SAVING
                      * ReplicaSelector.computeAffinityShare(read.label, host.peer)
                      * scanMicros);
      host.hostedCount--;
      if (costMicros < bestMicros) {
        best = host;
        bestMicros = costMicros;
      }
    }
    if (best == null) {
      unassignedReads.add(read);
      return;
    }
    if (best.reads.isEmpty()) {
      assignments.add(best);
      prepareAlternatives(best, hosts);
    }
    best.addRead(read);
  }

  /** Returns null for a cell with caches, whose load needs all of them. */
  private @Nullable Assignment findAffineHost(long label, List<Assignment> hosts) {
    Assignment affine = null;
    PeerState striped = selector.findStripedPeer(label);
    for (Assignment host : hosts.size() > 3 ? List.<Assignment>of() : hosts) {
      if (!host.peer.equals(striped)
          && (affine == null
              || ReplicaSelector.computeRank(label, host.peer)
                  > ReplicaSelector.computeRank(label, affine.peer))) {
        affine = host;
      }
    }
    return affine;
  }

  /** Ages the load of one replica that was not chosen, and connects to it if it may be needed. */
  private void prepareAlternatives(Assignment chosen, List<Assignment> hosts) {
    Assignment other = hosts.get(context.scheduler().getRandom().nextInt(hosts.size()));
    if (!other.equals(chosen) && !other.isLocal) {
      other.peer.discountLoad(nowNanos);
      if (!other.isConnected && !chosen.isLocal && chosen.peer.isBusy(nowNanos)) {
        selector.connectToPeer(other.peer);
      }
    }
  }
}
