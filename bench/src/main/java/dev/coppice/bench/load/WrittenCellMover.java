package dev.coppice.bench.load;

import dev.coppice.bench.workload.Phase;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Makes the most written cell move in each phase that asks for it: drains the node of that cell's
 * leader, and cancels the drain as soon as the cell has left the node.
 */
record WrittenCellMover(CoppiceClient client, Consumer<String> log) {
  private static final long POLL_INTERVAL_NANOS = 200_000_000;

  /** The share of the phase after which the reported write rates are those of the phase. */
  private static final double START_SHARE = 0.2;

  /** Follows {@code phases}, which run back to back from {@code startNanos}. Blocks until done. */
  void followPhases(List<Phase> phases, long startNanos) {
    long endNanos = startNanos;
    for (Phase phase : phases) {
      long drainNanos = endNanos + RunClock.toNanos(START_SHARE * phase.getRunSeconds());
      endNanos += RunClock.toNanos(phase.getRunSeconds());
      if (phase.movesWrittenCell()) {
        RunClock.sleepUntil(drainNanos);
        try {
          moveCell(endNanos);
        } catch (CoppiceException e) {
          log.accept(
              "Cannot move the written cell; check `status` for a draining node: "
                  + e.getMessage());
        }
      }
    }
  }

  private void moveCell(long deadlineNanos) {
    ClusterStatus status = client.getStatus();
    GroupStatus cell =
        status.cells().stream()
            .max(Comparator.comparingDouble(GroupStatus::writeRate))
            .orElseThrow();
    String address = cell.leader();
    // Otherwise the drain would leave the groups with the most voters short of one.
    boolean hasDestinationNode =
        status.nodes().stream().filter(node -> node.state() == NodeState.UP).count()
            > status.directory().voters().size();
    if (address == null || !hasDestinationNode) {
      log.accept(
          "Cell %d is not moved: it has no leader, or no other node can take it"
              .formatted(cell.groupId()));
      return;
    }
    log.accept(
        String.format(
            Locale.ROOT,
            "Draining %s, which leads cell %d at %,.0f writes/s",
            address,
            cell.groupId(),
            cell.writeRate()));
    client.setDraining(address, true);
    try {
      while (hasVoter(cell.groupId(), address) && RunClock.getNanos() < deadlineNanos) {
        RunClock.sleepUntil(RunClock.getNanos() + POLL_INTERVAL_NANOS);
      }
      log.accept(
          "Cell %d %s %s"
              .formatted(
                  cell.groupId(),
                  hasVoter(cell.groupId(), address) ? "is still on" : "has left",
                  address));
    } finally {
      client.setDraining(address, false);
    }
  }

  private boolean hasVoter(long label, String address) {
    return client.getStatus().cells().stream()
        .anyMatch(cell -> cell.groupId() == label && cell.voters().contains(address));
  }
}
