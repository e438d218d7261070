package dev.coppice.gateway;

import static dev.coppice.gateway.TestConnection.formatHead;
import static dev.coppice.gateway.TestConnection.formatRequest;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The redirect of a write without a token, and the ids that a failed write lists. */
@Timeout(60)
final class WriteEndpointTest {
  private static final String UPSERT = "POST /v1/points/upsert";
  private static final String PUT = "PUT /v1/points";
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1,2,2]}";
  private static final String POINTS =
      "{\"points\":[{\"id\":1,\"vector\":[1,2,3]},{\"id\":2,\"vector\":[4,5,6]}]}";
  private static final String REFUSED_IDS = "\"refused_ids\":[\"1\",\"2\"],\"unknown_ids\":[]";
  private static final String UNKNOWN_IDS = "\"refused_ids\":[],\"unknown_ids\":[\"1\",\"2\"]";
  private static final long[] NO_IDS = {};

  private final FakeCluster cluster = new FakeCluster();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final HttpServer server =
      HttpServer.start(
          "127.0.0.1:0",
          TransportSecurity.createPlaintext(),
          cluster,
          () -> cluster,
          HttpLimits.createDefault());
  private final TestConnection connection = new TestConnection(server);

  WriteEndpointTest() throws IOException {}

  @AfterEach
  void closeServer() throws IOException {
    connection.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPSERT, PUT, DELETE})
  void writeWithoutATokenStoresNothingUntilItsRedirectIsFollowed(String target) throws IOException {
    String body = getBody(target).replaceFirst("}$", ",\"client_id\":\"a\",\"sequence\":5}");
    for (String attemptBody : new String[] {getBody(target), body}) {
      cluster.lastWrite = null;

      Reply redirect = connection.callOnce(target, attemptBody);

      assertThat(redirect.status()).isEqualTo(307);
      assertThat(redirect.getErrorCode()).isEqualTo("WRITE_TOKEN_REQUIRED");
      assertThat(redirect.getLocation()).startsWith("?write_token=");
      assertThat(cluster.lastWrite).isNull();
      assertThat(connection.callOnce(target + redirect.getLocation(), attemptBody).status())
          .isEqualTo(200);
    }
    assertThat(cluster.lastWrite.identity()).isEqualTo(new WriteIdentity("a", 5));
    assertThat(cluster.failureCount).hasValue(0);
  }

  @Test
  void tokenInTheHeaderOfARedirectIsUsable() throws IOException {
    String token = connection.callOnce(DELETE, IDS).headers().get(WriteTokens.HEADER);

    assertThat(connection.callOnce(DELETE, IDS, WriteTokens.HEADER + ": " + token).status())
        .isEqualTo(200);
  }

  @Test
  void invalidWriteIsNotRedirected() throws IOException {
    assertThat(connection.callOnce(UPSERT, POINTS.replace("5,6", "5")).status()).isEqualTo(400);
  }

  @Test
  void isolatedNodeRefusesAWriteWithoutAToken() throws IOException {
    cluster.isIsolated = true;

    Reply refusal = connection.callOnce(DELETE, IDS);

    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.getText()).contains(REFUSED_IDS);
  }

  @Test
  void staleTokenOfTheUrlIsRenewedThreeTimes() throws IOException {
    failWrites(new long[] {1, 2}, NO_IDS);

    Reply refusal = connection.call(DELETE, IDS);

    assertThat(attemptCount).hasValue(4);
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.getText()).contains(REFUSED_IDS);
  }

  @ParameterizedTest
  @CsvSource({"false, 409", "true, 503"})
  void writeIsNotRedirectedAgainIfARowMayHaveBeenAccepted(boolean isUnknown, int expectedStatus)
      throws IOException {
    failWrites(new long[] {2, 2}, isUnknown ? new long[] {1} : NO_IDS);

    Reply refusal = connection.call(DELETE, IDS);

    assertThat(attemptCount).hasValue(1);
    assertThat(refusal.status()).isEqualTo(expectedStatus);
    assertThat(refusal.getJson().at("/error/refused_ids/0").asString()).isEqualTo("2");
  }

  @Test
  void staleTokenOfTheHeaderIsNotRedirected() throws IOException {
    String location = connection.callOnce(DELETE, IDS).getLocation();
    failWrites(new long[] {1, 2}, NO_IDS);

    for (String target : new String[] {DELETE, DELETE + location}) {
      Reply refusal = connection.callOnce(target, IDS, connection.fetchTokenHeader());
      assertThat(refusal.getErrorCode()).isEqualTo("STALE_WRITE_TOKEN");
      assertThat(refusal.getText()).contains(REFUSED_IDS);
    }
  }

  /** The Python client of 0.6.0 starts with this token, and follows no redirect. */
  @Test
  void tokenOfZerosIsRefusedWithAUsableOne() throws IOException {
    Reply refusal = connection.callOnce(DELETE, IDS, WriteTokens.HEADER + ": " + "0".repeat(48));

    assertThat(refusal.status()).isEqualTo(409);
    assertThat(cluster.lastWrite).isNull();
    String header = WriteTokens.HEADER + ": " + refusal.headers().get(WriteTokens.HEADER);
    assertThat(connection.callOnce(DELETE, IDS, header).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "attempt=1, attempt=0",
    "attempt=1, attempt=5",
    "attempt=1, attempt=%z",
    "attempt=1, attempt=1&attempt=1",
    "attempt=1, attempt=1&k=1",
    "attempt=1, k=1",
    "write_token=, write_token=x"
  })
  void changedLocationIsInvalid(String original, String replacement) throws IOException {
    String location = connection.callOnce(DELETE, IDS).getLocation();

    Reply refusal = connection.callOnce(DELETE + location.replace(original, replacement), IDS);

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(cluster.lastWrite).isNull();
  }

  /** A proxy that permits only some paths must not be bypassed. */
  @ParameterizedTest
  @ValueSource(strings = {"/v1/search", "/v1/", "/dashboard/", "/"})
  void queryOfARedirectTurnsNoOtherPathIntoAWrite(String path) throws IOException {
    String location = connection.callOnce(DELETE, IDS).getLocation();

    assertThat(connection.callOnce("POST " + path + location, IDS).status()).isBetween(400, 405);
    assertThat(cluster.lastWrite).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPSERT, PUT, DELETE})
  void httpClientOfTheJdkFollowsTheRedirect(String target) throws Exception {
    String[] methodAndPath = target.split(" ", 2);
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + server.getPort() + methodAndPath[1]))
            .method(methodAndPath[0], HttpRequest.BodyPublishers.ofString(getBody(target)))
            .build();

    try (var client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);
    }
    assertThat(cluster.lastWrite.ids()).contains(1, 2);
  }

  @Test
  void unresolvedLocationIsAValidTarget() throws IOException {
    String location = connection.callOnce(DELETE, IDS).getLocation();

    assertThat(connection.callOnce("POST " + location, IDS).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"curl/8.5.0, 1, close", "Wget/1.21.3, 0, keep-alive"})
  void redirectIsTruncatedOnlyForCurl(
      String userAgent, int expectedMissingBytes, String expectedHeader) throws IOException {
    Reply redirect = connection.callOnce(DELETE, IDS, "User-Agent: " + userAgent);

    assertThat(redirect.getErrorMessage()).contains("curl -L");
    assertThat(redirect.headers())
        .containsEntry("connection", expectedHeader)
        .containsEntry(
            "content-length", String.valueOf(redirect.body().length + expectedMissingBytes));
  }

  @Test
  void redirectFollowsTheBodyOfARequestThatExpectsContinue() throws IOException {
    connection.send(formatHead(DELETE, IDS.length(), "Expect: 100-continue"));
    assertThat(connection.readHead().status()).isEqualTo(100);
    connection.send(IDS);

    assertThat(connection.readReply().status()).isEqualTo(307);
  }

  @Test
  void eachPipelinedWriteIsRedirected() throws IOException {
    connection.send(formatRequest(UPSERT, POINTS) + formatRequest(DELETE, IDS));

    assertThat(connection.readReply().getLocation()).endsWith("upsert");
    assertThat(connection.readReply().getLocation()).endsWith("delete");
    assertThat(cluster.lastWrite).isNull();
  }

  /** The caller sees only the second response, as when a library or proxy has lost the first. */
  @ParameterizedTest
  @CsvSource({PUT + ", 504", UPSERT + ", 503"})
  void onlyPutListsItsIdsAsUnknownAfterARefusal(String target, int expectedStatus)
      throws IOException {
    String host = "Host: 127.0.0.1:" + server.getPort();
    assertThat(connection.call(target, POINTS, host).status()).isEqualTo(200);
    cluster.isReady = false;

    Reply reply = connection.call(target, POINTS, host);

    assertThat(reply.status()).isEqualTo(expectedStatus);
    assertThat(reply.getText()).contains(target.equals(PUT) ? UNKNOWN_IDS : REFUSED_IDS);
  }

  @Test
  void putWithAStaleTokenListsOnlyItsUnacknowledgedIdsAsUnknown() throws IOException {
    failWrites(new long[] {2}, NO_IDS);

    Reply reply = connection.callOnce(PUT, POINTS, connection.fetchTokenHeader());

    assertThat(reply.getErrorCode()).isEqualTo("STALE_WRITE_TOKEN");
    assertThat(reply.getText()).contains("\"refused_ids\":[],\"unknown_ids\":[\"2\"]");
  }

  /** Makes every write fail as stale. */
  private void failWrites(long[] refusedIds, long[] unknownIds) {
    cluster.writeHandler =
        _ -> {
          attemptCount.incrementAndGet();
          return failedFuture(
              new WriteException(ErrorCode.UNAVAILABLE, "", refusedIds, unknownIds, true));
        };
  }

  private static String getBody(String target) {
    return target.equals(DELETE) ? IDS : POINTS;
  }

  @Test
  void openWriteAndLookupStopRetryingOnceTheNodeIsIsolated() throws Exception {
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    var lookupCaller = new CompletableFuture<LookupCaller>();
    cluster.scrollHandler =
        caller -> {
          lookupCaller.complete(caller);
          return writeCompletion.thenApply(
              _ -> new PointPage(new PointBatch(NO_IDS, new float[0]), null));
        };
    try (var reader = new TestConnection(server)) {
      connection.send(TestConnection.formatRequest(DELETE, IDS, connection.fetchTokenHeader()));
      reader.send(TestConnection.formatRequest("POST /v1/points/scroll", "{}"));
      writeStart.get();
      assertThat(cluster.lastCaller.isAbandoned()).isFalse();
      assertThat(lookupCaller.get().isAbandoned()).isFalse();

      cluster.isIsolated = true;

      assertThat(cluster.lastCaller.isAbandoned()).isTrue();
      assertThat(lookupCaller.get().isAbandoned()).isTrue();
    } finally {
      writeCompletion.complete(null);
    }
  }
}
