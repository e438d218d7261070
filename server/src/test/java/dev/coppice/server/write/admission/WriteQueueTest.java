package dev.coppice.server.write.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.runtime.ClockTick;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteQueueTest {
  /** Two of the test's requests fill a client's window. */
  private static final int CLIENT_WINDOW_BYTES = 20_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Request> started = new ArrayList<>();
  private final List<String> refusedClientIds = new ArrayList<>();
  private boolean isOpen = true;
  private boolean waitsForTick;
  private final WriteQueue queue =
      new WriteQueue(scheduler, CLIENT_WINDOW_BYTES, new FixedTicks(), _ -> isOpen, started::add);

  @Test
  void floodIsLimitedToItsWindowAndDoesNotDelayAnotherClient() {
    addWrites("flood", 10);
    addWrites("other", 1);
    assertThat(getStartedClientIds()).containsExactly("flood", "flood", "other");

    started.getFirst().reply(new OkReply());
    scheduler.advanceMillis(10);
    assertThat(getStartedClientIds()).containsExactly("flood", "flood", "other", "flood");
  }

  @Test
  void waitingWritesStartTogetherAtTheTick() {
    waitsForTick = true;
    for (int index = 0; index < 3; index++) {
      scheduler.advanceMillis(3);
      var message = new WriteRequest(0, "client", index, 0, new long[1], new float[0], 1000);
      queue.addWrite(message, new RecordingRequest(message));
    }
    assertThat(started).isEmpty();
    scheduler.advanceMillis(1);
    assertThat(started).hasSize(3);
  }

  @Test
  void clientsTakeTurnsWithinTheWindowOfTheNode() {
    isOpen = false;
    for (int index = 0; index < 12; index++) {
      addWrites("client-" + index, 2);
    }
    isOpen = true;
    scheduler.advanceMillis(10);
    assertThat(started).hasSize(16);
    assertThat(getStartedClientIds().subList(0, 12)).doesNotHaveDuplicates();
  }

  @Test
  void fullQueueRefusesTheClientWithTheMostWaitingWrites() {
    isOpen = false;
    addWrites("flood", 100);
    addWrites("other", 2);
    assertThat(refusedClientIds).hasSize(70).containsOnly("flood");
  }

  @Test
  void largeWritesShareTheBudgetButNeitherDelayNorDisplaceSmallOnes() {
    for (int index = 0; index < 100; index++) {
      var message = new WriteRequest(0, "large", index, 0, new long[9], new float[2300], 1000);
      queue.addWrite(message, new RecordingRequest(message));
    }
    int refusedCount = refusedClientIds.size();

    addWrites("small", 5);

    assertThat(getStartedClientIds()).containsExactly("large", "large", "small", "small");
    assertThat(refusedClientIds).hasSizeGreaterThan(refusedCount).containsOnly("large");
  }

  @Test
  void waitCountsAgainstTheTimeoutAndEndsInARefusal() {
    addWrites("client", 4);
    scheduler.advanceMillis(295);
    started.getFirst().reply(new OkReply());
    scheduler.advanceMillis(5);
    assertThat(((WriteRequest) started.getLast().getMessage()).timeoutMillis()).isEqualTo(700);
    assertThat(refusedClientIds).isEmpty();

    scheduler.advanceMillis(210);
    assertThat(refusedClientIds).containsExactly("client");
  }

  private List<String> getStartedClientIds() {
    return started.stream().map(write -> ((WriteRequest) write.getMessage()).clientId()).toList();
  }

  private void addWrites(String clientId, int count) {
    for (int index = 0; index < count; index++) {
      var message = new WriteRequest(0, clientId, index, 0, new long[1], new float[2300], 1000);
      queue.addWrite(message, new RecordingRequest(message));
    }
  }

  private final class RecordingRequest implements Request {
    private final WriteRequest message;

    RecordingRequest(WriteRequest message) {
      this.message = message;
    }

    @Override
    public Message getMessage() {
      return message;
    }

    @Override
    public Role getRole() {
      return Role.READ_WRITE;
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public void reply(Message reply) {
      if (reply instanceof ErrorReply error && error.code() == ErrorCode.OVERLOADED) {
        refusedClientIds.add(message.clientId());
      }
    }
  }

  private final class FixedTicks implements WriteQueue.Ticks {
    private final ClockTick tick = new ClockTick(scheduler, 10);

    @Override
    public boolean shouldWaitForTick(int timeoutMillis) {
      return waitsForTick;
    }

    @Override
    public void scheduleWrites(Runnable startWrites) {
      tick.add(startWrites);
    }
  }
}
