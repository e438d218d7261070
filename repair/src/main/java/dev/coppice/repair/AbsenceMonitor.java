package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.server.replica.restart.MembershipLease;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Probes the absent nodes throughout a run, to learn when each {@link MembershipLease} ends. */
final class AbsenceMonitor {
  /** {@code lastProbeNanos} is the start of the last probe that has ended. */
  private record Absence(String address, long startNanos, boolean isProbed, long lastProbeNanos) {
    Absence withLastProbe(long probeNanos) {
      return new Absence(address, startNanos, isProbed, probeNanos);
    }

    /** Returns whether a pause of the coordinator may have hidden a run that renewed the lease. */
    boolean hasProbeGap(long nowNanos) {
      return isProbed && nowNanos - lastProbeNanos > MembershipLease.MIN_UPTIME_NANOS;
    }
  }

  private final RepairCaller caller;
  private final Map<Long, Absence> absencesByNodeId = new HashMap<>();
  private boolean isClosed;

  AbsenceMonitor(RepairCaller caller) {
    this.caller = caller;
  }

  /** Starts to monitor {@code absentNodes}. One whose address has a successor needs no probe. */
  void addNodes(List<NodeRecord> absentNodes, Collection<NodeRecord> presentNodes) {
    for (NodeRecord node : absentNodes) {
      boolean isProbed =
          node.state() != NodeState.REPLACED
              && presentNodes.stream().noneMatch(other -> other.address().equals(node.address()));
      Absence known = absencesByNodeId.get(node.nodeId());
      // A node with another address has run since, unseen by the probes.
      if (known == null || !known.address().equals(node.address())) {
        long nowNanos = caller.context.nanoTime();
        absencesByNodeId.put(
            node.nodeId(), new Absence(node.address(), nowNanos, isProbed, nowNanos));
        if (isProbed) {
          probeNode(node);
        }
      }
    }
  }

  /** Returns whether no member has answered at {@code address} since an earlier survey. */
  boolean isSilent(String address) {
    return absencesByNodeId.values().stream()
        .anyMatch(absence -> absence.isProbed() && absence.address().equals(address));
  }

  boolean areLeasesExpired(List<NodeRecord> nodes) {
    long nowNanos = caller.context.nanoTime();
    long maxStartNanos = nowNanos - MembershipLease.EVICTION_DELAY_NANOS;
    return nodes.stream()
        .map(node -> absencesByNodeId.get(node.nodeId()))
        .allMatch(
            absence ->
                absence != null
                    && absence.startNanos() <= maxStartNanos
                    && !absence.hasProbeGap(nowNanos));
  }

  /** Completes once the leases of all {@code nodes} have expired, or one of them has answered. */
  CompletableFuture<Void> waitForLeases(List<NodeRecord> nodes) {
    return Futures.repeat(
        caller.scheduler,
        () ->
            areLeasesExpired(nodes)
                    || !nodes.stream()
                        .map(NodeRecord::nodeId)
                        .allMatch(absencesByNodeId::containsKey)
                ? completedFuture(false)
                : Futures.delay(caller.scheduler, RepairCaller.RETRY_DELAY_NANOS)
                    .thenApply(_ -> true));
  }

  void close() {
    isClosed = true;
  }

  /**
   * A probe fails if a member is starting at the address. A successor that advertises another
   * address may answer there.
   */
  private void probeNode(NodeRecord node) {
    if (isClosed) {
      return;
    }
    long probeNanos = caller.context.nanoTime();
    var _ =
        NodeFinder.probeAddress(caller, node.address())
            .whenComplete(
                (found, failure) -> {
                  Absence absence = absencesByNodeId.get(node.nodeId());
                  if (absence == null
                      || failure != null
                      || absence.hasProbeGap(caller.context.nanoTime())
                      || found.filter(other -> other.nodeId() == node.nodeId()).isPresent()) {
                    absencesByNodeId.remove(node.nodeId());
                  } else {
                    absencesByNodeId.put(node.nodeId(), absence.withLastProbe(probeNanos));
                    caller.scheduler.schedule(
                        RepairCaller.RETRY_DELAY_NANOS, () -> probeNode(node));
                  }
                });
  }
}
