package dev.coppice.server.cell;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.CatalogMessage.RecordUpdate;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.HandoffMessage.QuerySampleUpdate;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** The leader role of a cell. It takes the writes, and delegates changes of the cell's leaves. */
public final class CellLeader implements LeaderRole {
  /** The part of the role that splits, merges and rebuilds the cell. */
  public interface Operations extends LeaderRole {
    boolean isBusy();

    /** Returns the size at which the last split found no predicate, or 0. */
    long getUnsplittablePointCount();
  }

  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  private final Replica replica;
  private final Cell cell;
  private final Operations operations;
  private final WatermarkFilter watermarkFilter;

  public CellLeader(NodeContext context, Replica replica, Operations operations) {
    this.replica = replica;
    this.cell = (Cell) replica.getMachine();
    this.operations = operations;
    watermarkFilter = new WatermarkFilter(context, cell.getCollection(), cell.getWatermarks());
  }

  public Operations getOperations() {
    return operations;
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case CellWrite write -> proposeWrite(write, request);
      case HandoffActivate activate -> {
        watermarkFilter.addWatermarks(activate.transfer().watermarks());
        operations.handleRequest(request);
      }
      case RecordUpdate update when cell.hasRecord(update.record().version()) ->
          request.reply(cell.createRecordReply());
      case RecordUpdate update ->
          replica.propose(new CellCommand.StoreRecord(update.record()).encode(), request::reply);
      case QuerySampleUpdate update -> {
        cell.getLoad().completeSample(update.queries());
        request.reply(new OkReply());
      }
      default -> operations.handleRequest(request);
    }
  }

  @Override
  public Message createProbeReply(QuorumProbe probe) {
    return probe.requestsCellWriteReply()
        ? createWriteReply(new long[0], new long[0])
        : new OkReply();
  }

  @Override
  public void tick() {
    operations.tick();
  }

  @Override
  public void close() {
    operations.close();
  }

  private void proposeWrite(CellWrite write, Request request) {
    if (replica.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "cell %d has too many writes in progress".formatted(cell.getLabel()));
      return;
    }
    watermarkFilter.addWatermarks(write.watermarks());
    LongSet fencedIds = watermarkFilter.findFencedIds(write);
    // A frozen handoff rejects each retry, which must not reach the logs.
    var rejectedLeafIds = new LongLinkedOpenHashSet();
    var changes =
        new PointChanges(
            selectWritable(write.changes().insertions(), Insertion::leafId, rejectedLeafIds),
            selectWritable(write.changes().removals(), Removal::leafId, rejectedLeafIds));
    changes.insertions().removeIf(insertion -> fencedIds.contains(insertion.id()));
    changes.removals().removeIf(removal -> fencedIds.contains(removal.id()));
    if (changes.getCount() == 0 && write.changes().getCount() > 0) {
      request.reply(createWriteReply(rejectedLeafIds.toLongArray(), fencedIds.toLongArray()));
      return;
    }
    replica.propose(
        new Write(write.watermarks(), changes).encode(),
        reply -> {
          if (reply instanceof CellWriteReply applied) {
            rejectedLeafIds.addAll(LongList.of(applied.unownedLeafIds()));
            request.reply(createWriteReply(rejectedLeafIds.toLongArray(), fencedIds.toLongArray()));
          } else {
            request.reply(reply);
          }
        });
  }

  private CellWriteReply createWriteReply(long[] unownedLeafIds, long[] fencedIds) {
    return cell.createWriteReply(
        unownedLeafIds, fencedIds, replica.isRestricted(WriteRestriction.UPSERTS));
  }

  private <T> List<T> selectWritable(
      List<T> changes, ToLongFunction<T> getLeafId, LongSet rejectedLeafIds) {
    var writable = new ArrayList<T>(changes.size());
    for (T change : changes) {
      long leafId = getLeafId.applyAsLong(change);
      if (cell.isWritable(leafId)) {
        writable.add(change);
      } else {
        rejectedLeafIds.add(leafId);
      }
    }
    return writable;
  }
}
