package dev.coppice.server.health;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;

/**
 * A write request whose outcome and latency are counted. A redirect, a stale token, a deferral or a
 * skipped row is not an outcome.
 */
public record MeasuredWrite(NodeContext context, Request request, long startNanos)
    implements Request {
  @Override
  public Message getMessage() {
    return request.getMessage();
  }

  @Override
  public Role getRole() {
    return request.getRole();
  }

  @Override
  public boolean isLocal() {
    return request.isLocal();
  }

  @Override
  public void reply(Message reply) {
    Counters counters = context.counters();
    if (reply instanceof WriteReply outcome && outcome.isStale()) {
      counters.increment(Counter.WRITES_STALE);
    } else if (reply instanceof WriteReply outcome && !outcome.isDeferred()) {
      counters.getWriteLatency().recordDuration(context.nanoTime() - startNanos);
      if (outcome.refusedIds().length + outcome.unknownIds().length > countSkippedIds()) {
        counters.increment(Counter.WRITES_FAILED);
      }
    } else if (reply instanceof ErrorReply error) {
      counters.increment(
          error.code() == ErrorCode.OVERLOADED ? Counter.WRITES_SHED : Counter.WRITES_FAILED);
    }
    request.reply(reply);
  }

  private int countSkippedIds() {
    return ((WriteRequest) getMessage()).requirePrecondition().skippedIds().length;
  }
}
