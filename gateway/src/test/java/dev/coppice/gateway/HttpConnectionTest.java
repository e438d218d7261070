package dev.coppice.gateway;

import static dev.coppice.gateway.TestConnection.formatHead;
import static dev.coppice.gateway.TestConnection.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.DescriptorBudget;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Framing, ordering, resource limits and shutdown. */
@Timeout(60)
class HttpConnectionTest {
  private static final int MAX_BODY_BYTES = 7 << 17;
  private static final int MAX_CONNECTION_COUNT = 16;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";
  private static final String LARGEST_BODY = IDS + " ".repeat(MAX_BODY_BYTES - IDS.length());

  private final FakeCluster cluster = new FakeCluster();
  private final CompletableFuture<Void> writeStart = new CompletableFuture<>();
  private final CompletableFuture<Void> writeCompletion = new CompletableFuture<>();

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    delayWrites();
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      String pair = formatRequest("GET /absent", "") + formatRequest("GET /healthz", "");
      connection.send(formatRequest(DELETE, IDS, connection.fetchTokenHeader()) + pair.repeat(300));
      writeStart.join();
      writeCompletion.complete(null);
      assertThat(connection.readReply().status()).isEqualTo(200);
      for (int index = 0; index < 300; index++) {
        assertThat(connection.readReply().status()).isEqualTo(404);
        assertThat(connection.readReply().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void supportsHeadContinueChunksAndClose() throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      connection.send(formatRequest("HEAD /healthz?probe=1", ""));
      assertThat(connection.readHead().status()).isEqualTo(200);

      String tokenHeader = connection.fetchTokenHeader();
      connection.send(formatHead(DELETE, IDS.length(), "Expect: 100-continue", tokenHeader));
      assertThat(connection.readHead().status()).isEqualTo(100);
      connection.send(IDS);
      assertThat(connection.readReply().status()).isEqualTo(200);

      connection.send(
          DELETE
              + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n"
              + tokenHeader
              + "\r\n\r\n"
              + "7\r\n{\"ids\":\r\n4\r\n[2]}\r\n0\r\n\r\n");
      assertThat(connection.readReply().status()).isEqualTo(200);
      assertThat(cluster.lastWrite.ids()).containsExactly(2);
      assertThat(connection.isClosedByServer()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not http\r\n\r\n",
        "POST /v1/search HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "POST /v1/search HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
        "POST /v1/search HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 9\r\n\r\n"
      })
  void refusesInvalidHttp(String request) throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      connection.send(request);
      assertThat(connection.readReply().getErrorCode()).isEqualTo("INVALID_ARGUMENT");
    }
  }

  @Test
  void refusesOversizedBodyBeforeItArrives() throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var announced = new TestConnection(server);
        var chunked = new TestConnection(server)) {
      announced.send(formatHead(DELETE, 1L << 40));
      assertThat(announced.readReply().getErrorCode()).isEqualTo("TOO_LARGE");

      chunked.send(DELETE + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n7ffffff\r\n");
      chunked.send(LARGEST_BODY.repeat(20));
      assertThat(chunked.readReply().getErrorCode()).isEqualTo("TOO_LARGE");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /heal", "POST /v1/search HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"})
  void refusesSlowRequest(String prefix) throws IOException {
    try (var server = startServer(Duration.ofMillis(100));
        var connection = new TestConnection(server)) {
      connection.send(prefix);
      assertThat(connection.readReply().status()).isEqualTo(408);
      assertThat(connection.isClosedByServer()).isTrue();
    }
  }

  @Test
  void servesSmallRequestsWhileLargeOnesExhaustTheBudget() throws IOException {
    delayWrites();
    try (var server = startServer(LONG_TIMEOUT);
        var first = new TestConnection(server);
        var second = new TestConnection(server);
        var small = new TestConnection(server)) {
      first.send(formatRequest(DELETE, LARGEST_BODY, first.fetchTokenHeader()));
      writeStart.join();
      Reply refusal = second.call(DELETE, LARGEST_BODY);
      assertThat(refusal.status()).isEqualTo(413);
      assertThat(refusal.headers()).containsKey("retry-after");
      assertThat(small.call("POST /v1/search", "{\"vector\":[1,2,3]}").status()).isEqualTo(200);
      // Its memory is released after its response is sent, but before the next request is read.
      assertThat(small.call("GET /healthz", "").status()).isEqualTo(200);

      writeCompletion.complete(null);
      assertThat(first.readReply().status()).isEqualTo(200);
      assertThat(first.call(DELETE, LARGEST_BODY).status()).isEqualTo(200);
    }
  }

  @Test
  void refusedScrollFreesItsMemoryBeforeItsShardsHaveAnswered() throws Exception {
    var callers = new LinkedBlockingQueue<LookupCaller>();
    var page = new CompletableFuture<PointPage>();
    cluster.scrollHandler =
        caller -> {
          callers.add(caller);
          return page;
        };
    try (var server = startServer(LONG_TIMEOUT);
        var first = new TestConnection(server);
        var second = new TestConnection(server)) {
      first.send(formatRequest("POST /v1/points/scroll", "{}"));
      LookupCaller firstCaller = callers.take();
      second.send(formatRequest("POST /v1/points/scroll", "{}"));
      LookupCaller secondCaller = callers.take();
      try {
        // The budget holds both partial pages, but only one complete page.
        firstCaller.reserveMemory(100_000);
        secondCaller.reserveMemory(100_000);
        assertThatThrownBy(() -> firstCaller.reserveMemory(200_000))
            .hasMessageContaining("free request memory");

        assertThatNoException().isThrownBy(() -> secondCaller.reserveMemory(200_000));
        assertThat(firstCaller.isAbandoned()).isTrue();
        assertThat(secondCaller.isAbandoned()).isFalse();
      } finally {
        page.complete(new PointPage(new PointBatch(new long[0], new float[0]), null));
      }
      assertThat(second.readReply().status()).isEqualTo(200);
      waitUntilMemoryInUse(second, false);
    }
  }

  @Test
  void lookupsGetFewerRepliesInFlightAsMemoryRunsOutAndThenNone() throws Exception {
    var callers = new LinkedBlockingQueue<LookupCaller>();
    var page = new CompletableFuture<PointPage>();
    cluster.scrollHandler =
        caller -> {
          callers.add(caller);
          return page;
        };
    try (var server = startServer(LONG_TIMEOUT);
        var first = new TestConnection(server);
        var second = new TestConnection(server);
        var third = new TestConnection(server)) {
      try {
        first.send(formatRequest("POST /v1/points/scroll", "{}"));
        assertThat(callers.take().reserveReplies(100_000, 32)).isEqualTo(4);
        second.send(formatRequest("POST /v1/points/scroll", "{}"));
        assertThat(callers.take().reserveReplies(300_000, 32)).isOne();
        third.send(formatRequest("POST /v1/points/scroll", "{}"));
        LookupCaller thirdCaller = callers.take();
        assertThatThrownBy(() -> thirdCaller.reserveReplies(300_000, 32))
            .hasMessageContaining("free request memory");
      } finally {
        page.complete(new PointPage(new PointBatch(new long[0], new float[0]), null));
      }
      assertThat(second.readReply().status()).isEqualTo(200);
      waitUntilMemoryInUse(second, false);
    }
  }

  @Test
  void smallLookupsWaitForTheReplyMemoryOfOthers() throws Exception {
    var pages = new LinkedBlockingQueue<CompletableFuture<PointPage>>();
    var attempts = new Semaphore(0);
    cluster.scrollHandler =
        caller -> {
          try {
            caller.reserveReplies(300_000, 1);
            var page = new CompletableFuture<PointPage>();
            pages.add(page);
            return page.thenApply(
                result -> {
                  caller.reserveMemory(6000);
                  return result;
                });
          } finally {
            attempts.release();
          }
        };
    try (var server = startServer(LONG_TIMEOUT);
        var first = new TestConnection(server);
        var second = new TestConnection(server);
        var third = new TestConnection(server);
        var fourth = new TestConnection(server)) {
      List<TestConnection> connections = List.of(first, second, third, fourth);
      for (TestConnection connection : connections) {
        connection.send(formatRequest("POST /v1/points/scroll", "{}"));
        attempts.acquire();
      }
      assertThat(pages).hasSize(2);

      for (TestConnection connection : connections) {
        CompletableFuture<PointPage> page = pages.poll(10, TimeUnit.SECONDS);
        assertThat(page).isNotNull();
        page.complete(new PointPage(new PointBatch(new long[0], new float[0]), null));
        assertThat(connection.readReply().status()).isEqualTo(200);
        if (connection == first) {
          // The third lookup must have its page before the fourth is admitted.
          assertThat(attempts.tryAcquire(10, TimeUnit.SECONDS)).isTrue();
        }
      }
      waitUntilMemoryInUse(first, false);
    }
  }

  @Test
  void countsTheDecodedFormOfACompactBody() throws IOException {
    delayWrites();
    try (var server = startServer(LONG_TIMEOUT);
        var first = new TestConnection(server);
        var second = new TestConnection(server)) {
      // The bodies are far below the budget; the points, while they are written, are not.
      first.send(formatRequest("PUT /v1/points", createPoints(2000), first.fetchTokenHeader()));
      writeStart.join();
      Reply temporaryRefusal = second.call("PUT /v1/points", createPoints(2000));
      assertThat(temporaryRefusal.status()).isEqualTo(413);
      assertThat(temporaryRefusal.headers()).containsKey("retry-after");
      assertThat(second.call("POST /v1/search", "{\"id\":1,\"k\":5000}").status()).isEqualTo(429);

      writeCompletion.complete(null);
      assertThat(first.readReply().status()).isEqualTo(200);
      Reply finalRefusal = first.call("PUT /v1/points", createPoints(4000));
      assertThat(finalRefusal.status()).isEqualTo(413);
      assertThat(finalRefusal.headers()).doesNotContainKey("retry-after");
      assertThat(first.call("PUT /v1/points", createPoints(2000)).status()).isEqualTo(200);
    }
  }

  @Test
  void releasesMemoryOfDisconnectedClient() throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var observer = new TestConnection(server)) {
      try (var connection = new TestConnection(server)) {
        connection.send(formatHead(DELETE, MAX_BODY_BYTES) + " ".repeat(100_000));
        waitUntilMemoryInUse(observer, true);
      }
      waitUntilMemoryInUse(observer, false);
      assertThat(observer.call(DELETE, LARGEST_BODY).status()).isEqualTo(200);
    }
  }

  @Test
  void finishesRequestInFlightOnClose() throws IOException {
    delayWrites();
    HttpServer server = startServer(LONG_TIMEOUT);
    try (var busy = new TestConnection(server);
        var idle = new TestConnection(server)) {
      idle.call("GET /healthz", "");
      busy.send(formatRequest(DELETE, IDS, busy.fetchTokenHeader()));
      writeStart.join();
      var closing = CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
      assertThat(idle.isClosedByServer()).isTrue();
      assertThat(closing).isNotDone();

      writeCompletion.complete(null);
      assertThat(busy.readReply().status()).isEqualTo(200);
      closing.join();
    }
  }

  @Test
  void connectsAgainAfterFailedAttempt() throws IOException {
    var attemptCount = new AtomicInteger();
    Supplier<Cluster> connect =
        () -> {
          if (attemptCount.incrementAndGet() == 1) {
            throw new CoppiceException(ErrorCode.DEADLINE_EXCEEDED, "no seed answered");
          }
          return cluster;
        };
    try (var server = startServer("127.0.0.1:0", LONG_TIMEOUT, connect);
        var connection = new TestConnection(server)) {
      assertThat(connection.call(DELETE, IDS).status()).isEqualTo(503);
      assertThat(connection.call(DELETE, IDS).status()).isEqualTo(200);
      assertThat(connection.call(DELETE, IDS).status()).isEqualTo(200);
      assertThat(attemptCount).hasValue(2);
    }
  }

  @Test
  void replacesOnlyIdleConnectionsAtTheLimit() throws Exception {
    var startedWrites = new Semaphore(0);
    cluster.writeHandler =
        _ -> {
          startedWrites.release();
          return writeCompletion;
        };
    List<TestConnection> connections = new ArrayList<>();
    try (var server = startServer(LONG_TIMEOUT)) {
      while (connections.size() <= MAX_CONNECTION_COUNT) {
        if (connections.size() == MAX_CONNECTION_COUNT) {
          // A connection becomes idle only after its response, so the first may have done so last.
          // Its I/O thread has since served another connection, so it precedes these requests.
          for (TestConnection connection : connections.subList(1, MAX_CONNECTION_COUNT)) {
            assertThat(connection.call("GET /healthz", "").status()).isEqualTo(200);
          }
        }
        connections.add(new TestConnection(server));
        assertThat(connections.getLast().call("GET /healthz", "").status()).isEqualTo(200);
      }
      assertThat(connections.getFirst().isClosedByServer()).isTrue();

      List<TestConnection> busy = List.copyOf(connections.subList(1, connections.size()));
      for (TestConnection connection : busy) {
        connection.send(formatRequest(DELETE, IDS, connection.fetchTokenHeader()));
      }
      startedWrites.acquire(MAX_CONNECTION_COUNT);
      connections.add(new TestConnection(server));
      assertThat(connections.getLast().isClosedByServer()).isTrue();
      writeCompletion.complete(null);
      for (TestConnection connection : busy) {
        assertThat(connection.readReply().status()).isEqualTo(200);
      }
    } finally {
      for (TestConnection connection : connections) {
        connection.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void answersCompleteRequestsAfterHalfClose(int requestCount) throws IOException {
    cluster.writeHandler =
        _ -> new CompletableFuture<Void>().completeOnTimeout(null, 50, TimeUnit.MILLISECONDS);
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      connection.send(
          formatRequest(DELETE, IDS, connection.fetchTokenHeader()).repeat(requestCount));
      connection.closeOutput();
      for (int index = 0; index < requestCount; index++) {
        assertThat(connection.readReply().status()).isEqualTo(200);
      }
      assertThat(connection.isClosedByServer()).isTrue();
    }
  }

  @Test
  void acceptsAbsoluteFormAndChecksItsAuthority() throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      assertThat(connection.call("POST HTTP://localhost:1/v1/points/delete", IDS).status())
          .isEqualTo(200);
      assertThat(connection.call("GET http://example.com/healthz", "", "Host: localhost").status())
          .isEqualTo(403);
    }
  }

  @Test
  void refusesRequestForAnotherCluster() throws IOException {
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      String clusterId = connection.call("GET /healthz", "").headers().get("Coppice-Cluster-Id");
      Reply reply = connection.call("GET /healthz", "", "Coppice-Cluster-Id: " + clusterId);
      assertThat(reply.status()).isEqualTo(200);

      Reply refusal = connection.call(DELETE, IDS, "Coppice-Cluster-Id: 0000000000000001");
      assertThat(refusal.status()).isEqualTo(421);
      assertThat(refusal.getErrorMessage()).contains("0000000000000abc");
      assertThat(cluster.lastWrite).isNull();
    }
  }

  @Test
  void printsComponentsThatSurviveParsingAsFloat64() throws IOException {
    float component = Float.intBitsToFloat(0x15ae43fd);
    cluster.points.put(1L, new float[] {component, -component, 0.1f});
    try (var server = startServer(LONG_TIMEOUT);
        var connection = new TestConnection(server)) {
      Reply reply = connection.call("GET /v1/points/1", "");
      assertThat(reply.getJson().get("vector").valueStream().map(value -> (float) value.asDouble()))
          .containsExactly(component, -component, 0.1f);
      assertThat(reply.getText()).contains(",0.1]");
    }
  }

  @Test
  void replacesIdleConnectionsWhenFileDescriptorsAreScarce() throws Exception {
    // This limit leaves 40 descriptors to idle connections.
    var descriptors = new DescriptorBudget(() -> 8 * 96 + 40);
    var limits =
        new HttpLimits(1 << 20, MAX_BODY_BYTES, 4096, LONG_TIMEOUT, LONG_TIMEOUT, descriptors);
    List<TestConnection> connections = new ArrayList<>();
    try (var server =
        HttpServer.start(
            "127.0.0.1:0", TransportSecurity.createPlaintext(), cluster, () -> cluster, limits)) {
      while (connections.size() < 50) {
        connections.add(new TestConnection(server));
        assertThat(connections.getLast().call("GET /healthz", "").status()).isEqualTo(200);
      }
      assertThat(connections.getFirst().isClosedByServer()).isTrue();
      assertThat(connections.get(20).call("GET /healthz", "").status()).isEqualTo(200);
    } finally {
      for (TestConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void namesAddressThatIsInUse() {
    try (var server = startServer(LONG_TIMEOUT)) {
      String address = "127.0.0.1:" + server.getPort();
      assertThatThrownBy(() -> startServer(address, LONG_TIMEOUT, () -> cluster))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(address);
    }
  }

  private HttpServer startServer(Duration progressTimeout) {
    return startServer("127.0.0.1:0", progressTimeout, () -> cluster);
  }

  private HttpServer startServer(
      String address, Duration progressTimeout, Supplier<Cluster> connect) {
    var limits =
        new HttpLimits(
            1 << 20,
            MAX_BODY_BYTES,
            MAX_CONNECTION_COUNT,
            progressTimeout,
            LONG_TIMEOUT,
            DescriptorBudget.PROCESS);
    return HttpServer.start(address, TransportSecurity.createPlaintext(), cluster, connect, limits);
  }

  private static String createPoints(int pointCount) {
    return "{\"points\":%s}"
        .formatted(Collections.nCopies(pointCount, "{\"id\":1,\"vector\":[0,0,0]}"));
  }

  private void delayWrites() {
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
  }

  private static void waitUntilMemoryInUse(TestConnection connection, boolean isExpectedInUse)
      throws IOException {
    String unused = "coppice_http_request_memory_bytes 0.0";
    while (connection.call("GET /metrics", "").getText().contains(unused) == isExpectedInUse) {
      assertThat(Thread.interrupted()).as("the test timed out").isFalse();
    }
  }
}
