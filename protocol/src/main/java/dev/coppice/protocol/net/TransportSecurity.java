package dev.coppice.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.protocol.runtime.Role;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How a process encrypts connections and authenticates peers. Immutable.
 *
 * <p>The binary protocol trusts any certificate that the cluster's private CA has signed, without a
 * host-name check, so that nodes can be added without new certificates.
 */
public final class TransportSecurity {
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int MAX_TOKEN_LENGTH = 256;

  /** What only a node has. */
  private record ServerCredentials(
      SslContext binaryContext,
      SslContext httpContext,
      Map<Role, List<byte[]>> tokens,
      long expiryMillis) {}

  private final @Nullable SslContext clientContext;
  private final String ownToken;
  private final @Nullable ServerCredentials server;

  private TransportSecurity(
      @Nullable SslContext clientContext, String ownToken, @Nullable ServerCredentials server) {
    this.clientContext = clientContext;
    this.ownToken = ownToken;
    this.server = server;
  }

  /**
   * No encryption, and every peer has the role {@code NODE}. A node then listens only on loopback.
   */
  public static TransportSecurity createPlaintext() {
    return new TransportSecurity(null, "", null);
  }

  /**
   * TLS 1.3 with the files that {@link CredentialFiles} names.
   *
   * @throws IllegalArgumentException if a file is missing or invalid
   */
  public static TransportSecurity forNode(Path credentialsDirectory) {
    var caCertificate = credentialsDirectory.resolve(CredentialFiles.CA_CERTIFICATE).toFile();
    var certificate = credentialsDirectory.resolve(CredentialFiles.NODE_CERTIFICATE).toFile();
    var key = credentialsDirectory.resolve(CredentialFiles.NODE_KEY).toFile();
    Map<Role, List<byte[]>> tokens = new EnumMap<>(Role.class);
    for (Role role : CredentialFiles.TOKEN_ROLES) {
      Path tokenFile = credentialsDirectory.resolve(CredentialFiles.getTokenFileName(role));
      tokens.put(role, readTokens(tokenFile).stream().map(token -> token.getBytes(UTF_8)).toList());
    }
    SslContext binaryContext =
        buildContext(
            SslContextBuilder.forServer(certificate, key)
                .trustManager(caCertificate)
                .clientAuth(ClientAuth.OPTIONAL));
    SslContext httpContext = buildContext(SslContextBuilder.forServer(certificate, key));
    SslContext clientContext =
        buildContext(createClientBuilder(caCertificate.toPath()).keyManager(certificate, key));
    return new TransportSecurity(
        clientContext,
        "",
        new ServerCredentials(
            binaryContext,
            httpContext,
            tokens,
            Math.min(readExpiry(certificate, false), readExpiry(caCertificate, true))));
  }

  /** A chain ends with its first certificate to expire, and a set of CAs with its last. */
  private static long readExpiry(File file, boolean isAnyEnough) {
    try (InputStream input = new FileInputStream(file)) {
      LongSummaryStatistics expiries =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .mapToLong(
                  entry -> ((X509Certificate) entry).getNotAfter().toInstant().toEpochMilli())
              .summaryStatistics();
      return isAnyEnough ? expiries.getMax() : expiries.getMin();
    } catch (IOException | CertificateException cause) {
      throw new IllegalArgumentException(
          "cannot read the certificates in %s: %s".formatted(file, cause), cause);
    }
  }

  /**
   * TLS 1.3 to the nodes that {@code caCertificate} has signed, authenticating with {@code token}.
   *
   * @throws IllegalArgumentException if the certificate is missing or either argument is invalid
   */
  public static TransportSecurity forClient(Path caCertificate, String token) {
    return new TransportSecurity(
        buildContext(createClientBuilder(caCertificate)), parseToken(token, "the token"), null);
  }

  /**
   * Returns the first token in {@code tokenFile}, without surrounding whitespace.
   *
   * @throws IllegalArgumentException if the file cannot be read or holds no valid token
   */
  public static String readToken(Path tokenFile) {
    return readTokens(tokenFile).getFirst();
  }

  /** A file has a token on each line, so that a node can accept a token and its replacement. */
  private static List<String> readTokens(Path tokenFile) {
    try {
      return Arrays.stream(Files.readString(tokenFile).strip().split("\\R\\s*", -1))
          .map(line -> parseToken(line, "the token in " + tokenFile))
          .toList();
    } catch (IOException cause) {
      throw new IllegalArgumentException(
          "cannot read the token file %s: %s".formatted(tokenFile, cause), cause);
    }
  }

  public boolean isPlaintext() {
    return clientContext == null;
  }

  /** Returns when a node's certificate or its CA expires, or 0 if this is not a node with TLS. */
  public long getCertificateExpiryMillis() {
    return server == null ? 0 : server.expiryMillis();
  }

  /** Returns the context for a node's HTTPS server, which asks for no client certificate. */
  public Optional<SslContext> getHttpServerContext() {
    return Optional.ofNullable(server).map(ServerCredentials::httpContext);
  }

  /**
   * Returns the role of {@code token}, in a time that does not depend on the valid tokens. In
   * plaintext every token, even an empty one, has the role {@code NODE}.
   */
  public Optional<Role> authenticate(String token) {
    if (server == null) {
      return isPlaintext() ? Optional.of(Role.NODE) : Optional.empty();
    }
    byte[] candidate = token.getBytes(UTF_8);
    Role role = null;
    for (Map.Entry<Role, List<byte[]>> entry : server.tokens().entrySet()) {
      for (byte[] validToken : entry.getValue()) {
        if (MessageDigest.isEqual(candidate, validToken)) {
          role = entry.getKey();
        }
      }
    }
    return Optional.ofNullable(role);
  }

  /**
   * Throws {@link IllegalArgumentException} unless a server may listen on the resolved {@code
   * address}.
   */
  public void checkListenAddress(InetSocketAddress address) {
    if (server == null && !(isPlaintext() && address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          ("refusing to listen on %s without credentials: use a loopback address, or run"
                  + " `coppice credentials DIR` and start the node with --credentials DIR")
              .formatted(new HostAndPort(address.getHostString(), address.getPort())));
    }
  }

  Optional<SslContext> getClientContext() {
    return Optional.ofNullable(clientContext);
  }

  Optional<SslContext> getBinaryServerContext() {
    return Optional.ofNullable(server).map(ServerCredentials::binaryContext);
  }

  String getOwnToken() {
    return ownToken;
  }

  private static String parseToken(String text, String description) {
    String token = text.strip();
    int length = token.getBytes(UTF_8).length;
    if (length < MIN_TOKEN_LENGTH || length > MAX_TOKEN_LENGTH) {
      throw new IllegalArgumentException(
          "%s has %d bytes; expected %d to %d"
              .formatted(description, length, MIN_TOKEN_LENGTH, MAX_TOKEN_LENGTH));
    }
    return token;
  }

  private static SslContextBuilder createClientBuilder(Path caCertificate) {
    return SslContextBuilder.forClient()
        .trustManager(caCertificate.toFile())
        .endpointIdentificationAlgorithm(null);
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.protocols(SslProtocols.TLS_v1_3).build();
    } catch (SSLException cause) {
      throw new UncheckedIOException("cannot set up TLS: " + cause.getMessage(), cause);
    }
  }
}
