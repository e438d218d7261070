package dev.coppice.server.condition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides from pings to a few peers whether this node is slow: its process stalls, or its network
 * loses packets. Three observations must agree, which rule out the other causes of late pings:
 *
 * <ul>
 *   <li>The pings to all peers are late, so the cause is no single peer or link.
 *   <li>Most peers get their own pings answered in time, so the cause is not the whole cluster.
 *   <li>This node is not late from being busy. Admission and caches deal with that.
 * </ul>
 */
final class SlownessDetector {
  private static final int PEER_COUNT = 3;
  private static final long PEER_CHOICE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** The stall time per window, with each peer, above which the node is delayed. */
  private static final long DELAYED_NANOS = MILLISECONDS.toNanos(200);

  /** The same, with most peers, above which it is slow. That takes at least three stalls. */
  private static final long SLOW_NANOS = 2 * PingHistory.MAX_STALL_NANOS;

  /** A slow node stays so until it has not been delayed for this long. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(4);

  private static final long MIN_COUNTED_LAG_NANOS = MILLISECONDS.toNanos(10);

  /** A round that the event loop has run late. */
  private record Lag(long timeNanos, long nanos, boolean isBusy) {}

  private final NodeContext context;

  private final AtomicBoolean hasLateReply = new AtomicBoolean();
  private final Deque<Lag> lags = new ArrayDeque<>();

  private Map<String, PingHistory> historiesByAddress = Map.of();
  private long nextPeerChoiceNanos;
  private long lastDelayedNanos;

  private long suspectUntilNanos;
  private boolean isDelayed;
  private volatile boolean isSlow;

  SlownessDetector(NodeContext context) {
    this.context = context;
  }

  boolean isSlow() {
    return isSlow;
  }

  /** Returns whether the node's lateness could explain that of a peer's pings to it. */
  boolean isDelayed() {
    return isDelayed;
  }

  /** Returns whether the node is testing itself, which needs frequent rounds. */
  boolean isSuspect() {
    return context.nanoTime() < suspectUntilNanos;
  }

  /** Makes the node suspect from the next round on. Thread-safe. */
  void recordLateReply() {
    hasLateReply.set(true);
  }

  /**
   * Updates the verdict, and pings the peers if the node is suspect. A healthy node sends nothing.
   *
   * @param dueNanos when this round was to run
   * @param lagNanos how late the event loop runs its timers or reads its sockets
   * @param isBusy the node has used or waited for much CPU time since the last round
   */
  void runRound(long dueNanos, long lagNanos, boolean isBusy) {
    long nowNanos = context.nanoTime();
    recordLag(lagNanos, isBusy, nowNanos);
    historiesByAddress.values().forEach(history -> history.expireSamples(nowNanos));
    updateVerdict(
        historiesByAddress.values().stream().filter(PingHistory::hasSamples).toList(), nowNanos);
    boolean hasSymptom = hasLateReply.getAndSet(false) || lagNanos > PingHistory.TOLERANCE_NANOS;
    if (isSlow || lastDelayedNanos == nowNanos || (hasSymptom && !isLateFromLoad())) {
      suspectUntilNanos = nowNanos + PingHistory.WINDOW_NANOS;
    }
    if (isSuspect()) {
      if (nowNanos >= nextPeerChoiceNanos) {
        nextPeerChoiceNanos = nowNanos + PEER_CHOICE_INTERVAL_NANOS;
        choosePeers();
      }
      historiesByAddress.values().forEach(history -> history.sendPing(dueNanos));
    }
  }

  private void updateVerdict(List<PingHistory> histories, long nowNanos) {
    long[] stallNanos =
        histories.stream().mapToLong(PingHistory::computeStallNanos).sorted().toArray();
    boolean areAllLate = stallNanos.length > 0 && stallNanos[0] > DELAYED_NANOS;
    isDelayed = areAllLate || isLagging();
    if (areAllLate) {
      lastDelayedNanos = nowNanos;
    }
    if (isSlow) {
      isSlow = nowNanos - lastDelayedNanos < RECOVERY_NANOS;
    } else {
      isSlow =
          areAllLate
              && stallNanos.length > 1
              && stallNanos[(stallNanos.length - 1) / 2] > SLOW_NANOS
              && 2 * histories.stream().filter(PingHistory::isPeerDelayed).count()
                  < histories.size()
              && !isLateFromLoad();
    }
  }

  /** A paused node lags without using the CPU, and one that loses packets does not lag. */
  private void recordLag(long lagNanos, boolean isBusy, long nowNanos) {

    if (lagNanos > MIN_COUNTED_LAG_NANOS) {
      lags.add(new Lag(nowNanos, lagNanos, isBusy));
    }
    while (!lags.isEmpty() && nowNanos - lags.getFirst().timeNanos() > PingHistory.WINDOW_NANOS) {
      lags.removeFirst();
    }
  }

  private boolean isLagging() {
    return computeLagNanos() > DELAYED_NANOS;
  }

  /** A node that is paused again and again is also busy in between, but lags little then. */
  private boolean isLateFromLoad() {
    long busyNanos = lags.stream().filter(Lag::isBusy).mapToLong(Lag::nanos).sum();
    return busyNanos > Math.max(DELAYED_NANOS / 2, computeLagNanos() / 5);
  }

  /** Returns the total lateness of the event loop's rounds in the window. */
  long computeLagNanos() {
    return lags.stream().mapToLong(Lag::nanos).sum();
  }

  /**
   * Prefers nodes of different other zones, so that a fault of a zone's network shows as one of its
   * nodes, and a fault between two zones does not. The order is a hash, which keeps the choice
   * stable and spreads the pings.
   */
  private void choosePeers() {
    NodeRecord self = context.map().getNode(context.nodeId());
    String ownZone = self == null ? "" : self.zone();
    var nodes = new ArrayList<>(context.map().getNodes());
    nodes.removeIf(
        node ->
            context.rpc().isLocal(node.address())
                || node.state() == NodeState.DOWN
                || node.state() == NodeState.REPLACED);
    nodes.sort(
        Comparator.comparing((NodeRecord node) -> node.zone().equals(ownZone))
            .thenComparingLong(node -> HashCommon.murmurHash3(node.nodeId() + context.nodeId())));
    var zones = new HashSet<>(List.of(ownZone));
    var chosen = new LinkedHashMap<String, PingHistory>();
    for (boolean needsNewZone : List.of(true, false)) {
      for (NodeRecord node : nodes) {
        if (chosen.size() < PEER_COUNT && (!needsNewZone || zones.add(node.zone()))) {
          PingHistory history = historiesByAddress.get(node.address());
          chosen.putIfAbsent(
              node.address(),
              history != null ? history : new PingHistory(context.rpc(), node.address()));
        }
      }
    }
    historiesByAddress = chosen;
  }
}
