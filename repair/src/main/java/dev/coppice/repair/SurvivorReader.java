package dev.coppice.repair;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.OutgoingHandoff;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryResult.CellSurvivor;
import dev.coppice.server.message.RecoveryResult.ShardSurvivor;
import dev.coppice.server.message.RecoveryResult.Survivor;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.HaltedReplica;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a node's <em>survivors</em>: its halted replicas of cells and ID shards, and its
 * retained copies.
 */
final class SurvivorReader {
  private final NodeContext context;
  private final ReplicaSet replicas;

  SurvivorReader(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /**
   * Applies the entries that are known to be committed, and those that fill a new ID shard, whose
   * rows were committed in the cells. The replica may close.
   */
  static void applyCommittedLog(Replica replica) {
    boolean isShard = Ids.isShard(replica.getGroupId());
    GroupReplacer.applyLog(replica, command -> isShard && ShardRepair.isRefill(command));
  }

  /** Copies the halted replica of an ID shard, before a new group takes its id. */
  void retainShard(long groupId) {
    Replica replica = replicas.find(groupId);
    if (Ids.isShard(groupId) && replica != null && replica.isHalted()) {
      replicas.getRetained().retainReplica(replica);
    }
  }

  /**
   * Copies the cells that have a handoff with one of {@code lostIds}. Once that is retired, a donor
   * drops the frozen points and a recipient the staged ones, which may be their only copy.
   */
  void retainHandoffs(long[] lostIds) {
    for (Replica replica : replicas.getAll()) {
      if (!replica.isHalted() && replica.getMachine() instanceof Cell cell) {
        OutgoingHandoff outgoing = cell.getOutgoing();
        Cell.IncomingHandoff incoming = cell.getIncoming();
        if (Arrays.stream(lostIds)
            .anyMatch(
                label ->
                    (outgoing != null && outgoing.recipient().groupId() == label)
                        || (incoming != null && incoming.attempt().donorLabel() == label))) {
          replicas.getRetained().retainReplica(replica);
        }
      }
    }
  }

  List<Survivor> listSurvivors() {
    return Stream.concat(
            replicas.getAll().stream().flatMap(SurvivorReader::streamIfSurvivor),
            replicas.getRetained().getAll().stream())
        .map(
            replica ->
                new Survivor(
                    replica.groupId(),
                    replica.memberId(),
                    replica.getLastTerm(),
                    replica.getLastIndex(),
                    replica.machine() instanceof IdShard shard && hasAllRows(shard, replica)))
        .toList();
  }

  @Nullable HaltedReplica findSurvivor(long groupId, long memberId) {
    return Stream.concat(
            Stream.ofNullable(replicas.find(groupId)).flatMap(SurvivorReader::streamIfSurvivor),
            replicas.getRetained().getAll().stream())
        .filter(replica -> replica.groupId() == groupId && replica.memberId() == memberId)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the stores of {@code survivor} have not been closed since it was found. */
  boolean isOpen(HaltedReplica survivor) {
    HaltedReplica current = findSurvivor(survivor.groupId(), survivor.memberId());
    return current != null && current.machine().equals(survivor.machine());
  }

  ShardSurvivor inspectShard(HaltedReplica replica, boolean isCommittedOnly) {
    var shard = (IdShard) replica.machine();
    return new ShardSurvivor(
        ShardRepair.createWatermark(shard),
        ShardRepair.findOpenWrites(
            context, shard, isCommittedOnly ? List.of() : replica.getUnappliedCommands()));
  }

  /**
   * The changes in unapplied entries were committed in an ID shard, whatever became of the entries.
   * The watermarks of unapplied writes are left out: a deposed leader may lack the rows they cover.
   */
  CellSurvivor inspectCell(HaltedReplica replica) {
    var cell = (Cell) replica.machine();
    var regions = new ArrayList<>(List.of(createRegion(cell.getRegions().getPaths(), cell)));
    OutgoingHandoff outgoing = cell.getOutgoing();
    if (outgoing != null && outgoing.isSealed()) {
      regions.add(cell.createTransfer());
    }
    boolean hasHandoff = cell.hasUnfinishedWork();
    Cell.IncomingHandoff incoming = cell.getIncoming();
    HandoffAttempt stagedAttempt =
        incoming == null || incoming.isActivated() ? null : incoming.attempt();
    PointChanges changes = PointChanges.createMutable();
    for (byte[] encodedCommand : replica.getUnappliedCommands()) {
      CellCommand command = CellCommand.CODEC.decode(encodedCommand);
      hasHandoff |= !(command instanceof CellCommand.Write);
      switch (command) {
        case CellCommand.Write write -> {
          write.changes().insertions().stream()
              .filter(insertion -> !isCompleted(cell.getCollection(), regions, insertion))
              .forEach(changes.insertions()::add);
          changes.removals().addAll(write.changes().removals());
        }
        case CellCommand.Stage stage -> stagedAttempt = stage.attempt();
        case CellCommand.StageChunk chunk -> {
          changes.insertions().addAll(chunk.changes().insertions());
          changes.removals().addAll(chunk.changes().removals());
        }
        case CellCommand.Activate activate -> {
          // A donor sends it once all chunks are committed.
          if (activate.attempt().equals(stagedAttempt)) {
            regions.add(activate.transfer());
          }
        }
        default -> {}
      }
    }
    return new CellSurvivor(regions, changes, hasHandoff);
  }

  /** Refills are applied, so an unapplied command follows the last one. */
  private static boolean hasAllRows(IdShard shard, HaltedReplica replica) {
    return ShardRepair.isFilled(
            shard, GroupReplacer.getMinReplacementVersion(replica.getLastTerm()))
        || !replica.getUnappliedCommands().isEmpty();
  }

  private static LeafTransfer createRegion(LeafPaths paths, Cell cell) {
    return new LeafTransfer(paths, cell.getWatermarks(), List.of());
  }

  private boolean isCompleted(
      CollectionSpec collection, List<LeafTransfer> regions, Insertion insertion) {
    int shardIndex = collection.findShardIndex(insertion.id());
    return regions.stream()
        .flatMap(region -> region.watermarks().stream())
        .anyMatch(mark -> mark.shardIndex() == shardIndex && mark.isCompleted(insertion.version()));
  }

  private static Stream<HaltedReplica> streamIfSurvivor(Replica replica) {
    if (!replica.isHalted() || replica.getGroupId() == Ids.DIRECTORY) {
      return Stream.empty();
    }
    applyCommittedLog(replica);
    return replica.isClosed() ? Stream.empty() : Stream.of(GroupReplacer.getHaltedState(replica));
  }
}
