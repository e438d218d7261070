package dev.coppice.server.write.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller.Outcome;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatch;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatchReply;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.CellWriteMessage.CellWriteResult;
import dev.coppice.server.message.CellWriteMessage.MergeableCall;
import dev.coppice.server.runtime.ClockTick;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Forwards the calls that other nodes have for a hot cell, as one message per tick. Its one probe
 * is sent after all probes that it answers, so it shows what they would.
 */
public final class WriteRelay {
  /** All relays forward at the same instants, so that their writes share an entry and a sync. */
  static final long PERIOD_MILLIS = 12;

  /** A sender then tries another relay, which may have a working link to the leader. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The calls for one cell since the last tick. The senders' windows bound their number. */
  private static final class Batch {
    final List<Request> probeRequests = new ArrayList<>();
    final List<Request> writeRequests = new ArrayList<>();
    final List<CellWrite> writes = new ArrayList<>();
  }

  private final NodeContext context;
  private final ClockTick tick;
  private final Long2ObjectMap<Batch> batchesByLabel = new Long2ObjectOpenHashMap<>();

  public WriteRelay(NodeContext context) {
    this.context = context;
    tick = new ClockTick(context.scheduler(), PERIOD_MILLIS);
  }

  /** Answers {@code request} with the reply of the cell's leader to {@code call}. */
  public void addCall(MergeableCall call, Request request) {
    Batch batch = batchesByLabel.get(call.label());
    if (batch == null) {
      batch = new Batch();
      batchesByLabel.put(call.label(), batch);
      tick.add(() -> forwardBatch(call.label()));
    }
    CellWrite write = call.write();
    if (write == null) {
      batch.probeRequests.add(request);
    } else {
      batch.writeRequests.add(request);
      batch.writes.add(write);
    }
  }

  private void forwardBatch(long label) {
    Batch batch = batchesByLabel.remove(label);
    var message = new CellWriteBatch(label, batch.writes, !batch.probeRequests.isEmpty());
    context
        .caller()
        .callLeader(
            label,
            () -> message,
            context.nanoTime() + TIMEOUT_NANOS,
            outcome -> answerCalls(batch, outcome));
  }

  private void answerCalls(Batch batch, Outcome outcome) {
    IntFunction<Message> getReply =
        index ->
            outcome.reply() instanceof CellWriteBatchReply(List<CellWriteResult> results)
                ? results.get(index).getReply()
                : outcome.reply();
    batch.probeRequests.forEach(request -> request.reply(getReply.apply(batch.writes.size())));
    for (int index = 0; index < batch.writes.size(); index++) {
      Request request = batch.writeRequests.get(index);
      Message reply = getReply.apply(index);
      String leaderAddress = outcome.address();
      if (reply instanceof CellWriteReply applied
          && applied.unownedLeafIds().length > 0
          && leaderAddress != null) {
        // The sender asks this node, not the leader, where those leaves went.
        context.synchronizer().sync(leaderAddress, () -> request.reply(reply));
      } else {
        request.reply(reply);
      }
    }
  }
}
