package dev.coppice.protocol.rpc;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import java.util.function.Consumer;

/**
 * Counts the attempts of a request whose effect is unknown. A caller retries after a short silence,
 * but the reply of a node that was only stalled still tells what the earlier attempt did.
 */
public final class UnansweredAttempts {
  private Consumer<Message> onLateReply;
  private int attemptCount;

  /** {@code onLateReply} must account for the effect that a reply reports. */
  public UnansweredAttempts(Consumer<Message> onLateReply) {
    this.onLateReply = onLateReply;
  }

  public boolean isEmpty() {
    return attemptCount == 0;
  }

  /** Releases the listener, and thereby the request, which a silent node would otherwise retain. */
  public void close() {
    onLateReply = _ -> {};
  }

  void addAttempt() {
    attemptCount++;
  }

  void handleLateReply(Message reply) {
    if (!(reply instanceof NoReply
        || (reply instanceof ErrorReply error && error.code() == ErrorCode.OUTCOME_UNKNOWN))) {
      attemptCount--;
      onLateReply.accept(reply);
    }
  }
}
