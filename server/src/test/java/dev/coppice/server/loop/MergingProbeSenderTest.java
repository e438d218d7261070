package dev.coppice.server.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.Loop;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.server.confirmation.ProbeSender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class MergingProbeSenderTest {
  private static final long NODE_ID = 7;
  private static final long MAX_WAIT_MILLIS =
      NANOSECONDS.toMillis(MergingProbeSender.MAX_WAIT_NANOS);

  private record SentProbe(long[] labels, Consumer<List<ProbeAnswer>> onAnswers) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MergingProbeSender.Peers peers = new MergingProbeSender.Peers();
  private final List<SentProbe> messages = new ArrayList<>();
  private final List<List<Long>> receivedIndexes = new ArrayList<>();
  private final ProbeSender firstLoop = createSender();
  private final ProbeSender secondLoop = createSender();

  @Test
  void probesBehindOneInFlightShareTheNextMessage() {
    sendProbe(firstLoop, NODE_ID, 1);
    sendProbe(secondLoop, NODE_ID, 1, 2);
    sendProbe(firstLoop, NODE_ID, 3);
    assertThat(messages).hasSize(1);

    answerMessage(0);
    assertThat(receivedIndexes).containsExactly(List.of(10L));
    assertThat(messages.getLast().labels()).containsExactly(1, 2, 3);

    answerMessage(1);
    assertThat(receivedIndexes)
        .containsExactlyInAnyOrder(List.of(10L), List.of(11L, 21L), List.of(31L));
    sendProbe(secondLoop, NODE_ID, 4);
    assertThat(messages).hasSize(3);
  }

  @Test
  void unansweredProbeDelaysOthersOnlyBrieflyAndOnlyForItsNode() {
    sendProbe(firstLoop, NODE_ID, 1);
    sendProbe(secondLoop, NODE_ID, 2);
    sendProbe(secondLoop, NODE_ID + 1, 3);
    assertThat(messages).hasSize(2);

    scheduler.advanceMillis(MAX_WAIT_MILLIS);
    assertThat(messages.getLast().labels()).containsExactly(2);

    sendProbe(firstLoop, NODE_ID, 4);
    answerMessage(0);
    assertThat(messages).hasSize(3);
    scheduler.advanceMillis(MAX_WAIT_MILLIS);
    assertThat(messages.getLast().labels()).containsExactly(4);
  }

  private void sendProbe(ProbeSender sender, long nodeId, long... labels) {
    sender.sendProbe(
        nodeId,
        "peer:1",
        labels,
        answers -> receivedIndexes.add(answers.stream().map(ProbeAnswer::index).toList()));
  }

  /** Each answer's index names its label and its message. */
  private void answerMessage(int messageIndex) {
    SentProbe message = messages.get(messageIndex);
    message
        .onAnswers()
        .accept(
            Arrays.stream(message.labels())
                .mapToObj(label -> new ProbeAnswer(1, 1, 1, 10 * label + messageIndex, false))
                .toList());
    scheduler.advanceMillis(0);
  }

  private ProbeSender createSender() {
    var loop = new ManualLoop();
    return new MergingProbeSender(
        loop,
        new Outbox(loop),
        peers,
        (_, _, labels, onAnswers) -> messages.add(new SentProbe(labels, onAnswers)));
  }

  private final class ManualLoop implements Loop {
    @Override
    public long nanoTime() {
      return scheduler.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
      return scheduler.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
      return scheduler.getRandom();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return scheduler.schedule(delayNanos, task);
    }

    @Override
    public void defer(Runnable task) {
      scheduler.defer(task);
    }

    @Override
    public void flushLater(Runnable flush) {
      scheduler.defer(flush);
    }

    @Override
    public void execute(Runnable task) {
      scheduler.defer(task);
    }
  }
}
