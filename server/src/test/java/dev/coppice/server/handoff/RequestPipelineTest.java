package dev.coppice.server.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.HandoffMessage.HandoffInquiry;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests are inquiries whose handoff id stands for a chunk index. */
final class RequestPipelineTest {
  private static final Message ACCEPTED = new HandoffReply(HandoffStatus.ACCEPTED);
  private static final Message REFUSED = new HandoffReply(HandoffStatus.REFUSED);
  private static final int REQUEST_COUNT = 200;
  private static final int WINDOW = 4;

  private record Call(long index, Consumer<Message> onReply) {}

  private final List<Call> calls = new ArrayList<>();
  private final List<Message> finalReplies = new ArrayList<>();
  private final RequestPipeline pipeline =
      new RequestPipeline(
          (request, onReply) ->
              calls.add(new Call(((HandoffInquiry) request).handoffId(), onReply)),
          finalReplies::add);
  private int sentCount;
  private long acceptedCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void deliversEveryRequestInOrderDespiteReordering(long seed) {
    var random = new SplittableRandom(seed);
    sendNext();
    while (!calls.isEmpty()) {
      assertThat(calls).hasSizeLessThanOrEqualTo(WINDOW);
      answerCall(calls.remove(random.nextInt(calls.size())));
    }
    assertThat(acceptedCount).isEqualTo(REQUEST_COUNT);
    assertThat(finalReplies).isEmpty();
  }

  @Test
  void reportsRefusalOnceAndResumesOnResend() {
    sendNext();
    while (!calls.isEmpty()) {
      calls.removeFirst().onReply().accept(REFUSED);
    }
    assertThat(finalReplies).containsExactly(REFUSED);
    assertThat(sentCount).isEqualTo(WINDOW);

    pipeline.resendRequests();
    while (!calls.isEmpty()) {
      answerCall(calls.removeFirst());
    }
    assertThat(acceptedCount).isEqualTo(REQUEST_COUNT);
  }

  @Test
  void reportsActivationWithoutSendingItAgain() {
    var activated = new HandoffReply(HandoffStatus.ACTIVATED);
    pipeline.send(new HandoffInquiry(1, 0));
    pipeline.send(new HandoffInquiry(1, 1));

    calls.removeFirst().onReply().accept(ACCEPTED);
    calls.removeFirst().onReply().accept(activated);

    assertThat(finalReplies).containsExactly(activated);
    assertThat(calls).isEmpty();
  }

  private void sendNext() {
    if (sentCount < REQUEST_COUNT) {
      pipeline.send(new HandoffInquiry(1, sentCount++));
      pipeline.whenPendingBelow(WINDOW, this::sendNext);
    }
  }

  /** Answers as a recipient does: it accepts the next request and repeats, and refuses a gap. */
  private void answerCall(Call call) {
    if (call.index() == acceptedCount) {
      acceptedCount++;
    }
    call.onReply().accept(call.index() < acceptedCount ? ACCEPTED : REFUSED);
  }
}
