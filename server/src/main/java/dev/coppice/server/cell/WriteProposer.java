package dev.coppice.server.cell;

import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.relay.RelayChooser;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Proposes the writes that a cell's leader has received in one turn as one log entry. */
final class WriteProposer {
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  /** An entry of this size is proposed at once, because more writes would save nothing. */
  private static final long FULL_ENTRY_BYTES = 64 << 10;

  private record QueuedWrite(CellWrite write, Request request) {}

  private record CheckedWrite(Request request, LongSet rejectedLeafIds, LongSet fencedIds) {}

  private final NodeContext context;
  private final Replica replica;
  private final Cell cell;
  private final WatermarkFilter watermarkFilter;
  private final RelayChooser relayChooser;
  private List<QueuedWrite> queuedWrites = new ArrayList<>();
  private long queuedBytes;

  WriteProposer(NodeContext context, Replica replica, Cell cell) {
    this.context = context;
    this.replica = replica;
    this.cell = cell;
    watermarkFilter = new WatermarkFilter(context, cell.getCollection(), cell.getWatermarks());
    relayChooser = new RelayChooser(context, cell.getLabel(), cell.getCollection().shardCount());
  }

  void addWrite(CellWrite write, Request request) {
    relayChooser.recordWrite();
    if (replica.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "cell %d has too many writes in progress".formatted(cell.getLabel()));
      return;
    }
    // An entry applies all of its watermarks first, so each must be known before any write's check.
    watermarkFilter.addWatermarks(write.watermarks());
    queuedWrites.add(new QueuedWrite(write, request));
    queuedBytes += write.changes().estimateBytes();
    if (queuedBytes >= FULL_ENTRY_BYTES) {
      proposeQueuedWrites();
    } else if (queuedWrites.size() == 1) {
      context.scheduler().defer(this::proposeQueuedWrites);
    }
  }

  /** See {@link WatermarkFilter#addWatermarks}. */
  void addWatermarks(List<Watermark> watermarks) {
    watermarkFilter.addWatermarks(watermarks);
  }

  CellWriteReply createProbeReply() {
    return createReply(new long[0], new long[0]);
  }

  void tick() {
    relayChooser.updateRelays();
  }

  void close() {
    pollQueuedWrites().forEach(queued -> queued.request().reply(new RedirectReply(0, null)));
  }

  private List<QueuedWrite> pollQueuedWrites() {
    List<QueuedWrite> writes = queuedWrites;
    queuedWrites = new ArrayList<>();
    queuedBytes = 0;
    return writes;
  }

  private void proposeQueuedWrites() {
    var entry = new Write(new ArrayList<>(), PointChanges.createMutable());
    var proposedWrites = new ArrayList<CheckedWrite>();
    for (QueuedWrite queued : pollQueuedWrites()) {
      CellWrite write = queued.write();
      var checked =
          new CheckedWrite(
              queued.request(), new LongLinkedOpenHashSet(0), watermarkFilter.findFencedIds(write));
      int earlierCount = entry.changes().getCount();
      PointChanges changes = write.changes();
      copyWritable(
          changes.insertions(),
          Insertion::id,
          Insertion::leafId,
          checked,
          entry.changes().insertions());
      copyWritable(
          changes.removals(), Removal::id, Removal::leafId, checked, entry.changes().removals());
      if (entry.changes().getCount() == earlierCount && changes.getCount() > 0) {
        // A frozen handoff rejects each retry, which must not reach the logs.
        sendReply(checked);
      } else {
        entry.watermarks().addAll(write.watermarks());
        proposedWrites.add(checked);
      }
    }
    if (!proposedWrites.isEmpty()) {
      cell.reportProposal(entry.changes());
      replica.propose(
          entry.encode(), reply -> proposedWrites.forEach(write -> answerWrite(write, reply)));
    }
  }

  private <T> void copyWritable(
      List<T> changes,
      ToLongFunction<T> getId,
      ToLongFunction<T> getLeafId,
      CheckedWrite write,
      List<T> output) {
    for (T change : changes) {
      long leafId = getLeafId.applyAsLong(change);
      if (!cell.isWritable(leafId)) {
        write.rejectedLeafIds().add(leafId);
      } else if (!write.fencedIds().contains(getId.applyAsLong(change))) {
        output.add(change);
      }
    }
  }

  private void answerWrite(CheckedWrite write, Message entryReply) {
    if (entryReply instanceof CellWriteReply applied) {
      write.rejectedLeafIds().addAll(LongList.of(applied.unownedLeafIds()));
      sendReply(write);
    } else {
      write.request().reply(entryReply);
    }
  }

  private void sendReply(CheckedWrite write) {
    write
        .request()
        .reply(createReply(write.rejectedLeafIds().toLongArray(), write.fencedIds().toLongArray()));
  }

  private CellWriteReply createReply(long[] unownedLeafIds, long[] fencedIds) {
    return new CellWriteReply(
        unownedLeafIds,
        fencedIds,
        cell.getReadOnlyLeafIds(),
        replica.isRestricted(WriteRestriction.UPSERTS),
        relayChooser.getRelayNodeIds(),
        replica.getRaft().getLastCommittedPosition());
  }
}
