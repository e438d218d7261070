package dev.coppice.server.cell;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.CatalogMessage.RebuildConflict;
import dev.coppice.server.message.CatalogMessage.RecordUpdate;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;

/** The leader role of a cell. It takes the writes, and delegates changes of the cell's leaves. */
public final class CellLeader implements LeaderRole {
  /** The part of the role that splits, merges and rebuilds the cell. */
  public interface Operations extends LeaderRole {
    boolean isBusy();

    /** Returns the size at which the last split found no predicate, or 0. */
    long getUnsplittablePointCount();
  }

  private final Replica replica;
  private final Cell cell;
  private final Operations operations;
  private final WriteProposer proposer;

  public CellLeader(NodeContext context, Replica replica, Operations operations) {
    this.cell = (Cell) replica.getMachine();
    this.replica = replica;
    this.operations = operations;
    proposer = new WriteProposer(context, replica, cell);
  }

  /** Call it before proposing an entry with {@code watermarks} that is no write or activation. */
  public void addWatermarks(List<Watermark> watermarks) {
    proposer.addWatermarks(watermarks);
  }

  public Operations getOperations() {
    return operations;
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case CellWrite write -> proposer.addWrite(write, request);
      case HandoffActivate activate -> {
        proposer.addWatermarks(activate.transfer().watermarks());
        operations.handleRequest(request);
      }
      case RecordUpdate update when cell.hasRecord(update.record().version()) ->
          answerUpdate(update, request, cell.createRecordReply());
      case RecordUpdate update ->
          replica.propose(
              new CellCommand.StoreRecord(update.record()).encode(),
              reply -> answerUpdate(update, request, reply));
      default -> operations.handleRequest(request);
    }
  }

  /** A rebuild that precedes the record of an import in the log aborts that import. */
  private void answerUpdate(RecordUpdate update, Request request, Message reply) {
    boolean isRebuilding = cell.getRegions().getPaths().getSuccessorId() != 0;
    request.reply(update.checksFence() && isRebuilding ? new RebuildConflict() : reply);
  }

  @Override
  public Message createProbeReply(QuorumProbe probe) {
    return probe.requestsCellWriteReply() ? proposer.createProbeReply() : new OkReply();
  }

  @Override
  public void tick() {
    proposer.tick();
    operations.tick();
  }

  @Override
  public void close() {
    proposer.close();
    operations.close();
  }
}
