package dev.coppice.cli.common;

import dev.coppice.bench.workload.Ranges;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.net.TransportSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. Use it as a picocli mixin. */
public class ConnectionOptions {
  private static final String TOKEN_VARIABLE = "COPPICE_TOKEN";

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      defaultValue =
          "${env:COPPICE_SEEDS:-127.0.0.1:" + LocalClusterOptions.DEFAULT_BASE_PORT + "}",
      description = "Any nodes of the cluster (default: ${DEFAULT-VALUE}; variable COPPICE_SEEDS).")
  private List<String> seeds = List.of();

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Connect only to the cluster with this id (default: that of the seeds).")
  private String clusterId = "0";

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "The CA certificate of a cluster with credentials. Turns on TLS.")
  private @Nullable Path caCertificate;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "The file with the access token (default: the variable " + TOKEN_VARIABLE + ").")
  private @Nullable Path tokenFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The deadline of each request, retries included (default: ${DEFAULT-VALUE}).")
  private double timeoutSeconds;

  public ConnectionOptions() {
    this(ClientOptions.DEFAULT_TIMEOUT);
  }

  public ConnectionOptions(Duration defaultTimeout) {
    timeoutSeconds = defaultTimeout.toSeconds();
  }

  public ClientOptions toClientOptions() {
    Ranges.checkRange("--timeout", timeoutSeconds, 0.001, Limits.MAX_TIMEOUT_MILLIS / 1000.0);
    long timeoutMillis = Math.round(timeoutSeconds * 1000);
    ClientOptions options =
        ClientOptions.create(seeds)
            .withTimeout(Duration.ofMillis(timeoutMillis))
            .withClusterId(parseClusterId());
    if (caCertificate != null) {
      return options.withCredentials(caCertificate, readToken());
    }
    if (tokenFile != null) {
      throw new IllegalArgumentException(
          "--token-file needs --ca-certificate, because a token is sent only over TLS");
    }
    return options;
  }

  public CoppiceClient connect() {
    return CoppiceClient.connect(toClientOptions());
  }

  private long parseClusterId() {
    if (!clusterId.matches("\\p{XDigit}{1,16}")) {
      throw new IllegalArgumentException(
          "--cluster-id=%s is not up to 16 hexadecimal digits".formatted(clusterId));
    }
    return Long.parseUnsignedLong(clusterId, 16);
  }

  private String readToken() {
    if (tokenFile != null) {
      return TransportSecurity.readToken(tokenFile);
    }
    String token = System.getenv(TOKEN_VARIABLE);
    if (token == null) {
      throw new IllegalArgumentException(
          "--ca-certificate needs a token, from --token-file or the variable " + TOKEN_VARIABLE);
    }
    return token;
  }
}
