package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.message.NodeMessage.DiskPosition;
import dev.coppice.server.message.NodeMessage.WitnessReport;
import dev.coppice.server.message.NodeMessage.WitnessRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Detects a disk that holds less than the node once announced, such as an old copy. Peers remember
 * the WAL position in each Raft message; a restarted node asks them before it votes or answers. A
 * witness that was silent then refuses every later message of that run, so the node can never form
 * a majority with it.
 */
public final class RollbackDetector {
  private static final long SILENT_PEER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final NodeContext context;
  private final NodeStore store;
  private final Runnable onRollback;
  private final LongSet unansweredNodeIds = new LongLinkedOpenHashSet();
  private boolean hasAnswer;
  private boolean isDone;

  public RollbackDetector(NodeContext context, NodeStore store, Runnable onRollback) {
    this.context = context;
    this.store = store;
    this.onRollback = onRollback;
  }

  /**
   * Asks the voters of {@code groupIds}; passes once all have answered, or some have after a
   * timeout.
   */
  public void checkDisk(LongStream groupIds, Runnable onPassed) {
    groupIds
        .mapToObj(context.map()::getPlacement)
        .filter(Objects::nonNull)
        .flatMapToLong(placement -> Arrays.stream(placement.voterNodeIds()))
        .forEach(unansweredNodeIds::add);
    unansweredNodeIds.remove(context.nodeId());
    askPeers(context.nanoTime() + SILENT_PEER_TIMEOUT_NANOS, onPassed);
  }

  /**
   * Records a peer's position. Returns false, and tells the peer, if an earlier run of it claimed
   * more.
   */
  public boolean witness(DiskPosition position) {
    DiskPosition known = store.getWitnessedPosition(position.nodeId());
    if (position.bootId() != known.bootId() && position.bootSequence() < known.durableSequence()) {
      context.sendToNode(position.nodeId(), new WitnessReport(known));
      return false;
    }
    if (position.durableSequence() >= known.durableSequence()) {
      store.witness(position);
    }
    return true;
  }

  public void checkReport(WitnessReport report) {
    DiskPosition seen = report.position();
    DiskPosition boot = store.getBootPosition();
    if (seen.nodeId() == boot.nodeId()
        && seen.bootId() != boot.bootId()
        && seen.durableSequence() > boot.durableSequence()) {
      isDone = true;
      onRollback.run();
    }
  }

  private void askPeers(long deadlineNanos, Runnable onPassed) {
    if (isDone) {
      return;
    }
    if (unansweredNodeIds.isEmpty() || (hasAnswer && context.nanoTime() > deadlineNanos)) {
      onPassed.run();
      return;
    }
    for (long nodeId : unansweredNodeIds.toLongArray()) {
      String address = context.map().getAddress(nodeId);
      if (address == null) {
        unansweredNodeIds.remove(nodeId);
        continue;
      }
      context
          .rpc()
          .call(
              address,
              new WitnessRequest(context.nodeId()),
              SECONDS.toNanos(2),
              4,
              reply -> {
                if (reply instanceof WitnessReport report) {
                  hasAnswer = true;
                  unansweredNodeIds.remove(nodeId);
                  checkReport(report);
                }
              });
    }
    context.scheduler().schedule(RETRY_DELAY_NANOS, () -> askPeers(deadlineNanos, onPassed));
  }
}
