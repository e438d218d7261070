package dev.coppice.server.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.server.replica.MembershipLease;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Probes the absent nodes throughout a run, to learn when each {@link MembershipLease} ends. */
final class AbsenceMonitor {
  private record Absence(String address, long startNanos, boolean isProbed) {}

  private final RecoveryCaller caller;
  private final Map<Long, Absence> absencesByNodeId = new HashMap<>();
  private boolean isClosed;

  AbsenceMonitor(RecoveryCaller caller) {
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
        absencesByNodeId.put(
            node.nodeId(), new Absence(node.address(), caller.context.nanoTime(), isProbed));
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
    long maxStartNanos = caller.context.nanoTime() - MembershipLease.EVICTION_DELAY_NANOS;
    return nodes.stream()
        .map(node -> absencesByNodeId.get(node.nodeId()))
        .allMatch(absence -> absence != null && absence.startNanos() <= maxStartNanos);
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
                : Futures.delay(caller.scheduler, RecoveryCaller.RETRY_DELAY_NANOS)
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
    var _ =
        NodeFinder.findNode(caller, node.address(), caller.context.nanoTime())
            .whenComplete(
                (found, failure) -> {
                  if (failure != null
                      || found.filter(other -> other.nodeId() == node.nodeId()).isPresent()) {
                    absencesByNodeId.remove(node.nodeId());
                  } else {
                    caller.scheduler.schedule(
                        RecoveryCaller.RETRY_DELAY_NANOS, () -> probeNode(node));
                  }
                });
  }
}
