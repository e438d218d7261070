package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class TransportBudgetsTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));

  /** Allows 16 MiB of unsent replies, writes of 8 MiB, and 24 MiB of unanswered writes. */
  private static final long HEAP_BYTES = 128 << 20;

  private static final int MAX_INBOUND_COUNT = 40;

  private record Delivery(Connection connection, Envelope envelope) {}

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final EventLoop loop = new EventLoop("test", events::add);
  private final List<Socket> sockets = new ArrayList<>();
  private final String address = startServer();
  private long lastRequestId;

  @AfterEach
  void closeAll() throws IOException {
    loop.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void closesTheConnectionWithTheMostUnsentReplies() throws Exception {
    Delivery first = deliverRequest(connect(), new OkReply());
    Socket secondSocket = connect();
    Delivery second = deliverRequest(secondSocket, new OkReply());

    // In one turn, so that the kernel has taken nothing of the first reply.
    loop.execute(
        () -> {
          sendReply(first, new GetReply(new float[7 << 19]));
          sendReply(second, new GetReply(new float[1 << 20]));
        });

    assertThat(((GetReply) readMessage(secondSocket)).vector().length).isEqualTo(1 << 20);
    assertThat(sockets.getFirst().getInputStream().readNBytes(14 << 20).length)
        .isLessThan(14 << 20);
    assertThat(events.poll(30, SECONDS)).isSameAs(first.connection());
  }

  @Test
  void fullSendQueueRefusesReadsAndKeepsOtherReplies() throws Exception {
    Socket socket = connect();
    Delivery delivery = deliverRequest(socket, new OkReply());
    var result = new GetReply(new float[1 << 20]);

    // In one turn, so that the first 16 results fill the queue of 64 MiB.
    loop.execute(
        () -> {
          for (int count = 0; count < 17; count++) {
            sendReply(delivery, result);
          }
          sendReply(delivery, new OkReply());
        });

    for (int count = 0; count < 16; count++) {
      assertThat(readMessage(socket)).isInstanceOf(GetReply.class);
    }
    assertThat(readMessage(socket)).isInstanceOf(BusyReply.class);
    assertThat(readMessage(socket)).isEqualTo(new OkReply());
  }

  @Test
  void sentRepliesLeaveTheBudget() throws Exception {
    for (int count = 0; count < 8; count++) {
      Socket socket = connect();
      Delivery delivery = deliverRequest(socket, new OkReply());
      loop.execute(() -> sendReply(delivery, new GetReply(new float[1 << 20])));
      assertThat(readMessage(socket)).isInstanceOf(GetReply.class);
    }
    for (Socket socket : sockets) {
      deliverRequest(socket, new OkReply());
    }
  }

  @Test
  void refusesWritesBeyondTheBudgetUntilOneIsAnswered() throws Exception {
    Socket socket = connect();
    Delivery relayed = deliverRequest(socket, new RelayedWrite(1, createWrite(7 << 20)));
    assertRefused(socket, new RelayedWrite(1, createWrite(7 << 20)), ErrorCode.OVERLOADED);
    deliverRequest(socket, createWrite(7 << 20));
    deliverRequest(connect(), createWrite(7 << 20));
    assertRefused(socket, createWrite(2 << 20), ErrorCode.OVERLOADED);
    deliverRequest(socket, createWrite(100));

    loop.execute(() -> sendReply(relayed, new OkReply()));
    assertThat(readMessage(socket)).isEqualTo(new OkReply());
    deliverRequest(socket, createWrite(7 << 20));
  }

  @Test
  void startsNoExportWhileEarlierPagesAreUnsent() throws Exception {
    Socket socket = connect();
    Delivery first = deliverRequest(socket, new ExportRequest(0, 0));
    deliverRequest(socket, new ExportRequest(1, 0));
    deliverRequest(socket, new ExportRequest(2, 0));
    assertRefused(socket, new ExportRequest(3, 0), ErrorCode.OVERLOADED);
    deliverRequest(socket, new ExportRequest(4, /* cursorId= */ 9));

    loop.execute(() -> sendReply(first, new OkReply()));
    assertThat(readMessage(socket)).isEqualTo(new OkReply());
    deliverRequest(socket, new ExportRequest(3, 0));
  }

  @Test
  void refusesAWriteThatIsTooLargeForTheHeap() throws Exception {
    Socket socket = connect();
    assertRefused(socket, createWrite(9 << 20), ErrorCode.TOO_LARGE);
    deliverRequest(socket, createWrite(100));
  }

  @Test
  void refusesConnectionsNearTheDescriptorLimitUntilOneCloses() throws Exception {
    for (int count = 0; count < MAX_INBOUND_COUNT; count++) {
      connect();
    }
    assertThat(isHandshakeAnswered()).isFalse();

    sockets.getFirst().close();
    assertThat(events.poll(30, SECONDS)).isInstanceOf(Connection.class);
    assertThat(isHandshakeAnswered()).isTrue();
  }

  /** Expected to fail: no idle connection is closed to make room for another. */
  @Test
  void idleClientsLeaveADescriptorToAnotherClientOfTheProcess() throws Exception {
    var descriptors = new DescriptorBudget(() -> 2 * 96 + 35);
    for (int count = 0; count < 35; count++) {
      assertThat(sendFromNewClient(descriptors)).isInstanceOf(Delivery.class);
    }
    Object event = sendFromNewClient(descriptors);

    assertThatThrownBy(
            () -> assertThat(event).isInstanceOf(Delivery.class), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("limit of open files");
  }

  /** Returns the server's delivery, or the reason of the client's disconnect. */
  private Object sendFromNewClient(DescriptorBudget descriptors) throws InterruptedException {
    var client =
        new NettyTransport(
            loop,
            CODEC,
            TransportSecurity.createPlaintext(),
            TransportLimits.DEFAULT,
            TransportBudgets.create(TransportLimits.DEFAULT, HEAP_BYTES, descriptors));
    client.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {}

          @Override
          public void onDisconnect(Connection connection, ErrorReply rejection) {
            events.add(String.valueOf(rejection));
          }
        });
    loop.execute(
        () -> client.getConnection(address).send(new Envelope(1, false, 0, 0, new OkReply())));
    return events.poll(30, SECONDS);
  }

  private String startServer() {
    var descriptors = new DescriptorBudget(() -> 3 * 96 + MAX_INBOUND_COUNT);
    var server =
        new NettyTransport(
            loop,
            CODEC,
            TransportSecurity.createPlaintext(),
            TransportLimits.DEFAULT,
            TransportBudgets.create(TransportLimits.DEFAULT, HEAP_BYTES, descriptors));
    server.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            events.add(new Delivery(connection, envelope));
          }

          @Override
          public void onDisconnect(Connection connection, ErrorReply rejection) {
            events.add(connection);
          }
        });
    return server.listen("localhost:0");
  }

  private static WriteRequest createWrite(int byteCount) {
    return new WriteRequest(0, "client", 1, 1, new long[1], new float[byteCount / 4], 1000);
  }

  private static void sendReply(Delivery delivery, Message reply) {
    delivery.connection().send(new Envelope(delivery.envelope().requestId(), true, 0, 0, reply));
  }

  private Delivery deliverRequest(Socket socket, Message message) throws Exception {
    sendRequest(socket, message);
    Object event = events.poll(30, SECONDS);
    assertThat(event).isInstanceOf(Delivery.class);
    return (Delivery) event;
  }

  private void assertRefused(Socket socket, Message message, ErrorCode code) throws IOException {
    sendRequest(socket, message);
    assertThat(((ErrorReply) readMessage(socket)).code()).isEqualTo(code);
    assertThat(events).isEmpty();
  }

  private void sendRequest(Socket socket, Message message) throws IOException {
    writeFrame(socket, CODEC.encode(new Envelope(++lastRequestId, false, 0, 0, message)));
  }

  private boolean isHandshakeAnswered() {
    try {
      connect();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Socket openSocket() throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.connect(HostAndPort.parse(address).resolve());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private Socket connect() throws IOException {
    Socket socket = openSocket();
    ByteBuf preamble = Unpooled.buffer();
    Handshake.writePreamble(preamble);
    writeFrame(socket, ByteBufUtil.getBytes(preamble));
    readFrame(socket);
    return socket;
  }

  private static void writeFrame(Socket socket, byte[] body) throws IOException {
    ByteBuf frame = Unpooled.buffer().writeIntLE(body.length).writeBytes(body);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  private static Message readMessage(Socket socket) throws IOException {
    return CODEC.decode(readFrame(socket)).message();
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(Integer.reverseBytes(input.readInt()));
  }
}
