package dev.coppice.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway tells the routing client about the caller of a write. */
@Timeout(60)
final class HttpWriteOrderTest {
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";
  private static final long TOKEN_AGE_NANOS = HOURS.toNanos(1);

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
  void callerCountsAsWaitingUntilItsTokenWasIssued() throws IOException {
    String token = connection.call("GET /healthz", "").headers().get(WriteTokens.HEADER);
    cluster.clockNanos = 1 + TOKEN_AGE_NANOS;

    assertThat(deleteWithToken(token).status()).isEqualTo(200);

    assertThat(cluster.lastCaller.getNanosSinceWaiting())
        .isBetween(TOKEN_AGE_NANOS, TOKEN_AGE_NANOS * 33 / 32);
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
  void malformedTokenIsInvalid() throws IOException {
    assertThat(deleteWithToken("abc").status()).isEqualTo(400);
    assertThat(cluster.lastWrite).isNull();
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

  private Reply deleteWithToken(String token) throws IOException {
    return connection.call(DELETE, IDS, WriteTokens.HEADER + ": " + token);
  }
}
