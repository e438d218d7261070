package dev.coppice.server.write.relay;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatch;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatchReply;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.CellWriteMessage.CellWriteResult;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.runtime.ClockTick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Handles the batches of all relays together on a tick, so that they share a log entry, a sync and
 * a round of probes. Each call of a batch becomes a request of its own, which passes the same
 * fences and limits as a direct one, and whose refusal does not affect the others.
 */
public final class BatchDispatcher {
  private final ClockTick tick;
  private final Consumer<Request> handler;

  public BatchDispatcher(Scheduler scheduler, Consumer<Request> handler) {
    this.handler = handler;
    // Batches from synchronized clocks arrive before the tick that lies between two of the relays'.
    tick = new ClockTick(scheduler, WriteRelay.PERIOD_MILLIS / 2);
  }

  /** Answers {@code request} once the handler has answered all calls of {@code batch}. */
  public void addBatch(CellWriteBatch batch, Request request) {
    var calls = new ArrayList<Message>(batch.writes());
    if (batch.hasProbe()) {
      calls.add(new QuorumProbe(batch.groupId(), /* requestsCellWriteReply= */ true));
    }
    tick.add(
        () -> {
          var results = new Results(request, calls.size());
          for (int index = 0; index < calls.size() && !results.isAnswered; index++) {
            handler.accept(new Part(results, index, calls.get(index)));
          }
        });
  }

  private static final class Results {
    final Request request;
    private final CellWriteResult[] results;
    private int pendingCount;
    boolean isAnswered;

    Results(Request request, int callCount) {
      this.request = request;
      results = new CellWriteResult[callCount];
      pendingCount = callCount;
    }

    void recordReply(int index, Message reply) {
      switch (reply) {
        case CellWriteReply applied -> recordResult(index, new CellWriteResult(applied, null));
        case ErrorReply error when error.code() != ErrorCode.OUTCOME_UNKNOWN ->
            recordResult(index, new CellWriteResult(null, error));
        // This node does not lead the cell, so the relay repeats the batch elsewhere.
        default -> sendReply(reply);
      }
    }

    private void recordResult(int index, CellWriteResult result) {
      results[index] = result;
      if (--pendingCount == 0) {
        sendReply(new CellWriteBatchReply(List.of(results)));
      }
    }

    private void sendReply(Message reply) {
      if (!isAnswered) {
        isAnswered = true;
        request.reply(reply);
      }
    }
  }

  private record Part(Results results, int index, Message call) implements Request {
    @Override
    public Message getMessage() {
      return call;
    }

    @Override
    public Role getRole() {
      return results.request.getRole();
    }

    @Override
    public boolean isLocal() {
      return results.request.isLocal();
    }

    @Override
    public void reply(Message reply) {
      results.recordReply(index, reply);
    }
  }
}
