package dev.coppice.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.write.WriteTarget;
import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.net.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the gateway tells the routing client about the caller of a write. */
@Timeout(60)
final class HttpWriteOrderTest {
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";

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
  void writeCarriesOnlyTheShardTokensThatItsTokenStandsFor() throws IOException {
    String token = connection.call("GET /healthz", "").headers().get(WriteTokens.HEADER);

    assertThat(deleteWithToken(token).status()).isEqualTo(200);

    assertThat(cluster.lastCaller.getFinalToken(0)).isEqualTo(FakeCluster.SHARD_TOKEN);
    assertThat(cluster.lastCaller.getFinalToken(1)).isEqualTo(WriteToken.NONE);
    assertThat(cluster.lastCaller.getTurnKey()).isZero();
    assertThat(cluster.refreshedIds).isEmpty();
    cluster.lastCaller.recordToken(1, FakeCluster.SHARD_TOKEN);
    assertThat(cluster.recordedTokens).containsEntry(1, FakeCluster.SHARD_TOKEN);
  }

  /** An orderly close looks like a half-close, whose sender still waits. */
  @Test
  void writeIsAbandonedOnceItsCallerHasResetTheConnection() throws Exception {
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoLinger(true, 0);
    try (var caller = new TestConnection(socket)) {
      caller.send(TestConnection.formatRequest(DELETE, IDS, caller.fetchTokenHeader()));
      writeStart.join();
      assertThat(cluster.lastCaller.isAbandoned()).isFalse();
    }

    while (!cluster.lastCaller.isAbandoned()) {
      Thread.sleep(10);
    }
    writeCompletion.complete(null);
  }

  @Test
  void deleteByFilterIsAbandonedOnceItsCallerHasClosedTheConnection() throws Exception {
    var writeStart = new CompletableFuture<Void>();
    var writeCompletion = new CompletableFuture<Void>();
    cluster.writeHandler =
        _ -> {
          writeStart.complete(null);
          return writeCompletion;
        };
    try (var caller = new TestConnection(server)) {
      String body = "{\"filter\":{\"has_id\":[1]}}";
      caller.send(TestConnection.formatRequest(DELETE, body, caller.fetchTokenHeader()));
      writeStart.get();
      assertThat(cluster.lastCaller.isAbandoned()).isFalse();
    }
    while (!cluster.lastCaller.isAbandoned()) {
      Thread.sleep(10);
    }
    writeCompletion.complete(null);
  }

  @Test
  void turnKeyOfARedirectSurvivesARenewal() {
    var tokens = new WriteTokens(cluster);
    var write = new Write.Delete(new long[] {1}, null);
    String token = tokens.issueToken(cluster, write).join();
    var target = new WriteTarget(cluster.getRecord(), /* isFormer= */ false);
    assertThat(cluster.refreshedIds).containsExactly(1);
    tokens.write(cluster, target, write, token, () -> false).join();
    long turnKey = cluster.lastCaller.getTurnKey();

    tokens
        .write(
            cluster, target, write, WriteTokens.copyTurnKey(token, tokens.getToken()), () -> false)
        .join();

    assertThat(cluster.lastCaller.getTurnKey()).isEqualTo(turnKey).isNotZero();
  }

  @Test
  void retryHasTheDateOfItsFirstToken() throws IOException {
    var tokens = new WriteTokens(cluster);
    var first = new FirstAttempt(1000, 3, /* mayHaveEffect= */ false);
    cluster.date = first;
    String firstToken = tokens.getToken();
    cluster.date = new FirstAttempt(2000, 4, /* mayHaveEffect= */ false);

    assertThat(deleteWithToken(firstToken).status()).isEqualTo(200);
    assertThat(cluster.lastCaller.getFirstAttempt()).isEqualTo(first);
    assertThat(deleteWithToken(tokens.getToken() + ", " + firstToken).status()).isEqualTo(200);
    assertThat(cluster.lastCaller.getFirstAttempt()).isEqualTo(first.withPossibleEffect());
  }

  @Test
  void tokenOfZerosIsRefusedWithAFreshOne() throws IOException {
    Reply refusal = deleteWithToken("0".repeat(48));

    assertThat(cluster.refreshedIds).containsExactly(1);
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

    Reply refusal = deleteWithToken(WriteTokens.formatToken(new HttpToken(123, 1, 1)));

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
