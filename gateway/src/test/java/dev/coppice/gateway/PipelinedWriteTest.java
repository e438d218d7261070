package dev.coppice.gateway;

import static dev.coppice.gateway.TestConnection.formatRequest;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.PipelinePosition;
import dev.coppice.protocol.net.TransportSecurity;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap in a connection's input may have delayed each write that is pipelined behind it. */
@Timeout(60)
final class PipelinedWriteTest {
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";
  private static final String WRITE = formatRequest(DELETE, IDS);
  private static final long GAP_MILLIS = 1000;

  private record PendingWrite(HttpWriteCaller caller, CompletableFuture<Void> completion) {}

  private final BlockingQueue<PendingWrite> pendingWrites = new LinkedBlockingQueue<>();
  private final FakeCluster cluster = new FakeCluster();
  private final HttpServer server =
      HttpServer.start(
          "127.0.0.1:0",
          TransportSecurity.createPlaintext(),
          cluster,
          () -> cluster,
          HttpLimits.createDefault());
  private final TestConnection connection = new TestConnection(server);
  private long gapMiddleNanos;

  PipelinedWriteTest() throws IOException {
    // The gap starts at a response, because the server may accept the connection late.
    connection.call(DELETE, IDS);
    cluster.writeHandler =
        _ -> {
          var write =
              new PendingWrite((HttpWriteCaller) cluster.lastCaller, new CompletableFuture<>());
          pendingWrites.add(write);
          return write.completion();
        };
  }

  @AfterEach
  void closeServer() throws IOException {
    cluster.writeHandler = _ -> CompletableFuture.completedFuture(null);
    pendingWrites.forEach(write -> write.completion().complete(null));
    connection.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleGapAppliesToEachWriteOnlyIfTheCallerHasClosed(boolean isClosed) throws Exception {
    waitForGap();
    connection.send(WRITE.repeat(3));
    if (isClosed) {
      connection.closeOutput();
    }

    for (int index = 0; index < 3; index++) {
      assertThat(isNextWriteDatedBeforeGap(isClosed)).as("index=%d", index).isEqualTo(isClosed);
    }
  }

  @Test
  void idleGapAppliesToAWriteBehindARead() throws Exception {
    waitForGap();
    connection.send(formatRequest("GET /healthz", "") + WRITE);
    connection.closeOutput();

    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallAppliesToTheNextWriteOnlyIfTheCallerHasClosed(boolean isClosed) throws Exception {
    connection.send(WRITE.substring(0, 10));
    waitForGap();
    connection.send(WRITE.substring(10) + WRITE);
    if (isClosed) {
      connection.closeOutput();
    }

    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ true)).isTrue();
    assertThat(isNextWriteDatedBeforeGap(isClosed)).isEqualTo(isClosed);
  }

  @Test
  void idleGapAppliesIfUnreadInputMayHideAClose() throws Exception {
    waitForGap();
    connection.send(WRITE + formatRequest(DELETE, IDS + " ".repeat(48 << 10)));

    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ true)).isTrue();
    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ false)).isFalse();
  }

  /** Expected to fail; see journal/pipelined-writes-miss-gap.md. */
  @Test
  void idleGapAppliesIfTheEndOfInputIsReadLate() throws Exception {
    delayIoThreadAfterEachRead();
    // A write is fenced when it starts, so a later detection of the close does not protect it.
    var isDatedBeforeGapAtStart = new CompletableFuture<Boolean>();
    Function<Write, CompletableFuture<Void>> queueWrite = cluster.writeHandler;
    cluster.writeHandler =
        write -> {
          isDatedBeforeGapAtStart.complete(isDatedBeforeGap((HttpWriteCaller) cluster.lastCaller));
          return queueWrite.apply(write);
        };
    waitForGap();
    connection.send(WRITE.repeat(2));
    connection.closeOutput();

    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ true)).isTrue();
    assertThat(isNextWriteDatedBeforeGap(/* expectsGap= */ true)).isTrue();
    assertThatThrownBy(
            () -> assertThat(isDatedBeforeGapAtStart.join()).isTrue(),
            "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void onlyWritesOfOneConnectionWithoutATokenAreOrderedByPosition() throws Exception {
    connection.send(WRITE.repeat(2));
    PendingWrite first = pendingWrites.take();
    first.completion().complete(null);
    PendingWrite second = pendingWrites.take();
    second.completion().complete(null);
    PipelinePosition position = second.caller().getPipelinePosition();

    assertThat(position.isAfter(first.caller().getPipelinePosition())).isTrue();
    var callerWithToken = new HttpWriteCaller(second.caller().request(), OptionalLong.of(0));
    assertThat(callerWithToken.getPipelinePosition()).isEqualTo(PipelinePosition.NONE);
    try (var otherConnection = new TestConnection(server)) {
      otherConnection.send(WRITE);
      PendingWrite other = pendingWrites.take();
      other.completion().complete(null);
      assertThat(position.isAfter(other.caller().getPipelinePosition())).isFalse();
    }
  }

  @Test
  void gapEndsWhenAllRequestsAreAnswered() {
    InputStalls stalls = createStallsAfterGap();
    stalls.recordResponse(/* hasPipelinedRequest= */ true);
    assertThat(stalls.finishRequest().idleNanos()).isPresent();

    stalls.recordResponse(/* hasPipelinedRequest= */ false);
    assertThat(stalls.finishRequest().idleNanos()).isEmpty();
  }

  @Test
  void gapEndsWhenAClosedCallerWouldHaveResetTheConnection() throws InterruptedException {
    InputStalls stalls = createStallsAfterGap();
    stalls.recordResponse(/* hasPipelinedRequest= */ true);
    Thread.sleep(1100);
    assertThat(stalls.finishRequest().idleNanos()).isPresent();

    stalls.recordResponse(/* hasPipelinedRequest= */ true);
    assertThat(stalls.finishRequest().idleNanos()).isEmpty();
  }

  private static InputStalls createStallsAfterGap() {
    var stalls = new InputStalls();
    stalls.recordRead(System.nanoTime() + MILLISECONDS.toNanos(GAP_MILLIS));
    stalls.finishRequest();
    return stalls;
  }

  /**
   * Blocks the I/O thread for longer than a write's 2 ms wait for the end of input. A read that
   * does not fill its buffer ends Netty's read loop, so the expired timer runs before the next
   * read.
   */
  private void delayIoThreadAfterEachRead() throws ReflectiveOperationException {
    Field connectionsField = HttpServer.class.getDeclaredField("connections");
    connectionsField.setAccessible(true);
    var connections = (ChannelGroup) connectionsField.get(server);
    connections
        .iterator()
        .next()
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes)
                  throws InterruptedException {
                context.fireChannelRead(bytes);
                Thread.sleep(100);
              }
            });
  }

  private void waitForGap() throws InterruptedException {
    Thread.sleep(GAP_MILLIS);
    gapMiddleNanos = System.nanoTime();
    Thread.sleep(GAP_MILLIS);
  }

  /** With {@code expectsGap}, allows the server 5 s to read the input behind the write. */
  private boolean isNextWriteDatedBeforeGap(boolean expectsGap) throws InterruptedException {
    PendingWrite write = pendingWrites.take();
    for (int attempt = 0;
        attempt < 500 && expectsGap && !isDatedBeforeGap(write.caller());
        attempt++) {
      Thread.sleep(10);
    }
    boolean isDatedBeforeGap = isDatedBeforeGap(write.caller());
    write.completion().complete(null);
    return isDatedBeforeGap;
  }

  private boolean isDatedBeforeGap(HttpWriteCaller caller) {
    return caller.getNanosSinceWaiting() > System.nanoTime() - gapMiddleNanos;
  }
}
