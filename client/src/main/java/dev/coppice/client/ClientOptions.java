package dev.coppice.client;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.net.TransportSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * How a client connects.
 *
 * @param seeds the addresses ({@code host:port}) of any nodes; one reachable node is enough
 * @param timeout the deadline of each request, retries included
 * @param clusterId the only cluster to connect to, or 0 for that of the seeds, which must agree
 * @param collectionName the collection or alias that the client addresses
 */
public record ClientOptions(
    List<String> seeds,
    Duration timeout,
    TransportSecurity security,
    long clusterId,
    String collectionName) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  public ClientOptions {
    if (seeds.isEmpty()) {
      throw Limits.createInvalidArgument("seeds is empty; give at least one host:port");
    }
    Limits.checkTimeout(timeout.toMillis());
    CatalogOperation.checkName(collectionName);
    seeds = List.copyOf(seeds);
  }

  public ClientOptions(
      List<String> seeds, Duration timeout, TransportSecurity security, long clusterId) {
    this(seeds, timeout, security, clusterId, CollectionSpec.DEFAULT_NAME);
  }

  public ClientOptions(List<String> seeds, Duration timeout, TransportSecurity security) {
    this(seeds, timeout, security, 0);
  }

  /** Returns the options for a cluster without credentials. */
  public static ClientOptions create(List<String> seeds) {
    return new ClientOptions(seeds, DEFAULT_TIMEOUT, TransportSecurity.createPlaintext());
  }

  public ClientOptions withTimeout(Duration newTimeout) {
    return new ClientOptions(seeds, newTimeout, security, clusterId, collectionName);
  }

  /** Returns options that accept only the cluster with this {@link CoppiceClient#getClusterId}. */
  public ClientOptions withClusterId(long newClusterId) {
    return new ClientOptions(seeds, timeout, security, newClusterId, collectionName);
  }

  /** Returns options that use TLS, trust {@code caCertificate} and present {@code token}. */
  public ClientOptions withCredentials(Path caCertificate, String token) {
    return new ClientOptions(
        seeds,
        timeout,
        TransportSecurity.forClient(caCertificate, token),
        clusterId,
        collectionName);
  }

  public ClientOptions withCollection(String name) {
    return new ClientOptions(seeds, timeout, security, clusterId, name);
  }
}
