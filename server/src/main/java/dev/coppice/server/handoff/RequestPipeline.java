package dev.coppice.server.handoff;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one handoff attempt without waiting for each reply (go-back-N).
 *
 * <p>The recipient accepts them only in order, and retries can reorder them. A refusal is therefore
 * final only if all earlier requests had been accepted when the request was sent. Otherwise the
 * request is sent again.
 */
final class RequestPipeline {
  private static final class Pending {
    final Message request;
    boolean wasSentFirst;
    @Nullable Message reply;

    Pending(Message request) {
      this.request = request;
    }
  }

  private final BiConsumer<Message, Consumer<Message>> transport;
  private final Consumer<Message> onFinalReply;
  private final Deque<Pending> pendingRequests = new ArrayDeque<>();
  private @Nullable Runnable continuation;
  private int continuationLimit;
  private boolean isPaused;

  /**
   * @param transport sends a request, and passes one reply to its callback in a later turn
   * @param onFinalReply receives a final reply other than {@code ACCEPTED}; the pipeline then
   *     pauses until {@link #resendRequests}
   */
  RequestPipeline(
      BiConsumer<Message, Consumer<Message>> transport, Consumer<Message> onFinalReply) {
    this.transport = transport;
    this.onFinalReply = onFinalReply;
  }

  void send(Message request) {
    var pending = new Pending(request);
    pendingRequests.add(pending);
    transmitRequest(pending);
  }

  /** Runs {@code task}, possibly at once, when fewer than {@code limit} requests are pending. */
  void whenPendingBelow(int limit, Runnable task) {
    continuation = task;
    continuationLimit = limit;
    runContinuation();
  }

  /** Sends every request again that has been answered and not accepted. */
  void resendRequests() {
    isPaused = false;
    for (Pending pending : List.copyOf(pendingRequests)) {
      if (pending.reply != null && !isAccepted(pending)) {
        transmitRequest(pending);
      }
    }
  }

  private static boolean isAccepted(Pending pending) {
    return pending.reply != null && DonorDriver.hasStatus(pending.reply, HandoffStatus.ACCEPTED);
  }

  private void transmitRequest(Pending pending) {
    pending.reply = null;
    pending.wasSentFirst = pending.equals(pendingRequests.peek());
    transport.accept(
        pending.request,
        reply -> {
          pending.reply = reply;
          deliverReplies();
        });
  }

  private void deliverReplies() {
    while (!pendingRequests.isEmpty() && isAccepted(pendingRequests.element())) {
      pendingRequests.remove();
    }
    Pending first = pendingRequests.peek();
    if (first == null || first.reply == null) {
      runContinuation();
    } else if (!first.wasSentFirst
        && !DonorDriver.hasStatus(first.reply, HandoffStatus.ACTIVATED)) {
      resendRequests();
    } else if (!isPaused) {
      isPaused = true;
      onFinalReply.accept(first.reply);
    }
  }

  private void runContinuation() {
    Runnable task = continuation;
    if (task != null && pendingRequests.size() < continuationLimit) {
      continuation = null;
      task.run();
    }
  }
}
