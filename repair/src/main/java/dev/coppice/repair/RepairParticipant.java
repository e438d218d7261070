package dev.coppice.repair;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.repair.eviction.HistoryTracker;
import dev.coppice.repair.eviction.RepairFence;
import dev.coppice.repair.eviction.SwitchResolver;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.directory.Directory;
import dev.coppice.server.directory.DirectoryRepair;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.RecoveryCall.CommitHistory;
import dev.coppice.server.message.RecoveryCall.FindRows;
import dev.coppice.server.message.RecoveryCall.InspectCell;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryCall.InspectSurvivor;
import dev.coppice.server.message.RecoveryCall.ListSurvivors;
import dev.coppice.server.message.RecoveryCall.OpenRows;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RecoveryCall.ReadRows;
import dev.coppice.server.message.RecoveryCall.ReadTombstones;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.RecoveryCall.ReplaceGroup;
import dev.coppice.server.message.RecoveryCall.ResolveHistory;
import dev.coppice.server.message.RecoveryCall.SkipDemotedVoterCheck;
import dev.coppice.server.message.RecoveryCall.SwitchHistory;
import dev.coppice.server.message.RecoveryCall.TrustDisks;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RecoveryResult.Applied;
import dev.coppice.server.message.RecoveryResult.CellInspection;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RecoveryResult.ReplicaState;
import dev.coppice.server.message.RecoveryResult.SurvivorList;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.HaltedReplica;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries out the calls of a coordinator on one node. */
final class RepairParticipant {
  /** A refill is refused while this many flushes' worth of rows wait for a segment. */
  private static final int MAX_BUFFERED_FLUSH_COUNT = 32;

  private static final byte[] EMPTY_WRITE =
      new CellCommand.Write(List.of(), new PointChanges(List.of(), List.of())).encode();

  private final NodeContext context;
  private final NodeStore store;
  private final NodeRecord self;
  private final ReplicaSet replicas;
  private final GroupReplacer replacer;
  private final RowServer rowServer;
  private final SurvivorReader survivors;
  private final HistoryTracker historyTracker;
  private final SwitchResolver switchResolver;

  RepairParticipant(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      HistoryTracker historyTracker,
      SwitchResolver switchResolver) {
    this.switchResolver = switchResolver;
    this.context = context;
    this.store = store;
    this.self = self;
    this.replicas = replicas;
    this.historyTracker = historyTracker;
    replacer = new GroupReplacer(replicas);
    rowServer = new RowServer(context);
    survivors = new SurvivorReader(context, replicas);
  }

  void handleRequest(RecoveryRequest message, Request request) {
    long groupId = message.groupId();
    switch (message.call()) {
      // An earlier coordinator would skip steps and risks. The error ends its run before any
      // change.
      case InspectNode inspect
          when inspect.coordinatorLevel() < FeatureLevel.VERSIONED_CATALOG
              && inspect.groupIds().length > 0 ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT,
              "the coordinating node runs an earlier release; upgrade every present node, and use"
                  + " the new release's coppice recover");
      case InspectNode inspect -> request.reply(new RecoveryReply(inspectNode(inspect)));
      case PrepareHistory prepare ->
          replyToHistoryCall(historyTracker.prepareHistory(prepare.history()), request);
      case CommitHistory commit ->
          replyToHistoryCall(switchResolver.commitHistory(commit.historyId()), request);
      case ResolveHistory resolve when switchResolver.isDecided(resolve.historyId()) ->
          store.whenAllDurable(
              () -> {
                switchResolver.applyDecision(resolve.historyId());
                request.reply(new RecoveryReply(new Applied(context.nodeId())));
              });
      case ResolveHistory _ ->
          request.replyError(ErrorCode.UNAVAILABLE, "the recovery is still running");
      case SwitchHistory change ->
          replyToHistoryCall(historyTracker.switchHistory(change.historyId()), request);
      case TrustDisks trust -> {
        replicas.trustDisks(trust.groupIds());
        replyWhenDurable(request);
      }
      case SkipDemotedVoterCheck skip -> {
        streamReplicas(skip.groupIds()).forEach(Replica::skipDemotedVoterCheck);
        replyWhenDurable(request);
      }
      case UpdateNode update -> {
        updateNode(update);
        replyWhenDurable(request);
      }
      case ReplaceGroup replace -> {
        applyHaltedLogs(new long[] {replace.placement().groupId()});
        survivors.retainShard(replace.placement().groupId());
        replacer.replaceReplica(replace.placement(), replace.firstCommand());
        replyWhenDurable(request);
      }
      case InspectCell inspect ->
          runAsLeader(groupId, request, replica -> inspectCell(replica, inspect, request));
      case ListSurvivors _ ->
          request.reply(new RecoveryReply(new SurvivorList(survivors.listSurvivors())));
      case InspectSurvivor inspect ->
          readSurvivor(
              groupId,
              inspect.memberId(),
              request,
              survivor ->
                  request.reply(
                      RowServer.createReply(
                          () ->
                              Ids.isCell(groupId)
                                  ? survivors.inspectCell(survivor)
                                  : survivors.inspectShard(survivor, inspect.isCommittedOnly()))));
      case OpenRows open when open.isHalted() ->
          readSurvivor(
              groupId,
              open.memberId(),
              request,
              survivor -> rowServer.open(survivor.machine(), open, request));
      case OpenRows open ->
          readGroup(
              groupId, request, replica -> rowServer.open(replica.getMachine(), open, request));
      case FindRows find when find.memberId() != 0 ->
          readSurvivor(
              groupId,
              find.memberId(),
              request,
              survivor ->
                  rowServer.findRows(
                      survivor.machine(),
                      find.ids(),
                      /* isHalted= */ true,
                      () -> survivors.isOpen(survivor),
                      request));
      case FindRows find ->
          readGroup(
              groupId,
              request,
              replica -> {
                StateMachine machine = replica.getMachine();
                rowServer.findRows(
                    machine,
                    find.ids(),
                    /* isHalted= */ false,
                    () -> !replica.isClosed() && replica.getMachine().equals(machine),
                    request);
              });
      case ReadTombstones read when read.memberId() != 0 ->
          readSurvivor(
              groupId,
              read.memberId(),
              request,
              survivor -> sendTombstones(survivor.machine(), request));
      case ReadTombstones _ ->
          readGroup(groupId, request, replica -> sendTombstones(replica.getMachine(), request));
      case ReadRows read -> rowServer.readPage(read.cursorId(), request);
      case Refill refill ->
          runAsLeader(groupId, request, replica -> proposeRefill(replica, refill, request));
    }
  }

  /**
   * Removes the halted replicas of groups that have been replaced: those of lost groups, which were
   * kept for their rows, those of merged cells, and those that a node got while it was joining.
   */
  void tick() {
    rowServer.expireCursors();
    if (context.map().getRecovery().isRunning()) {
      return;
    }
    replicas.getRetained().removeAll();
    for (Replica replica : replicas.getUnsettled()) {
      Placement placement = context.map().getPlacement(replica.getGroupId());
      if (replica.isHalted()
          && placement != null
          && placement.version() - GroupReplacer.getConfigurationVersion(replica)
              > GroupReplacer.PLACEMENT_VERSION_GAP / 2) {
        replacer.removeReplica(replica);
      }
    }
  }

  private void readSurvivor(
      long groupId, long memberId, Request request, Consumer<HaltedReplica> action) {
    HaltedReplica survivor = survivors.findSurvivor(groupId, memberId);
    if (survivor != null) {
      action.accept(survivor);

    } else {
      request.replyError(ErrorCode.NOT_FOUND, "the halted replica is gone");
    }
  }

  private static void sendTombstones(StateMachine cell, Request request) {
    request.reply(new RecoveryReply(((Cell) cell).getTombstones()));
  }

  private void replyToHistoryCall(boolean isApplied, Request request) {
    if (isApplied) {
      replyWhenDurable(request);
    } else {
      request.replyError(
          ErrorCode.INVALID_ARGUMENT,
          "another recovery has started, or the node's disk was replaced");
    }
  }

  /** Any replica can serve the read, so that one with a damaged row does not stop the repair. */
  private void readGroup(long groupId, Request request, Consumer<Replica> action) {
    Replica replica = replicas.getServing(groupId);
    if (replica != null) {
      replica.read(request, () -> action.accept(replica));
    } else {
      replicas.handleLeaderRequest(groupId, request);
    }
  }

  private void applyHaltedLogs(long[] groupIds) {
    streamReplicas(groupIds).filter(Replica::isHalted).forEach(SurvivorReader::applyCommittedLog);
  }

  private Stream<Replica> streamReplicas(long[] groupIds) {
    return Arrays.stream(groupIds).mapToObj(replicas::find).filter(Objects::nonNull);
  }

  private NodeInspection inspectNode(InspectNode inspect) {
    applyHaltedLogs(inspect.groupIds());
    Replica directoryReplica = replicas.find(Ids.DIRECTORY);
    if (directoryReplica != null) {
      context
          .map()
          .learnFacts(DirectoryRepair.listFacts((Directory) directoryReplica.getMachine()));
    }
    List<ReplicaState> states =
        streamReplicas(inspect.groupIds())
            .map(
                replica ->
                    new ReplicaState(
                        replica.getGroupId(),
                        GroupReplacer.getAppliedIndex(replica),
                        replica.isHalted(),
                        replica.getAwaitedNodeIds().length > 0,
                        GroupReplacer.getLatestPlacement(replica),
                        replica.isRecovering() || replica.isHalted()
                            ? null
                            : GroupReplacer.getCommittedPlacement(replica),
                        replica.awaitsDemotedVoters(),
                        replica.getTerm(),
                        GroupReplacer.getLastIndex(replica),
                        listUnappliedRecords(replica)))
            .toList();
    return new NodeInspection(
        self,
        context.map().createDelta(inspect.mapVersion()),
        states,
        replicas.getMembershipLease().isHeld(),
        store.getPendingHistories());
  }

  private static List<CollectionRecord> listUnappliedRecords(Replica replica) {
    return replica.getGroupId() == Ids.DIRECTORY
        ? DirectoryRepair.listRecords(GroupReplacer.getHaltedState(replica).getUnappliedCommands())
        : List.of();
  }

  private void updateNode(UpdateNode update) {
    Arrays.stream(update.haltedGroupIds()).forEach(replacer::haltReplica);
    context.map().learnFacts(update.facts());
    survivors.retainHandoffs(update.haltedGroupIds());
    for (Fact fact : update.facts()) {
      if (fact instanceof Placement placement) {
        replicas.bootstrapGroup(placement);
      }
    }
  }

  /** Replicas append to the WAL in their deferred flush, which this deferred task follows. */
  private void replyWhenDurable(Request request) {
    Message reply = new RecoveryReply(new Applied(context.nodeId()));
    context.scheduler().defer(() -> store.whenAllDurable(() -> request.reply(reply)));
  }

  private void runAsLeader(long groupId, Request request, Consumer<Replica> action) {
    Replica replica = replicas.getServing(groupId);
    if (replica != null && replica.getLeaderRole() != null) {
      action.accept(replica);
    } else {
      // Redirects the caller, and starts an election if one is due.
      replicas.handleLeaderRequest(groupId, request);
    }
  }

  /** The empty write decides every proposal that preceded the fence. */
  private void inspectCell(Replica replica, InspectCell inspect, Request request) {
    replica.propose(
        EMPTY_WRITE,
        reply -> {
          if (reply instanceof ErrorReply) {
            request.reply(replicas.createRedirect(replica.getGroupId()));
            return;
          }
          var cell = (Cell) replica.getMachine();
          Cell.IncomingHandoff incoming = cell.getIncoming();
          // The fence keeps an earlier run from activating the rows that it has staged.
          boolean isAbandoned =
              incoming != null && incoming.attempt().donorLabel() == RepairFence.DONOR_LABEL;
          request.reply(
              new RecoveryReply(
                  new CellInspection(
                      cell.hasUnfinishedWork() && !isAbandoned,
                      cell.getRegions().leafIds(),
                      context.map().createDelta(inspect.mapVersion()))));
        });
  }

  private void proposeRefill(Replica replica, Refill refill, Request request) {
    if (!context.map().getRecovery().isRebuilding(replica.getGroupId())) {
      request.replyError(ErrorCode.INVALID_ARGUMENT, "the rebuild of the ID shard has ended");
    } else if (((IdShard) replica.getMachine()).getRows().getBufferedWeight()
        > (long) MAX_BUFFERED_FLUSH_COUNT * context.tuning().store().flushRowCount()) {
      request.replyError(ErrorCode.OVERLOADED, "the ID shard has too many rows to flush");
    } else {
      replica.propose(
          ShardRepair.encodeCommand(
              refill,
              context
                  .map()
                  .getCollections()
                  .findChangedRecord(Ids.getCollectionId(replica.getGroupId()))),
          request::reply);
    }
  }
}
