package dev.coppice.server.cell;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.QuerySampleUpdate;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;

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

  public CellLeader(Replica replica, Operations operations) {
    this.replica = replica;
    this.cell = (Cell) replica.getMachine();
    this.operations = operations;
  }

  public Operations getOperations() {
    return operations;
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case CellWrite write -> proposeWrite(new Write(write.watermarks(), write.changes()), request);
      case QuerySampleUpdate update -> {
        cell.getLoad().completeSample(update.queries());
        request.reply(new OkReply());
      }
      default -> operations.handleRequest(request);
    }
  }

  @Override
  public void tick() {
    operations.tick();
  }

  @Override
  public void close() {
    operations.close();
  }

  private void proposeWrite(Write write, Request request) {
    if (replica.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "cell %d has too many writes in progress".formatted(cell.getLabel()));
    } else {
      replica.propose(write.encode(), request::reply);
    }
  }
}
