package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.HostAndPort;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Calls over real sockets, whose large frame takes 6 s. The test's thread is the link and advances
 * the clock, so the result does not depend on the speed of the machine.
 */
final class SlowLinkTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));
  private static final long GROUP_ID = 1;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);
  private static final int STEP_BYTES = 1000;
  private static final float[] VECTORS = new float[600 * STEP_BYTES / Float.BYTES];
  private static final Message LARGE_WRITE = new WriteRequest(0, "", 1, 1, new long[1], VECTORS, 1);
  private static final Message EXPORT = new ExportRequest(0, 0);

  private final AtomicLong clockNanos = new AtomicLong();
  private final CompletableFuture<GroupCaller.Outcome> outcome = new CompletableFuture<>();
  private final EventLoop loop =
      new EventLoop("test", outcome::completeExceptionally, clockNanos::get);
  private final AtomicInteger requestCount = new AtomicInteger();
  private ServerSocket link;
  private int serverPort;
  private GroupCaller caller;

  @BeforeEach
  void startServer() throws IOException {
    link = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    NettyTransport serverTransport = createTransport();
    serverPort = HostAndPort.parse(serverTransport.listen("127.0.0.1:0")).port();
    new Rpc(loop, serverTransport, null).setRequestHandler(this::answerRequest);

    String address = "127.0.0.1:" + link.getLocalPort();
    var map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
    map.publishFacts(
        List.of(
            new NodeRecord(1, 1, address, "", "", NodeState.UP),
            new Placement(GROUP_ID, 1, new long[] {1}, new long[0])));
    var rpc = new Rpc(loop, createTransport(), null);
    caller =
        loop.call(() -> new GroupCaller(rpc, map, new MapSynchronizer(rpc, map, List.of(address))));
  }

  @AfterEach
  void closeSockets() throws IOException {
    loop.close();
    link.close();
  }

  @Test
  void largeReplyNeedsOneAttempt() throws IOException {
    assertThat(runCall(onDone -> caller.callLeader(GROUP_ID, () -> EXPORT, getDeadline(9), onDone)))
        .isInstanceOf(ExportReply.class);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void largeRequestNeedsOneAttempt() throws IOException {
    assertThat(
            runCall(
                onDone -> caller.callLeader(GROUP_ID, () -> LARGE_WRITE, getDeadline(9), onDone)))
        .isEqualTo(new OkReply());
    assertThat(outcome.join().hasUnansweredAttempt()).isFalse();
  }

  @Test
  void transferDoesNotExtendTheDeadline() throws IOException {
    assertThat(
            runCall(
                onDone -> caller.callLeader(GROUP_ID, () -> LARGE_WRITE, getDeadline(2), onDone)))
        .isInstanceOf(ErrorReply.class);
    assertThat(clockNanos.get()).isLessThan(SECONDS.toNanos(3));
  }

  @Test
  void downloadContinuesAfterTheDeadline() throws IOException {
    long graceNanos = SECONDS.toNanos(60);
    assertThat(
            runCall(
                onDone ->
                    caller.downloadFromLeader(
                        GROUP_ID, EXPORT, getDeadline(2), graceNanos, onDone)))
        .isInstanceOf(ExportReply.class);
  }

  private NettyTransport createTransport() {
    return new NettyTransport(loop, CODEC, TransportSecurity.createPlaintext());
  }

  private void answerRequest(Request request) {
    if (!(request.getMessage() instanceof SyncRequest)) {
      requestCount.incrementAndGet();
    }
    request.reply(
        request.getMessage() instanceof ExportRequest
            ? new ExportReply(0, new long[1], VECTORS, List.of())
            : new OkReply());
  }

  private long getDeadline(int timeoutSeconds) {
    return loop.nanoTime() + SECONDS.toNanos(timeoutSeconds);
  }

  private Message runCall(Consumer<Consumer<GroupCaller.Outcome>> startCall) throws IOException {
    loop.execute(() -> startCall.accept(outcome::complete));
    try (Socket client = link.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      while (!outcome.isDone()) {
        forwardBytes(client, server);
        forwardBytes(server, client);
        clockNanos.addAndGet(STEP_NANOS);
        loop.call(() -> true);
      }
    }
    return outcome.join().reply();
  }

  private static void forwardBytes(Socket source, Socket destination) throws IOException {
    int byteCount = Math.min(STEP_BYTES, source.getInputStream().available());
    destination.getOutputStream().write(source.getInputStream().readNBytes(byteCount));
  }
}
