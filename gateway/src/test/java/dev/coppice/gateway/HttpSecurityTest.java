package dev.coppice.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.protocol.net.CredentialFiles;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.security.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpSecurityTest {
  private static final String DELETE = "POST /v1/points/delete";
  private static final String IDS = "{\"ids\":[1]}";

  private final FakeCluster cluster = new FakeCluster();
  @TempDir private Path directory;

  @Test
  void listensOnlyOnLoopbackWithoutCredentials() {
    assertThatThrownBy(
            () -> HttpServer.start("0.0.0.0:0", TransportSecurity.createPlaintext(), cluster))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("without credentials");
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:80, http://localhost:80, 200",
    "127.0.0.1:80, http://127.0.0.1:80, 200",
    "[::1]:80, http://[::1]:80, 200",
    "[::1], , 200",
    "127.0.0.1:80, http://127.0.0.1:81, 403",
    "127.0.0.1:80, https://site.invalid, 403",
    "127.0.0.1:80, null, 403",
    "site.invalid:80, http://site.invalid:80, 403",
    "127.0.0.1.site.invalid, , 403",
    "0.0.0.0:80, , 403"
  })
  void refusesForeignPagesWithoutCredentials(String host, String origin, int expectedStatus)
      throws IOException {
    String[] headers =
        origin == null
            ? new String[] {"Host: " + host}
            : new String[] {"Host: " + host, "Origin: " + origin};
    try (var server = startServer(TransportSecurity.createPlaintext());
        var connection = new TestConnection(server)) {
      assertThat(connection.call("GET /v1/cluster", "", headers).status())
          .isEqualTo(expectedStatus);
      assertThat(connection.call(DELETE, IDS, headers).status()).isEqualTo(expectedStatus);
      assertThat(cluster.lastWrite != null).isEqualTo(expectedStatus == 200);
    }
  }

  @Test
  void requiresTlsAndTokenWithCredentials() throws IOException {
    Credentials.create(directory, List.of());
    try (var server = startServer(TransportSecurity.forNode(directory));
        var connection = connectWithTls(server);
        var writer = connectWithTls(server);
        var plaintext = new TestConnection(server)) {
      for (String path : List.of("/healthz", "/readyz")) {
        assertThat(connection.call("GET " + path, "").status()).isEqualTo(200);
      }
      for (String path : List.of("/v1/cluster", "/v1/points/1", "/metrics", "/openapi.json")) {
        assertThat(connection.call("GET " + path, "").status()).isEqualTo(401);
        assertThat(connection.call("GET " + path, "", "Authorization: Bearer x").getErrorCode())
            .isEqualTo("UNAUTHENTICATED");
      }
      String readOnly = createAuthorization(Role.READ_ONLY);
      assertThat(connection.call("GET /v1/cluster", "", readOnly).status()).isEqualTo(200);
      assertThat(connection.call(DELETE, IDS, readOnly).getErrorCode())
          .isEqualTo("PERMISSION_DENIED");
      assertThat(cluster.lastWrite).isNull();

      assertThat(writer.call(DELETE, IDS, createAuthorization(Role.READ_WRITE)).status())
          .isEqualTo(200);
      assertThat(writer.call(DELETE, IDS).status()).isEqualTo(401);
      assertThatThrownBy(() -> plaintext.call("GET /healthz", "")).isInstanceOf(IOException.class);
    }
  }

  private HttpServer startServer(TransportSecurity security) {
    return HttpServer.start(
        "127.0.0.1:0", security, cluster, () -> cluster, HttpLimits.createDefault());
  }

  private String createAuthorization(Role role) {
    return "Authorization: Bearer "
        + TransportSecurity.readToken(directory.resolve(CredentialFiles.getTokenFileName(role)));
  }

  private TestConnection connectWithTls(HttpServer server) throws IOException {
    return new TestConnection(
        createTlsFactory().createSocket(InetAddress.getLoopbackAddress(), server.getPort()));
  }

  private SSLSocketFactory createTlsFactory() throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve(CredentialFiles.CA_CERTIFICATE).toFile())
                .build();
    return context.context().getSocketFactory();
  }
}
