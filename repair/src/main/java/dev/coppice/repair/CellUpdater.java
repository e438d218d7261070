package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Applies single changes to the live cells that own them, as the leader of an ID shard would. */
final class CellUpdater {
  private CellUpdater() {}

  /** The cell ignores the row if a removal has superseded it. */
  static CompletableFuture<Void> insertRow(
      RepairCaller caller, CollectionSpec collection, Row row) {
    return applyChanges(
        caller,
        collection,
        tree -> tree.findLeaf(collection.getRoutingVector(row.vector(), row.payload())),
        leafId -> new PointChanges(List.of(new Insertion(row, leafId)), List.of()));
  }

  /** Removes {@code row}, and refers the queries in progress to {@code newRow}. */
  static CompletableFuture<Void> removeRow(
      RepairCaller caller, CollectionSpec collection, Row row, Row newRow) {
    return applyRemoval(caller, collection, row, createDeparture(row, newRow));
  }

  private static Departure createDeparture(Row row, Row newRow) {
    return new Departure(
        row.id(), newRow.version(), row.vector(), newRow.vector(), 0, newRow.payload());
  }

  /**
   * Removes {@code row} from its leaf in the new tree of a rebuild, although no route leads there.
   * It moves to its old leaf, so it leaves a departure and no tombstone.
   */
  static CompletableFuture<Void> deleteFromNewLeaf(
      RepairCaller caller, CollectionSpec collection, Row row) {
    return applyChanges(
        caller,
        collection,
        tree -> tree.findNewLeaf(collection.getRoutingVector(row.vector(), row.payload())),
        leafId ->
            new PointChanges(
                List.of(),
                List.of(new Removal(row.id(), row.version(), leafId, createDeparture(row, row)))));
  }

  /** The cell keeps the row if it knows {@code intentVersion} as completed. */
  static CompletableFuture<Void> deleteRow(
      RepairCaller caller, CollectionSpec collection, Row row, long intentVersion) {
    return applyRemoval(caller, collection, row, null, intentVersion);
  }

  private static CompletableFuture<Void> applyRemoval(
      RepairCaller caller,
      CollectionSpec collection,
      Row row,
      @Nullable Departure departure,
      long... removalIntentVersions) {
    return applyChanges(
        caller,
        collection,
        tree -> tree.findLeaf(collection.getRoutingVector(row.vector(), row.payload())),
        leafId ->
            new PointChanges(
                List.of(), List.of(new Removal(row.id(), row.version(), leafId, departure))),
        removalIntentVersions);
  }

  /** A cell may refine or collapse its leaves at any time, so the route can be stale. */
  private static CompletableFuture<Void> applyChanges(
      RepairCaller caller,
      CollectionSpec collection,
      Function<RoutingTree, TreeNode> findLeaf,
      LongFunction<PointChanges> createChanges,
      long... removalIntentVersions) {
    long deadlineNanos = caller.createDeadline();
    return Futures.repeat(
        caller.scheduler,
        () -> {
          TreeNode leaf = findLeaf.apply(caller.context.map().getTree(collection.id()));
          var write =
              new CellWrite(
                  leaf.owner(),
                  List.of(),
                  createChanges.apply(leaf.id()),
                  caller.recoveryVersion,
                  removalIntentVersions);
          return caller
              .callLeader(leaf.owner(), () -> write, deadlineNanos)
              .thenCompose(outcome -> handleOutcome(caller, leaf.owner(), outcome));
        });
  }

  /** Yields whether to route the change again. */
  private static CompletableFuture<Boolean> handleOutcome(
      RepairCaller caller, long label, GroupCaller.Outcome outcome) {
    if (!(outcome.reply() instanceof CellWriteReply reply)) {
      throw RepairCaller.createFailure(Ids.formatGroup(label), outcome.reply());
    }
    if (reply.unownedLeafIds().length == 0) {
      return completedFuture(false);
    }
    caller.context.synchronizer().refresh(outcome.address());
    return Futures.delay(caller.scheduler, RepairCaller.RETRY_DELAY_NANOS).thenApply(_ -> true);
  }
}
