package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.message.MembershipMessage.IssueTicket;
import dev.coppice.server.message.MembershipMessage.RedeemTicket;
import dev.coppice.server.message.MembershipMessage.TicketReply;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.StopTicketFile;
import dev.coppice.server.storage.StopTicketFile.IntactIndex;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node that has stopped in an orderly way count as intact after a reboot, or on another
 * machine. The directory issues a ticket at the stop, and accepts it from one later run. See
 * docs/protocols/restart.md.
 */
public final class StopTicket {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopTicket.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Covers an election of the directory, whose leader may be the node that has crashed. */
  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(5);

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final StopTicketFile file;

  /** The ticket of an earlier stop, until the directory has answered for it. */
  private StopTicketFile.@Nullable Contents pendingTicket;

  private long holdEndNanos = Long.MAX_VALUE;
  private boolean isRequested;
  private boolean isRequestDone;
  private long issuedTicketId;

  public StopTicket(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
    file = replicas.store.getStopTicketFile();
    pendingTicket = file.findTicket();
  }

  /** Call it once the replicas of the disk are open, and before any other is created. */
  public void startRedemption() {
    if (pendingTicket != null) {
      holdEndNanos = context.nanoTime() + MAX_HOLD_NANOS;
      redeemTicket(pendingTicket, replicas.getAll());
    }
  }

  /**
   * Returns whether the group's replica must not exchange messages yet. A leader that heard of it
   * now would fence it, which would make the ticket useless.
   */
  public boolean holdsGroup(long groupId) {
    return pendingTicket != null && groupId != Ids.DIRECTORY && context.nanoTime() < holdEndNanos;
  }

  /** Asks for the ticket of this stop. Call it again until it returns true. */
  public boolean pollIssue() {
    if (!isRequested) {
      isRequested = true;
      isRequestDone =
          pendingTicket != null
              || replicas.isDiskStalled()
              || replicas.store.isDiskFull()
              || !isDirectoryRedundant();
      if (!isRequestDone) {
        callDirectory(
            new IssueTicket(context.nodeId()),
            reply -> {
              isRequestDone = true;
              issuedTicketId = reply instanceof TicketReply(long ticketId) ? ticketId : 0;
            });
      }
    }
    return isRequestDone;
  }

  /** Stores the ticket, if one was issued. Call it after the node's last turn. */
  public void storeTicket() {
    if (issuedTicketId != 0) {
      file.writeTicket(issuedTicketId);
    }
  }

  /**
   * Returns whether the directory would serve without this node and any other. If not, the proof is
   * worth more in the machine's memory.
   */
  private boolean isDirectoryRedundant() {
    Placement directory = context.map().getPlacement(Ids.DIRECTORY);
    if (directory == null) {
      return false;
    }
    long[] voterNodeIds = directory.getActiveVoterNodeIds();
    long liveCount =
        Arrays.stream(voterNodeIds)
            .filter(nodeId -> nodeId != context.nodeId() && !replicas.isNodeDown(nodeId))
            .count();
    return liveCount - 1 > voterNodeIds.length / 2;
  }

  private void redeemTicket(StopTicketFile.Contents ticket, List<Replica> openedReplicas) {
    long runId = context.caches().recentWrites().getRunId();
    callDirectory(
        new RedeemTicket(context.nodeId(), ticket.ticketId(), runId),
        reply -> {
          if (!(reply instanceof TicketReply(long acceptedId))) {
            context
                .scheduler()
                .schedule(RETRY_DELAY_NANOS, () -> redeemTicket(ticket, openedReplicas));
            return;
          }
          pendingTicket = null;
          if (acceptedId == ticket.ticketId()) {
            context.counters().increment(Counter.STOP_TICKETS_REDEEMED);
            ticket.indexes().forEach(index -> restoreIndex(index, openedReplicas));
          } else {
            LOGGER.info("The node has run since it stopped with this disk, so the disk may be old");
          }
          openedReplicas.stream().filter(Replica::isRecovering).forEach(Replica::probeLeader);
          context
              .workers()
              .submit(
                  Workers.Lane.COPY,
                  () -> {
                    file.deleteTicket();
                    return true;
                  },
                  _ -> {});
        });
  }

  private void restoreIndex(IntactIndex intact, List<Replica> openedReplicas) {
    Replica replica = replicas.find(intact.groupId());
    if (replica != null
        && openedReplicas.contains(replica)
        && replica.getRaft().getMemberId() == intact.memberId()
        && replica.getRaft().getIntactIndex() < intact.index()) {
      replica.updateRaft(raft -> raft.restoreIntactIndex(intact.index()));
    }
  }

  private void callDirectory(Message request, Consumer<Message> onReply) {
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> request,
            context.nanoTime() + CALL_TIMEOUT_NANOS,
            outcome -> onReply.accept(outcome.reply()));
  }
}
