package dev.coppice.server.recovery;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.CellWriteReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Applies single changes to the live cells that own them, as the leader of an ID shard would. */
final class CellUpdater {
  private CellUpdater() {}

  /** The cell ignores the row if a removal has superseded it. */
  static CompletableFuture<Void> insertRow(RecoveryCaller caller, Row row) {
    return applyChanges(
        caller,
        row.vector(),
        leafId ->
            new PointChanges(
                List.of(new Insertion(row.id(), row.version(), leafId, row.vector())), List.of()));
  }

  /** Removes {@code row}, and refers the queries in progress to {@code newRow}. */
  static CompletableFuture<Void> removeRow(RecoveryCaller caller, Row row, Row newRow) {
    var departure = new Departure(row.id(), newRow.version(), row.vector(), newRow.vector(), 0);
    return applyChanges(
        caller,
        row.vector(),
        leafId ->
            new PointChanges(
                List.of(), List.of(new Removal(row.id(), row.version(), leafId, departure))));
  }

  private static CompletableFuture<Void> applyChanges(
      RecoveryCaller caller, float[] vector, LongFunction<PointChanges> createChanges) {
    TreeNode leaf = caller.context.map().getTree().findLeaf(vector);
    var write =
        new CellWrite(
            leaf.owner(), List.of(), createChanges.apply(leaf.id()), caller.recoveryVersion);
    return caller
        .callLeader(leaf.owner(), () -> write, caller.createDeadline())
        .thenAccept(
            outcome -> {
              if (!(outcome.reply() instanceof CellWriteReply reply)
                  || reply.unownedLeafIds().length > 0) {
                throw RecoveryCaller.createFailure(Ids.formatGroup(leaf.owner()), outcome.reply());
              }
            });
  }
}
