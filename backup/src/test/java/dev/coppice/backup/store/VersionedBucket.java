package dev.coppice.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** An S3 server on loopback with versioning. */
final class VersionedBucket implements AutoCloseable {
  private record Version(String key, String id, boolean isDeleteMarker) {}

  private static final String PREFIX = "prefix/";

  final List<String> checksums = new CopyOnWriteArrayList<>();
  volatile String lockedKey = "";
  volatile boolean refusesVersionListing;

  /** Gets a delete marker, as from another tool, at the next DELETE of any key. */
  volatile String concurrentlyDeletedKey = "";

  private final List<Version> versions = new CopyOnWriteArrayList<>();
  private final Map<String, byte[]> contentsByKey = new ConcurrentHashMap<>();
  private final HttpServer server;
  private int requestCount;

  VersionedBucket() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/bucket", this::handleRequest);
    server.start();
  }

  ObjectStore openStore() {
    return Targets.openStore(
        "s3://bucket/" + PREFIX,
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort(),
            "AWS_ACCESS_KEY_ID", "id",
            "AWS_SECRET_ACCESS_KEY", "secret"));
  }

  /** Returns the keys that have a version or a delete marker. */
  List<String> getKeys() {
    return versions.stream().map(each -> each.key().substring(PREFIX.length())).distinct().toList();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
    var parameters = new HashMap<String, String>();
    for (String pair : Objects.toString(exchange.getRequestURI().getQuery(), "").split("&", -1)) {
      parameters.put(pair.replaceFirst("=.*", ""), pair.replaceFirst(".*=", ""));
    }
    String method = exchange.getRequestMethod();
    if (method.equals("GET") && isDeleted(key)) {
      sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else if (method.equals("GET") && !key.isEmpty()) {
      byte[] content = Objects.requireNonNull(contentsByKey.get(key));
      exchange.sendResponseHeaders(200, content.length);
      exchange.getResponseBody().write(content);
      exchange.close();
    } else if (method.equals("GET")) {
      sendListing(exchange, parameters.get("prefix"), parameters.containsKey("versions"));
    } else if (parameters.containsKey("versionId")) {
      boolean isRefused =
          versions.contains(new Version(PREFIX + lockedKey, parameters.get("versionId"), false));
      versions.removeIf(each -> !isRefused && each.id().equals(parameters.get("versionId")));
      sendResponse(exchange, isRefused ? 403 : 204, "");
    } else {
      if (method.equals("DELETE") && !concurrentlyDeletedKey.isEmpty()) {
        versions.add(new Version(PREFIX + concurrentlyDeletedKey, "v" + requestCount++, true));
        concurrentlyDeletedKey = "";
      }
      contentsByKey.put(key, body);
      checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
      versions.add(new Version(key, "v" + requestCount++, method.equals("DELETE")));
      exchange.getResponseHeaders().add("x-amz-version-id", versions.getLast().id());
      sendResponse(exchange, 200, "");
    }
  }

  private void sendListing(HttpExchange exchange, String prefix, boolean listsVersions)
      throws IOException {
    if (listsVersions && refusesVersionListing) {
      sendResponse(exchange, 403, "");
      return;
    }
    String entries =
        versions.stream()
            .filter(
                each -> each.key().startsWith(prefix) && (listsVersions || !isDeleted(each.key())))
            .map(
                each ->
                    "<%1$s><Key>%2$s</Key><VersionId>%3$s</VersionId><Size>%4$d</Size></%1$s>"
                        .formatted(
                            listsVersions
                                ? (each.isDeleteMarker() ? "DeleteMarker" : "Version")
                                : "Contents",
                            each.key(),
                            each.id(),
                            Objects.requireNonNull(contentsByKey.get(each.key())).length))
            .collect(joining());
    sendResponse(
        exchange, 200, "<Result><IsTruncated>false</IsTruncated>%s</Result>".formatted(entries));
  }

  private boolean isDeleted(String key) {
    return versions.stream().anyMatch(each -> each.key().equals(key) && each.isDeleteMarker());
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
