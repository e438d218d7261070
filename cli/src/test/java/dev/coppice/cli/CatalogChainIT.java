package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.collection.StaleChangeException;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CollectionOptions;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the catalog that a callback starts, on a real process. */
final class CatalogChainIT {
  @TempDir Path directory;

  /** An expected failure: a refusal does not tell the client the new version of the name. */
  @Test
  void changeSucceedsAfterARefusedChangeOfItsName() throws Exception {
    var cluster = new TestCluster(directory);
    try {
      cluster.create(1, "--dimension", 1, "--id-shards", 1);
      try (CoppiceClient client = cluster.connect()) {
        var creation = new CreateCollection("tiles", CollectionOptions.create(1));
        var failure = new CompletableFuture<@Nullable Throwable>();

        var _ =
            client
                .changeCatalogAsync(new DeleteCollection("tiles"))
                .exceptionallyCompose(_ -> client.changeCatalogAsync(creation))
                .whenComplete((_, cause) -> failure.complete(cause));

        assertThat(failure.join()).as("the known issue no longer shows").isNotNull();
        assertThat(failure.join()).hasCauseInstanceOf(StaleChangeException.class);
      }
    } finally {
      cluster.destroy();
    }
  }
}
