package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.rpc.PauseDetector;
import dev.coppice.protocol.rpc.SenderLag;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client on a node's machine misses the same pauses as the node. */
@Timeout(60)
final class LocalSenderTest {
  private static final long NOW_MILLIS = 1000;
  private static final long CLOCK_ID = 1;

  private long elapsedMillis;
  private final PauseDetector detector = new PauseDetector(createStoppedScheduler());

  LocalSenderTest() {
    detector.start();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 127.0.0.1, true, true, false",
    "false, 127.0.0.1, true, false, true",
    "false, 127.0.0.1, false, true, true",
    "false, 203.0.113.77, true, true, true",
    "true, 127.0.0.1, true, true, false",
    "true, 127.0.0.1, true, false, true",
    "true, 203.0.113.77, true, true, true"
  })
  void localClientUsesNoLeaseIfAnotherMachineCanCommit(
      boolean usesHttp,
      String address,
      boolean isClient,
      boolean hasOtherMachines,
      boolean expectsLease) {
    SenderLag lag = usesHttp ? SenderLag.UNKNOWN : SenderLag.ABSENT;
    detector.setHasOtherMachines(hasOtherMachines);
    InetAddress origin = InetAddress.ofLiteral(address);

    // A new client uses no lease for 1.1 s.
    assertThat(detector.recordSendTime(origin, CLOCK_ID, NOW_MILLIS, isClient, lag))
        .isEqualTo(expectsLease && !isClient);
    elapsedMillis = 1200;
    assertThat(detector.recordSendTime(origin, CLOCK_ID, NOW_MILLIS + elapsedMillis, isClient, lag))
        .isEqualTo(expectsLease);
  }

  @Test
  void gatewayOfTheSameProcessUsesLeases() throws Exception {
    detector.setHasOtherMachines(true);
    var origin = new CompletableFuture<Object>();
    try (var loop = new EventLoop("test", origin::completeExceptionally)) {
      var transport =
          new NettyTransport(
              loop,
              MessageCodec.of(List.of(ClientMessage.class)),
              TransportSecurity.createPlaintext());
      transport.setListener(
          new Transport.Listener() {
            @Override
            public void onEnvelope(Connection connection, Envelope envelope) {
              origin.complete(connection.getOrigin());
            }

            @Override
            public void onDisconnect(Connection connection, ErrorReply rejection) {}
          });
      String address = transport.listen("127.0.0.1:0");
      var ping = new Envelope(1, false, 0, 0, new PingRequest());
      loop.execute(() -> transport.getConnection(address).send(ping));

      detector.recordSendTime(
          origin.get(), CLOCK_ID, NOW_MILLIS, /* isClient= */ true, SenderLag.ABSENT);
      elapsedMillis = 1200;
      assertThat(
              detector.recordSendTime(
                  origin.get(),
                  CLOCK_ID,
                  NOW_MILLIS + elapsedMillis,
                  /* isClient= */ true,
                  SenderLag.ABSENT))
          .isTrue();
    }
  }

  @Test
  void bindDetectsAListenerThatAcceptsNoConnection() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var unusedSocket = new Socket()) {
      unusedSocket.setReuseAddress(true);
      unusedSocket.bind(new InetSocketAddress(listener.getInetAddress(), 0));

      assertThat(Sockets.mayHaveListener("127.0.0.1:" + listener.getLocalPort())).isTrue();
      assertThat(Sockets.mayHaveListener("127.0.0.1:" + unusedSocket.getLocalPort())).isFalse();
    }
  }

  /** Returns a scheduler whose clocks follow {@code elapsedMillis} and whose tasks never run. */
  private Scheduler createStoppedScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "nanoTime" -> elapsedMillis * 1_000_000;
                  case "currentTimeMillis" -> NOW_MILLIS + elapsedMillis;
                  default -> null;
                });
  }
}
