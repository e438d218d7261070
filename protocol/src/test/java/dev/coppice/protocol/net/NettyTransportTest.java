package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));
  private static final TransportLimits LIMITS =
      new TransportLimits(
          8 << 20,
          64 << 20,
          4 << 20,
          8,
          Duration.ofSeconds(10),
          Duration.ofMillis(500),
          Duration.ofMinutes(1));

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final Queue<String> readerNames = new ConcurrentLinkedQueue<>();
  private final EventLoop loop = new EventLoop("test", events::add);
  private final NettyTransport server = createTransport();
  private final NettyTransport client = createTransport();
  private final String address = server.listen("localhost:0");

  /** Returns a transport that echoes requests, and records replies and outbound disconnects. */
  private NettyTransport createTransport() {
    var transport = new NettyTransport(loop, CODEC, TransportSecurity.createPlaintext(), LIMITS);
    setEchoListener(transport);
    return transport;
  }

  private void setEchoListener(NettyTransport transport) {
    transport.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            if (envelope.isReply()) {
              events.add(envelope.message());
            } else {
              readerNames.add(Thread.currentThread().getName());
              connection.send(new Envelope(envelope.requestId(), true, 0, 0, envelope.message()));
            }
          }

          @Override
          public void onDisconnect(Connection connection, ErrorReply rejection) {
            if (connection instanceof OutboundConnection) {
              events.add("disconnect");
            }
          }
        });
  }

  private void send(Message message) {
    loop.execute(() -> client.getConnection(address).send(new Envelope(1, false, 0, 0, message)));
  }

  private Object takeEvent() throws InterruptedException {
    return events.poll(30, TimeUnit.SECONDS);
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void deliversFramesOfAnySizeInOrder(long seed) throws Exception {
    var random = new Random(seed);
    List<float[]> vectors = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      var vector = new float[random.nextInt(1 << random.nextInt(20))];
      for (int component = 0; component < vector.length; component++) {
        vector[component] = random.nextFloat();
      }
      vectors.add(vector);
      send(new GetReply(vector));
    }
    for (float[] expected : vectors) {
      assertThat(Arrays.equals(((GetReply) takeEvent()).vector(), expected)).isTrue();
    }
  }

  @Test
  void distributesConnectionsEvenlyOverSiblings() throws Exception {
    try (EventLoop first = loop.startSibling("first");
        EventLoop second = loop.startSibling("second")) {
      NettyTransport acceptor = createTransport();
      acceptor.createSiblings(List.of(first, second)).forEach(this::setEchoListener);
      String sharedAddress = acceptor.listen("localhost:0");

      for (int count = 0; count < 8; count++) {
        NettyTransport caller = createTransport();
        var request = new Envelope(1, false, 0, 0, new OkReply());
        loop.execute(() -> caller.getConnection(sharedAddress).send(request));
      }

      for (int count = 0; count < 8; count++) {
        assertThat(takeEvent()).isEqualTo(new OkReply());
      }
      assertThat(readerNames).filteredOn("first"::equals).hasSize(4);
      assertThat(readerNames).filteredOn("second"::equals).hasSize(4);
    }
  }

  @Test
  void reconnectsAfterARestart() throws Exception {
    server.close();
    send(new OkReply());
    assertThat(takeEvent()).isEqualTo("disconnect");
    createTransport().listen(address);
    Object event;
    do {
      send(new OkReply());
      event = takeEvent();
    } while ("disconnect".equals(event));
    assertThat(event).isEqualTo(new OkReply());
  }

  @Test
  void reportsUnsentBytesUntilTheSocketHasTakenThem() throws Exception {
    Runnable report = () -> events.add(client.getConnection(address).getUnsentBytes());
    var request = new Envelope(1, false, 0, 0, new GetReply(new float[1 << 18]));
    loop.execute(
        () -> {
          client.getConnection(address).send(request);
          report.run();
        });
    assertThat((Long) takeEvent()).isBetween(1L << 20, 2L << 20);
    assertThat(takeEvent()).isInstanceOf(GetReply.class);
    loop.execute(report);
    assertThat(takeEvent()).isEqualTo(0L);
  }

  @Test
  void deliversAMapThatExceedsAFrameAndLetsOtherMessagesPass() throws Exception {
    long[] versions = new Random(1).longs(400_000).toArray();
    List<Fact> facts = Collections.nCopies(versions.length, Fact.Placement.createRetired(2));
    var delta = new MapDelta(1, new ClusterSettings(1, 1, 1000, true), 1, facts, versions);
    send(new SyncReply(delta, MapCursor.NONE));
    send(new OkReply());

    assertThat(takeEvent()).isEqualTo(new OkReply());
    assertThat(Arrays.equals(((SyncReply) takeEvent()).delta().publishedVersions(), versions))
        .isTrue();
  }

  @Test
  void failsAnOversizedRequestLocally() throws Exception {
    send(new GetReply(new float[3 << 20]));
    assertThat(((ErrorReply) takeEvent()).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void closesAConnectionThatExceedsTheMemoryBudget() throws Exception {
    send(new GetReply(new float[3 << 19]));
    assertThat(takeEvent()).isEqualTo("disconnect");
    send(new GetReply(new float[3 << 18]));
    assertThat(takeEvent()).isInstanceOf(GetReply.class);
  }

  @Test
  void explainsEachViolationAndCloses() throws Exception {
    assertThat(
            exchangeBytes(
                Unpooled.buffer().writeIntLE(8).writeIntLE(Handshake.MAGIC).writeIntLE(99)))
        .contains("protocol version 99");
    assertThat(exchangeBytes(Unpooled.buffer().writeIntLE(2000))).contains("the limit is 1024");
    assertThat(exchangeBytes(createHandshake().writeIntLE(1).writeByte(0)))
        .contains("malformed frame");
    assertThat(exchangeBytes(createHandshake().writeIntLE(100).writeByte(0)))
        .contains("bytes of a frame arrived");
  }

  @Test
  void refusesPlaintextBeyondLoopback() {
    assertThatThrownBy(() -> server.listen("0.0.0.0:0"))
        .hasMessageContaining("without credentials");
  }

  @Test
  void reportsAFailedTimer() throws Exception {
    var failure = new IllegalStateException("violated");
    loop.execute(
        () ->
            loop.schedule(
                5_000_000,
                () -> {
                  throw failure;
                }));
    assertThat(takeEvent()).isSameAs(failure);
  }

  private static ByteBuf createHandshake() {
    return Unpooled.buffer()
        .writeIntLE(8)
        .writeIntLE(Handshake.MAGIC)
        .writeIntLE(Handshake.VERSION);
  }

  private String exchangeBytes(ByteBuf request) throws Exception {
    try (var socket = new Socket()) {
      socket.connect(HostAndPort.parse(address).resolve());
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(ByteBufUtil.getBytes(request));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
