package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.repair.RowReader.DamagedSourceException;
import dev.coppice.repair.eviction.RepairFence;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.HandoffMessage.HandoffChunk;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStage;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.LeaderRequest;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.Watermark;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Fills new cells with the rows of the orphaned leaves, in an ordinary handoff whose donor is the
 * coordinator.
 *
 * <p>No write that touches an orphan can complete before the activation. A snapshot of an ID shard
 * therefore has every acknowledged row of those leaves, and each later change to them is an intent
 * that the shard applies after the activation. The rows of a lost ID shard come from a {@link
 * SurvivorMerge}.
 */
final class CellRebuild {
  private static final int MAX_SOURCE_COUNT = 64;

  /** A new cell. Its chunks are sent one at a time. */
  private static final class Recipient {
    CompletableFuture<?> lastCall = Futures.createCompleted();
    int chunkCount;
  }

  private final RepairCaller caller;
  private final Survey survey;
  private final CollectionSpec collection;
  private final Ownership ownership;
  private final OrphanAssignment assignment;
  private final RoutingTree tree;
  private final HandoffAttempt attempt;
  private final Map<Long, Recipient> recipientsByLabel = new TreeMap<>();
  private final List<Watermark> watermarks = new ArrayList<>();
  private final List<Row> openMoves = new ArrayList<>();
  private final Consumer<String> onStep;
  private long rowCount;

  CellRebuild(
      RepairCaller caller,
      Survey survey,
      CollectionSpec collection,
      Ownership ownership,
      OrphanAssignment assignment,
      Consumer<String> onStep) {
    this.onStep = onStep;
    this.collection = collection;
    this.ownership = ownership;
    this.caller = caller;
    this.survey = survey;
    this.assignment = assignment;
    tree = RoutingTree.create(collection.getRoutingDimension(), assignment.pathNodes());
    attempt = new HandoffAttempt(RepairFence.DONOR_LABEL, caller.recoveryVersion, 0);
    assignment
        .leafIdsByLabel()
        .keySet()
        .forEach(key -> recipientsByLabel.put(key, new Recipient()));
  }

  /** Yields the number of rows that were copied. The cells must exist. */
  CompletableFuture<Long> run() {
    Set<Long> labels = recipientsByLabel.keySet();
    return caller
        .forEach(
            labels, label -> sendRequest(new HandoffStage(label, attempt), HandoffStatus.ACCEPTED))
        .thenCompose(_ -> copyRows())
        .thenCompose(_ -> reclaimForwardedRows())
        // Such a point is not in the new cell, so it must be in the other one before queries run.
        .thenCompose(
            _ -> caller.forEach(openMoves, row -> CellUpdater.insertRow(caller, collection, row)))
        .thenCompose(_ -> caller.forEach(labels, this::activateCell))
        .thenApply(_ -> rowCount);
  }

  private CompletableFuture<Void> copyRows() {
    var lostIds = LongArrayList.wrap(survey.getGroupIds(Action.REBUILD));
    var availableIndexes = new IntArrayList();
    var lostIndexes = new IntArrayList();
    for (int index : collection.streamShardIndexes().toArray()) {
      (lostIds.contains(Ids.getShardGroupId(index)) ? lostIndexes : availableIndexes).add(index);
    }
    return Futures.forEach(caller.scheduler, availableIndexes, MAX_SOURCE_COUNT, this::copyShard)
        .thenCompose(
            _ ->
                lostIndexes.isEmpty()
                    ? Futures.createCompleted()
                    : RowReader.listSurvivors(caller, survey.getPresentNodes())
                        .thenCompose(
                            survivors -> mergeSurvivors(lostIndexes.toIntArray(), survivors)));
  }

  /**
   * A lost cell may have forwarded an orphan without the knowledge of any present node. The rows
   * that were then written to other cells belong to the orphan again, where later writes will find
   * them.
   */
  private CompletableFuture<Void> reclaimForwardedRows() {
    if (tree.listOldLeaves().stream().allMatch(leaf -> leaf.owner() == TreeNode.NO_OWNER)) {
      return Futures.createCompleted();
    }
    var lostIds = LongArrayList.wrap(survey.getGroupIds(Action.REBUILD));
    var rows = new ArrayList<Row>();
    return Futures.forEach(
            caller.scheduler,
            ownership.getLeafIdsByLabel(collection).entrySet().stream()
                .filter(entry -> entry.getValue().length > 0)
                .toList(),
            MAX_SOURCE_COUNT,
            entry ->
                RowReader.readRows(
                    caller,
                    RowSource.createAvailable(entry.getKey()),
                    collection.streamShardIndexes().toArray(),
                    assignment.pathNodes(),
                    page -> {
                      page.rows().forEach(row -> rows.add(row.toRow()));
                      return Futures.createCompleted();
                    }))
        .thenCompose(
            _ ->
                stageMergedRows(
                    rows.stream()
                        .filter(
                            row ->
                                lostIds.contains(
                                    Ids.getShardGroupId(collection.findShardIndex(row.id()))))
                        .toList()))
        .thenCompose(
            _ ->
                caller.forEach(
                    rows, row -> CellUpdater.deleteFromNewLeaf(caller, collection, row)));
  }

  private CompletableFuture<?> copyShard(int shardIndex) {
    return RowReader.readRows(
        caller,
        RowSource.createAvailable(Ids.getShardGroupId(shardIndex)),
        new int[] {shardIndex},
        assignment.pathNodes(),
        page -> {
          watermarks.addAll(page.watermarks());
          openMoves.addAll(page.openMoves());
          return stagePage(page.rows());
        });
  }

  /** Starts again without a damaged survivor, if another of its group is at least as current. */
  private CompletableFuture<Void> mergeSurvivors(
      int[] shardIndexes, List<RowSource.Halted> survivors) {
    long firstRowCount = rowCount;
    var merge =
        new SurvivorMerge(
            caller, collection, ownership, assignment, shardIndexes, this::stageMergedRows);
    return merge
        .run(survivors, survey)
        .thenAccept(watermarks::addAll)
        .thenRun(() -> merge.reportDoubts(onStep))
        .exceptionallyCompose(
            failure -> {
              RowSource.Halted damaged =
                  CoppiceException.unwrapFailure(failure) instanceof DamagedSourceException damage
                      ? damage.source.halted()
                      : null;
              List<RowSource.Halted> others =
                  survivors.stream().filter(each -> !each.equals(damaged)).toList();
              if (damaged == null || others.stream().noneMatch(each -> each.includesLog(damaged))) {
                return CompletableFuture.failedFuture(failure);
              }
              rowCount = firstRowCount;
              return mergeSurvivors(shardIndexes, others);
            });
  }

  private CompletableFuture<?> stageMergedRows(List<Row> rows) {
    // Rows from logs and intents come in pages by count, which their payloads can make too large.
    var pages = new ArrayList<List<Insertion>>();
    long payloadBytes = Long.MAX_VALUE;
    for (Row row : rows) {
      if (payloadBytes >= caller.context.tuning().chunkBytes()) {
        pages.add(new ArrayList<>());
        payloadBytes = 0;
      }
      pages.getLast().add(new Insertion(row, 0));
      payloadBytes += row.payload().length;
    }
    return Futures.forEach(caller.scheduler, pages, 1, this::stagePage);
  }

  private CompletableFuture<?> stagePage(List<Insertion> rows) {
    rowCount += rows.size();
    var rowsByLabel = new TreeMap<Long, List<Insertion>>();
    for (Insertion row : rows) {
      rowsByLabel
          .computeIfAbsent(
              tree.findLeaf(collection.getRoutingVector(row.vector(), row.payload())).owner(),
              _ -> new ArrayList<>())
          .add(row);
    }
    return caller.forEach(
        rowsByLabel.entrySet(), entry -> stageRows(entry.getKey(), entry.getValue()));
  }

  private CompletableFuture<?> stageRows(long label, List<Insertion> rows) {
    Recipient recipient = requireNonNull(recipientsByLabel.get(label));
    var chunk =
        new HandoffChunk(label, attempt, recipient.chunkCount++, new PointChanges(rows, List.of()));
    recipient.lastCall =
        recipient.lastCall.thenCompose(_ -> sendRequest(chunk, HandoffStatus.ACCEPTED));
    return recipient.lastCall;
  }

  private CompletableFuture<?> activateCell(long label) {
    List<TreeNode> pathNodes =
        tree.getPathNodes(requireNonNull(assignment.leafIdsByLabel().get(label)));
    return sendRequest(
        new HandoffActivate(
            label,
            attempt,
            requireNonNull(recipientsByLabel.get(label)).chunkCount,
            new LeafTransfer(
                pathNodes,
                watermarks,
                List.of(),
                List.of(),
                caller.context.map().getCollections().findChangedRecord(collection.id()),
                List.of()),
            DepartureHistory.createEmpty(),
            /* isReadOnly= */ false),
        HandoffStatus.ACTIVATED);
  }

  private CompletableFuture<?> sendRequest(LeaderRequest request, HandoffStatus expectedStatus) {
    return caller
        .callLeader(request.groupId(), () -> request, caller.createDeadline())
        .thenAccept(
            outcome -> {
              if (!outcome.reply().equals(new HandoffReply(expectedStatus))) {
                throw RepairCaller.createFailure(
                    Ids.formatGroup(request.groupId()), outcome.reply());
              }
            });
  }
}
