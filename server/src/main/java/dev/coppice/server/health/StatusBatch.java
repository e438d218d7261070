package dev.coppice.server.health;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.StatusReplies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The status requests that share one evaluation. */
final class StatusBatch {
  static final String TASK_NAME = "the evaluation of the status";

  private final List<Consumer<Message>> summaryCallbacks = new ArrayList<>();
  private final List<Consumer<Message>> fullCallbacks = new ArrayList<>();

  void addRequest(boolean isSummary, Consumer<Message> onReply) {
    (isSummary ? summaryCallbacks : fullCallbacks).add(onReply);
  }

  boolean isEmpty() {
    return summaryCallbacks.isEmpty() && fullCallbacks.isEmpty();
  }

  /** Answers all requests after their evaluation has failed. */
  void failRequests() {
    var error =
        new ErrorReply(ErrorCode.UNAVAILABLE, TASK_NAME + " has failed; see the node's log");
    summaryCallbacks.forEach(onReply -> onReply.accept(error));
    fullCallbacks.forEach(onReply -> onReply.accept(error));
  }

  /** Encodes the replies on a worker, and returns the task that sends them on the owner thread. */
  Runnable prepareReplies(StatusBuilder builder) {
    Message summary =
        summaryCallbacks.isEmpty() ? null : StatusReplies.encode(builder.buildStatus(true));
    Message full =
        fullCallbacks.isEmpty() ? null : StatusReplies.encode(builder.buildStatus(false));
    return () -> {
      if (summary != null) {
        summaryCallbacks.forEach(onReply -> onReply.accept(summary));
      }
      if (full != null) {
        fullCallbacks.forEach(onReply -> onReply.accept(full));
      }
    };
  }
}
