package dev.coppice.gateway;

import static dev.coppice.gateway.TestConnection.formatRequest;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.WriteException;
import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway tells the routing client about the caller of a write. */
@Timeout(60)
final class HttpWriteOrderTest {
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";
  private static final String POINTS = "{\"points\":[{\"id\":1,\"vector\":[1,2,3]}]}";
  private static final String REFUSED_ID = "\"refused_ids\":[\"1\"],\"unknown_ids\":[]";
  private static final String UNKNOWN_ID = "\"refused_ids\":[],\"unknown_ids\":[\"1\"]";
  private static final long TOKEN_AGE_NANOS = HOURS.toNanos(1);
  private static final long STALL_MILLIS = 3000;

  private final FakeCluster cluster = new FakeCluster();
  private final HttpServer server =
      HttpServer.start(
          "127.0.0.1:0",
          TransportSecurity.createPlaintext(),
          cluster,
          () -> cluster,
          HttpLimits.createDefault());
  private final TestConnection connection = new TestConnection(server);

  HttpWriteOrderTest() throws IOException {}

  @AfterEach
  void closeServer() throws IOException {
    connection.close();
    server.close();
  }

  @Test
  void callerCountsAsWaitingOnlyWhenItsRequestWasReadAndAsGoneAfterItCloses() throws Exception {
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    connection.send(formatRequest(DELETE, IDS));
    writeStart.join();
    Thread.sleep(110);

    assertThat(cluster.lastCaller.getNanosSinceWaiting()).isGreaterThan(MILLISECONDS.toNanos(99));
    assertThat(cluster.lastCaller.mayHaveBeenDelayed()).isTrue();
    assertThat(cluster.lastCaller.isAbandoned()).isFalse();

    connection.close();
    while (!cluster.lastCaller.isAbandoned()) {
      Thread.sleep(10);
    }
    writeCompletion.complete(null);
  }

  @ParameterizedTest
  @CsvSource({"true, 10", "false, 10"})
  void callerCountsAsWaitingUntilItsRequestStalled(boolean isFirstRequest, int prefixLength)
      throws Exception {
    if (!isFirstRequest) {
      connection.call(DELETE, IDS);
    }
    CompletableFuture<Long> lateNanos = captureLateNanos();
    String request = formatRequest(DELETE, IDS);

    connection.send(request.substring(0, prefixLength));
    Thread.sleep(STALL_MILLIS);
    connection.send(request.substring(prefixLength));

    assertThat(lateNanos.join()).isGreaterThan(MILLISECONDS.toNanos(STALL_MILLIS / 2));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void idleTimeCountsAsAStallOnlyIfTheCallerHasClosed(boolean isFirstRequest, boolean isClosed)
      throws Exception {
    if (!isFirstRequest) {
      connection.call(DELETE, IDS);
    }
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    Thread.sleep(STALL_MILLIS);

    connection.send(formatRequest(DELETE, IDS));
    if (isClosed) {
      connection.close();
    }
    writeStart.join();
    while (isClosed && !((HttpWriteCaller) cluster.lastCaller).request().isInputClosed()) {
      Thread.sleep(1);
    }
    long lateNanos = cluster.lastCaller.getNanosSinceWaiting();
    writeCompletion.complete(null);

    assertThat(lateNanos > MILLISECONDS.toNanos(STALL_MILLIS / 2)).isEqualTo(isClosed);
  }

  @ParameterizedTest
  @ValueSource(strings = {DELETE, "PUT /v1/points", "POST /v1/points/upsert"})
  void writeAfterIdleTimeWaitsForCloseDetection(String requestLine) throws Exception {
    String vector = Arrays.toString(new float[FakeCluster.DIMENSION]);
    String body =
        requestLine.equals(DELETE) ? IDS : "{\"points\":[{\"id\":1,\"vector\":" + vector + "}]}";
    var delayNanos = new AtomicLong();
    cluster.writeHandler =
        _ -> {
          long readNanos = ((HttpWriteCaller) cluster.lastCaller).request().getReadNanos();
          delayNanos.set(System.nanoTime() - readNanos);
          return CompletableFuture.completedFuture(null);
        };

    // Class loading alone can delay the first requests.
    for (int index = 0; index < 5; index++) {
      Thread.sleep(500);
      assertThat(connection.call(requestLine, body).status()).isEqualTo(200);
      assertThat(delayNanos).hasValueGreaterThanOrEqualTo(MILLISECONDS.toNanos(2));
    }
  }

  @Test
  void stallInThePipelinedBodyIsNotIdleTime() throws Exception {
    CompletableFuture<Long> lateNanos = captureLateNanos();
    String requests = formatRequest("GET /healthz", "") + formatRequest(DELETE, IDS);

    connection.send(requests.substring(0, requests.length() - 1));
    Thread.sleep(STALL_MILLIS);
    connection.send(requests.substring(requests.length() - 1));

    assertThat(lateNanos.join()).isGreaterThan(MILLISECONDS.toNanos(STALL_MILLIS / 6));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 33, 40})
  void stallInPipelinedHeadersIsNotIdleTime(int prefixLength) throws Exception {
    CompletableFuture<Long> lateNanos = captureLateNanos();
    String request = formatRequest(DELETE, IDS);

    connection.send(formatRequest("GET /healthz", "") + request.substring(0, prefixLength));
    connection.readReply();
    Thread.sleep(STALL_MILLIS);
    connection.send(request.substring(prefixLength));

    assertThat(lateNanos.join()).isGreaterThan(MILLISECONDS.toNanos(STALL_MILLIS / 2));
  }

  @Test
  void responseToAnEarlierRequestDoesNotShortenAStall() throws Exception {
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    String requests = formatRequest(DELETE, IDS).repeat(2);
    connection.send(requests.substring(0, requests.length() - 1));
    writeStart.join();
    CompletableFuture<Long> lateNanos = captureLateNanos();

    Thread.sleep(STALL_MILLIS);
    writeCompletion.complete(null);
    connection.readReply();
    connection.send(requests.substring(requests.length() - 1));

    assertThat(lateNanos.join()).isGreaterThan(MILLISECONDS.toNanos(STALL_MILLIS / 2));
  }

  /** RFC 9112, 2.2, allows an empty line after a body. */
  @Test
  void emptyLineStartsNoRequest() throws Exception {
    connection.send(formatRequest(DELETE, IDS) + "\r\n");
    connection.readReply();
    Thread.sleep(500);

    connection.call(DELETE, IDS);

    assertThat(((HttpWriteCaller) cluster.lastCaller).request().getStallTimes().stallNanos())
        .isEmpty();
  }

  @Test
  void callerCountsAsWaitingUntilItsTokenWasIssued() throws IOException {
    String token = connection.call("GET /healthz", "").headers().get(WriteTokens.HEADER);
    cluster.clockNanos = 1 + TOKEN_AGE_NANOS;

    assertThat(deleteWithToken(token).status()).isEqualTo(200);

    assertThat(cluster.lastCaller.getNanosSinceWaiting())
        .isBetween(TOKEN_AGE_NANOS, TOKEN_AGE_NANOS * 33 / 32);
    assertThat(cluster.lastCaller.mayHaveBeenDelayed()).isFalse();
  }

  @Test
  void ageOfAnotherNodesTokenIncludesTheDrift() throws IOException {
    var reading = new ClockReply(FakeCluster.OTHER_NODE_ID, FakeCluster.CLOCK_ID, 1);
    cluster.clockNanos = 1 + TOKEN_AGE_NANOS;

    assertThat(deleteWithToken(WriteTokens.formatToken(reading)).status()).isEqualTo(200);

    assertThat(cluster.lastCaller.getNanosSinceWaiting()).isGreaterThan(TOKEN_AGE_NANOS * 21 / 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unreachable", "restarted", "future"})
  void tokenOfUnknownAgeIsRefusedWithANewOne(String cause) throws IOException {
    var reading =
        new ClockReply(
            cause.equals("unreachable") ? 123 : FakeCluster.NODE_ID,
            FakeCluster.CLOCK_ID + (cause.equals("restarted") ? 1 : 0),
            cluster.clockNanos + (cause.equals("future") ? 1 : 0));

    Reply refusal = deleteWithToken(WriteTokens.formatToken(reading));

    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.getErrorCode()).isEqualTo("STALE_WRITE_TOKEN");
    assertThat(refusal.getJson().at("/error/refused_ids/0").asString()).isEqualTo("1");
    assertThat(cluster.lastWrite).isNull();
    assertThat(cluster.failureCount).hasValue(0);
    assertThat(deleteWithToken(refusal.headers().get(WriteTokens.HEADER)).status()).isEqualTo(200);
  }

  @Test
  void isolatedNodeIssuesNoTokenAndAsksForNoRetryWithOne() throws IOException {
    cluster.isIsolated = true;

    Reply refusal = deleteWithToken(WriteTokens.formatToken(new ClockReply(123, 1, 1)));

    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.headers().get(WriteTokens.HEADER)).isNull();
  }

  @Test
  void tokensAreNeitherIssuedNorCheckedDuringAnUpgrade() throws IOException {
    cluster.areFencesChecked = false;

    Reply reply = deleteWithToken(WriteTokens.formatToken(new ClockReply(0, 0, 0)));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.headers().get(WriteTokens.HEADER)).isNull();
    assertThat(cluster.lastCaller.mayHaveBeenDelayed()).isTrue();
  }

  @Test
  void issuedTokenIsCheckedBeforeTheNodeLearnsOfTheFeatureLevel() throws IOException {
    cluster.areFencesChecked = false;
    var reading = new ClockReply(FakeCluster.OTHER_NODE_ID, FakeCluster.CLOCK_ID, 1);
    cluster.clockNanos = 1 + TOKEN_AGE_NANOS;

    assertThat(deleteWithToken(WriteTokens.formatToken(reading)).status()).isEqualTo(200);

    assertThat(cluster.lastCaller.getNanosSinceWaiting()).isGreaterThan(TOKEN_AGE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/points, 127.0.0.1:PORT, Accept, false",
    "PUT /v1/points, localhost:PORT, Accept, false",
    "PUT /v1/points, 127.0.0.1, Accept, true",
    "PUT /v1/points, 127.0.0.1:1, Accept, true",
    "PUT /v1/points, 127.0.0.2:PORT, Accept, true",
    "PUT /v1/points, 127.0.0.1:PORT, Via, true",
    "PUT /v1/points, 127.0.0.1:PORT, Forwarded, true",
    "PUT /v1/points, 127.0.0.1:PORT, x-forwarded-for, true",
    "POST /v1/points/upsert, 127.0.0.1, Via, false"
  })
  void refusalOfAProxiedPutIsAnUnknownOutcome(
      String requestLine, String host, String headerName, boolean expectsUnknown)
      throws IOException {
    cluster.isReady = false;
    String hostHeader = "Host: " + host.replace("PORT", String.valueOf(server.getPort()));

    Reply reply = connection.call(requestLine, POINTS, hostHeader, headerName + ": value");

    assertThat(reply.status()).isEqualTo(expectsUnknown ? 504 : 503);
    assertThat(reply.getText()).contains(expectsUnknown ? UNKNOWN_ID : REFUSED_ID);
  }

  @Test
  void proxiedPutDoesNotListAnAcknowledgedId() throws IOException {
    var failure = new WriteException(ErrorCode.OUTCOME_UNKNOWN, "", new long[] {1}, new long[] {2});
    cluster.writeHandler = _ -> CompletableFuture.failedFuture(failure);
    String points =
        "{'points':[{'id':1,'vector':[1,2,3]},{'id':2,'vector':[1,2,3]},{'id':3,'vector':[1,2,3]}]}";

    Reply reply = connection.call("PUT /v1/points", points.replace('\'', '"'), "Via: 1.1 proxy");

    assertThat(reply.getText()).contains("\"refused_ids\":[],\"unknown_ids\":[\"1\",\"2\"]");
  }

  /** The issuer of the token may have stored the first copy before it stopped. */
  @Test
  void putWithAStaleTokenHasAnUnknownOutcome() throws IOException {
    String token = WriteTokens.formatToken(new ClockReply(123, 1, 1));

    Reply reply = connection.call("PUT /v1/points", POINTS, WriteTokens.HEADER + ": " + token);

    assertThat(reply.getErrorCode()).isEqualTo("STALE_WRITE_TOKEN");
    assertThat(reply.getText()).contains(UNKNOWN_ID);
  }

  /** Expected to fail; see journal/proxy-retry-reports-stored-id-as-refused.md. */
  @Test
  void putThatAnUndetectableProxyRepeatsIsNotRefused() throws IOException {
    String host = "Host: 127.0.0.1:" + server.getPort();
    assertThat(connection.call("PUT /v1/points", POINTS, host).status()).isEqualTo(200);
    cluster.isReady = false;

    String error = connection.call("PUT /v1/points", POINTS, host).getText();

    assertThatThrownBy(
            () -> assertThat(error).doesNotContain(REFUSED_ID), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail; see journal/direct-put-with-stale-token-is-unknown.md. */
  @Test
  void directPutWithAStaleTokenIsRefused() throws IOException {
    String host = "Host: 127.0.0.1:" + server.getPort();
    String token = WriteTokens.HEADER + ": " + WriteTokens.formatToken(new ClockReply(123, 1, 1));

    String error = connection.call("PUT /v1/points", POINTS, host, token).getText();

    assertThat(error).containsAnyOf(REFUSED_ID, UNKNOWN_ID);
    assertThatThrownBy(
            () -> assertThat(error).contains(REFUSED_ID), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void malformedTokenIsInvalid() throws IOException {
    assertThat(deleteWithToken("abc").status()).isEqualTo(400);
    assertThat(cluster.lastWrite).isNull();
  }

  @Test
  void staleWriteWithoutATokenGetsAStatusThatEarlierCallersRetry() throws IOException {
    var failure = new WriteException(ErrorCode.UNAVAILABLE, "", new long[] {1}, new long[0], true);
    cluster.writeHandler = _ -> CompletableFuture.failedFuture(failure);

    Reply refusal = connection.call(DELETE, IDS);

    assertThat(refusal.status()).isEqualTo(503);
    assertThat(deleteWithToken(refusal.headers().get(WriteTokens.HEADER)).status()).isEqualTo(409);
  }

  @Test
  void clientIdThatIsNotUnicodeIsInvalid() throws IOException {
    ByteBuffer upsert = ByteBuffer.allocate(49).order(ByteOrder.LITTLE_ENDIAN);
    upsert.put("CPUP".getBytes(US_ASCII)).putInt(1).putInt(1).putInt(FakeCluster.DIMENSION);
    upsert.putLong(1).putInt(1).put((byte) 200);

    Reply binary = connection.callBinary("PUT /v1/points", upsert.array());
    Reply json = connection.call(DELETE, "{\"ids\":[1],\"client_id\":\"\\ud800\",\"sequence\":1}");

    assertThat(binary.getErrorMessage()).contains("client_id is not valid UTF-8");
    assertThat(json.getErrorMessage()).contains("client_id has an unpaired surrogate");
    assertThat(cluster.lastWrite).isNull();
  }

  private CompletableFuture<Long> captureLateNanos() {
    var lateNanos = new CompletableFuture<Long>();
    cluster.writeHandler =
        _ -> {
          lateNanos.complete(cluster.lastCaller.getNanosSinceWaiting());
          return CompletableFuture.completedFuture(null);
        };
    return lateNanos;
  }

  private Reply deleteWithToken(String token) throws IOException {
    return connection.call(DELETE, IDS, WriteTokens.HEADER + ": " + token);
  }
}
