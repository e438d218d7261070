package dev.coppice.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import java.lang.reflect.Proxy;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Several wall clocks are behind one address, at the same time or one after another. */
final class SharedAddressTest {
  private static final String ORIGIN = "gateway";
  private static final long START_MILLIS = 1_000_000;
  private static final long PAUSE_MILLIS = 2000;

  private static final class SharedConnection implements Connection {
    @Override
    public void send(Envelope envelope) {}

    @Override
    public Role getRole() {
      return Role.NODE;
    }

    @Override
    public Object getOrigin() {
      return ORIGIN;
    }
  }

  private long elapsedMillis;
  private boolean mayUseLease;
  private final Rpc rpc = new Rpc(createStub(Scheduler.class), createStub(Transport.class), "a:1");

  SharedAddressTest() {
    rpc.setRequestHandler(request -> mayUseLease = request.mayUseLease());
  }

  @Test
  void javaClientThatLagsBehindAnotherByThePauseRevealsIt() {
    var exact = new SharedConnection();
    var lagging = new SharedConnection();
    for (; elapsedMillis < 5000; elapsedMillis += 10) {
      sendJavaRequest(exact, 0, Envelope.TIMELY_CLOCK);
      sendJavaRequest(lagging, -PAUSE_MILLIS, Envelope.LAGGING_CLOCK);
    }
    assertThat(sendJavaRequest(exact, 0, Envelope.TIMELY_CLOCK)).isTrue();
    assertThat(sendJavaRequest(lagging, -PAUSE_MILLIS, Envelope.LAGGING_CLOCK)).isTrue();

    assertThat(sendJavaRequest(lagging, 0, Envelope.LAGGING_CLOCK)).isFalse();
  }

  @Test
  void httpSenderThatLagsBehindAnotherByThePauseRevealsIt() {
    for (; elapsedMillis < 5000; elapsedMillis += 10) {
      sendHttpRequest(1, 0);
      sendHttpRequest(2, -PAUSE_MILLIS);
    }
    assertThat(sendHttpRequest(1, 0)).isTrue();

    assertThat(sendHttpRequest(2, 0)).isFalse();
  }

  /** The step and the pause cancel out, so only the new clock id shows them. */
  @Test
  void httpSenderWhoseClockIsSetBackByThePauseRevealsIt() {
    for (; elapsedMillis < 4000; elapsedMillis += 10) {
      sendHttpRequest(1, 0);
    }
    assertThat(sendHttpRequest(1, 0)).isTrue();

    for (; elapsedMillis < 5100; elapsedMillis += 10) {
      assertThat(sendHttpRequest(2, 0)).isFalse();
    }
    assertThat(sendHttpRequest(2, 0)).isTrue();
  }

  /** The receiver's wall clock is ahead by the pause, so the new sender's lead is 0. */
  @Test
  void newNodeGetsNoLeaseIfAnotherHasReportedALag() {
    sendNodeRequest(1, -PAUSE_MILLIS, SenderLag.PRESENT);
    elapsedMillis = 5000;

    assertThat(sendNodeRequest(2, 0, SenderLag.ABSENT)).isFalse();
    elapsedMillis += 1200;
    assertThat(sendNodeRequest(2, 0, SenderLag.ABSENT)).isTrue();
  }

  /** Expected to fail; see the README's known issues. */
  @Test
  void newNodeGetsNoLeaseIfNoLagWasReported() {
    boolean hasLease = sendNodeRequest(1, -30_000 + PAUSE_MILLIS, SenderLag.ABSENT);

    assertThatThrownBy(() -> assertThat(hasLease).isFalse())
        .as("the known issue is fixed; make this a normal test")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void excessClockIdsMakeASenderNew() {
    sendHttpRequest(1, 0);
    elapsedMillis = 1200;
    assertThat(sendHttpRequest(1, 0)).isTrue();

    for (long clockId = 2; clockId < 2 + PauseDetector.MAX_SENDER_COUNT; clockId++) {
      sendHttpRequest(clockId, 0);
    }

    assertThat(sendHttpRequest(1, 0)).isFalse();
    elapsedMillis += 1200;
    assertThat(sendHttpRequest(1, 0)).isTrue();
  }

  private boolean sendJavaRequest(Connection connection, long leadMillis, int clockState) {
    var search = new SearchRequest(new float[] {0}, 1, false, 1000);
    long sendMillis = START_MILLIS + elapsedMillis + leadMillis;
    rpc.onEnvelope(connection, new Envelope(1, false, 0, clockState, sendMillis, search));
    return mayUseLease;
  }

  private boolean sendNodeRequest(long clockId, long leadMillis, SenderLag lag) {
    long sendMillis = START_MILLIS + elapsedMillis + leadMillis;
    return rpc.getPauseDetector()
        .recordSendTime(ORIGIN, clockId, sendMillis, /* isClient= */ false, lag);
  }

  private boolean sendHttpRequest(long clockId, long leadMillis) {
    long sendMillis = START_MILLIS + elapsedMillis + leadMillis;
    return rpc.getPauseDetector()
        .recordSendTime(ORIGIN, clockId, sendMillis, /* isClient= */ true, SenderLag.UNKNOWN);
  }

  /** Returns a stub whose clocks follow {@code elapsedMillis} and whose tasks never run. */
  private <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                switch (method.getName()) {
                  case "nanoTime" -> elapsedMillis * 1_000_000;
                  case "currentTimeMillis" -> START_MILLIS + elapsedMillis;
                  case "getRandom" -> new Random(1);
                  default -> null;
                }));
  }
}
