package dev.coppice.server.replica;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.restart.VoterMonitor;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** What a replica runs only while it leads: its role, and at most one membership change. */
final class Leadership {
  private final ReplicaSet owner;
  private final Replica replica;
  private final ProposalQueue proposals;
  private final ReadBarrier readBarrier;
  private final VoterMonitor voterMonitor;

  /** Redirected when the role ends, because this node may not reach the next leader. */
  private final SequencedSet<Request> pendingProbes = new LinkedHashSet<>();

  private @Nullable LeaderRole role;
  private long roleTerm;
  private @Nullable Reconfigurer reconfigurer;

  Leadership(ReplicaSet owner, Replica replica, ProposalQueue proposals, ReadBarrier readBarrier) {
    this.owner = owner;
    this.replica = replica;
    this.proposals = proposals;
    this.readBarrier = readBarrier;
    voterMonitor = new VoterMonitor(owner, replica);
  }

  void tick() {
    voterMonitor.demoteAbsentVoter();
    // In an idle group, no message follows the end of a voter's disk stall.
    voterMonitor.promoteReturnedVoter();
    Reconfigure replacement = voterMonitor.planReplacement();
    if (replacement != null
        && (reconfigurer == null || !reconfigurer.hasTargetVoters(replacement.voterNodeIds()))) {
      startReconfiguration(replacement);
    }
  }

  @Nullable LeaderRole getRole() {
    return role;
  }

  boolean isReconfiguring() {
    return reconfigurer != null;
  }

  boolean isRestricted(WriteRestriction restriction) {
    return voterMonitor.isRestricted(restriction);
  }

  boolean isPacedCopy(long nodeId) {
    return reconfigurer != null && reconfigurer.isPacedCopy(nodeId);
  }

  /** Passes a request to the role, or redirects it and makes sure that a leader exists. */
  void handleRequest(Request request) {
    Message message = request.getMessage();
    if (role == null || !canAccept(message)) {
      replica.probeLeader();
      request.reply(owner.createRedirect(replica.getGroupId()));
    } else if (message instanceof QuorumProbe probe) {
      LeaderRole probedRole = role;
      pendingProbes.add(request);
      readBarrier.awaitReadIndex(
          isReady -> {
            if (pendingProbes.remove(request)) {
              request.reply(
                  isReady
                      ? probedRole.createProbeReply(probe)
                      : owner.createRedirect(replica.getGroupId()));
            }
          });
    } else if (message instanceof OperationOrder(Reconfigure target)) {
      startReconfiguration(target);
    } else {
      voterMonitor.recordRequest(message);
      role.handleRequest(request);
    }
  }

  /**
   * Ends the role of an earlier term, and starts one if the Raft node has become a ready leader.
   */
  void updateRole() {
    closeIfOutdated();
    if (role == null && replica.getRaft().isReadyLeader()) {
      roleTerm = replica.getTerm();
      role = owner.factory.createLeaderRole(replica);
      role.tick();
      owner.context.counters().increment(Counter.ELECTIONS_WON);
      owner.onStructureChanged();
    }
    voterMonitor.continueDemotion();
    voterMonitor.promoteReturnedVoter();
  }

  void closeIfOutdated() {
    if (!replica.getRaft().isLeader() || (role != null && replica.getTerm() != roleTerm)) {
      close();
    }
  }

  void close() {
    LeaderRole closedRole = role;
    role = null;
    cancelReconfiguration();
    if (closedRole != null) {
      closedRole.close();
      proposals.failAll();
      while (!pendingProbes.isEmpty()) {
        pendingProbes.removeFirst().reply(owner.createRedirect(replica.getGroupId()));
      }
    }
  }

  /** A leader answers probes during a transfer, and takes no new write while it cannot commit. */
  private boolean canAccept(Message message) {
    return message instanceof QuorumProbe
        ? canCommit()
        : replica.getRaft().isReadyLeader() && (!(message instanceof WriteRequest) || canCommit());
  }

  /** Voters confirm a read without their disks, and an idle group has no proposal that stalls. */
  private boolean canCommit() {
    return !proposals.isCommitStalled() && !isRestricted(WriteRestriction.ALL_WRITES);
  }

  private void startReconfiguration(Reconfigure target) {
    cancelReconfiguration();
    reconfigurer =
        new Reconfigurer(
            owner,
            replica,
            target,
            () -> {
              reconfigurer = null;
              owner.onStructureChanged();
            });
    reconfigurer.start();
  }

  private void cancelReconfiguration() {
    if (reconfigurer != null) {
      reconfigurer.cancel();
      reconfigurer = null;
    }
  }
}
