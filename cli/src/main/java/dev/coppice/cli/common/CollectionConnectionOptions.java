package dev.coppice.cli.common;

import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.CollectionSpec;
import picocli.CommandLine.Option;

/** The options of a command that reads or writes points. Use it as a picocli mixin. */
public final class CollectionConnectionOptions extends ConnectionOptions {
  @Option(
      names = "--collection",
      paramLabel = "NAME",
      description = "The collection, or an alias of it (default: ${DEFAULT-VALUE}).")
  private String collectionName = CollectionSpec.DEFAULT_NAME;

  @Override
  public ClientOptions toClientOptions() {
    return super.toClientOptions().withCollection(collectionName);
  }

  /** The client stays with the collection that the name stands for now. */
  @Override
  public CoppiceClient connect() {
    CoppiceClient client = super.connect();
    try {
      return client.fixCollection();
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
