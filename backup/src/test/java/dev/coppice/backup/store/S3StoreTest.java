package dev.coppice.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.Repository;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configuration of S3 and its errors. {@code BackupIT} uses a real server. */
final class S3StoreTest {
  private static final String TARGET = "s3://bucket/prefix";
  private static final String SECRET = "hidden";
  private static final String LOCKED_KEY = "data/000001-00000000/0000000000000001";
  private static final String GARBAGE_KEY = "data/000001-00000000/0000000000000002";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://key:hidden@bucket/a",
        "s3://bucket/../hidden",
        "gs://hidden",
        "s3:/hidden",
        ""
      })
  void invalidTargetIsRefusedAndNotQuoted(String target) {
    assertThatThrownBy(() -> Targets.resolveTarget(target))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining(SECRET);
  }

  @Test
  void endpointAndCredentialsHaveNoDefaults() {
    assertThatThrownBy(() -> Targets.openStore(TARGET, Map.of()))
        .hasMessageContaining("AWS_ENDPOINT_URL");
    assertThatThrownBy(
            () ->
                Targets.openStore(TARGET, Map.of("AWS_ENDPOINT_URL", "http://a:hidden@127.0.0.1")))
        .hasMessageContaining("AWS_ENDPOINT_URL")
        .hasMessageNotContaining(SECRET);
    assertThatThrownBy(
            () -> Targets.openStore(TARGET, Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1")))
        .hasMessageContaining("AWS_ACCESS_KEY_ID");
  }

  @Test
  void refusalThatQuotesTheCredentialsOfAFileIsNotRepeated() throws IOException {
    var authorizations = new CopyOnWriteArrayList<String>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/bucket/prefix/key",
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          byte[] body =
              "<Error><Code>AccessDenied</Code><Message>%s</Message></Error>"
                  .formatted(authorizations.getLast())
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(403, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    Path file =
        Files.writeString(
            directory.resolve("credentials"),
            "[default]\naws_access_key_id = hidden-id\naws_secret_access_key = hidden-secret\n");
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "AWS_SHARED_CREDENTIALS_FILE",
            file.toString());
    try (ObjectStore store = Targets.openStore(TARGET, environment)) {
      assertThatThrownBy(() -> store.readObject("key", 0, 1))
          .hasMessageContaining("status=403, code=AccessDenied")
          .hasMessageNotContaining(SECRET)
          .rootCause()
          .hasMessageNotContaining(SECRET);
      assertThat(authorizations).singleElement().asString().contains("hidden-id");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void requestOutlastsAnOutageAndUsesRenewedCredentials() throws IOException {
    String profile = "[default]\naws_access_key_id = %s\naws_secret_access_key = secret\n";
    Path file = Files.writeString(directory.resolve("credentials"), profile.formatted("old-id"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    var requestCount = new AtomicInteger();
    server.createContext(
        "/bucket/prefix/key",
        exchange -> {
          Files.writeString(file, profile.formatted("new-id"));
          boolean isRenewed =
              exchange.getRequestHeaders().getFirst("Authorization").contains("new-id");
          // The SDK makes up to four attempts.
          exchange.sendResponseHeaders(
              requestCount.incrementAndGet() <= 4 ? 500 : isRenewed ? 204 : 403, -1);
          exchange.close();
        });
    server.start();
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "AWS_SHARED_CREDENTIALS_FILE",
            file.toString());
    try (ObjectStore store = Targets.openStore(TARGET, environment, Duration.ofSeconds(30))) {
      store.deleteObject("key");
      assertThat(requestCount).hasValue(5);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void uploadHasTheChecksumThatObjectLockNeeds() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      store.putObject("data/a", "abcdef".getBytes(UTF_8), 3);

      assertThat(bucket.checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }
  }

  @Test
  void pruneErasesTheVersionsOfItsDeletedObjectsOrFails() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      for (String key : List.of(LOCKED_KEY, GARBAGE_KEY, "data/notes.txt")) {
        store.putObject(key, new byte[1], 1);
      }
      store.deleteObject("data/notes.txt");
      var pruner = new BackupPruner(new Repository(store));

      bucket.lockedKey = LOCKED_KEY;
      assertThatThrownBy(() -> pruner.keepNewest(1))
          .hasMessageContainingAll("old versions", "count=1", LOCKED_KEY, "status=403");
      assertThat(bucket.getKeys()).containsExactly(LOCKED_KEY, "data/notes.txt");
      assertThat(store.listObjects("data/")).isEmpty();

      bucket.lockedKey = "";
      pruner.keepNewest(1);
      assertThat(bucket.getKeys()).containsExactly("data/notes.txt");
    }
  }

  @Test
  void onlyABucketWithVersionsNeedsThePermissionToListThem() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      bucket.refusesVersionListing = true;
      var pruner = new BackupPruner(new Repository(store));
      pruner.keepNewest(1);

      store.putObject(GARBAGE_KEY, new byte[1], 1);

      assertThatThrownBy(() -> pruner.keepNewest(1))
          .hasMessageContainingAll("versions", "status=403");
    }
  }
}
