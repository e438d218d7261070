package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs of 0.7.0 whose fixes need the feature level that the end of the upgrade enables. */
final class UpgradeKnownIssuesTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  @Test
  void retryThroughAnAliasStaysInItsCollectionDuringAnUpgrade() {
    var cluster = new ManualCluster(1);
    new OldNodeStub(cluster).foundCluster(ADDRESSES);
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("blue", CollectionOptions.create(1))));
    ClientCore writer = client.getCollection("live");

    for (String target : List.of("blue", "default")) {
      cluster.await(() -> client.changeCatalog(new SetAlias("live", target)));
      cluster.await(() -> writer.get(1));
      cluster.await(
          () -> writer.upsert(new long[] {1}, new float[1], new WriteIdentity("caller", 1)));
    }

    assertThat(cluster.await(() -> client.getCollection("blue").get(1))).isPresent();
    boolean isInSecondTarget = cluster.await(() -> client.get(1)).isPresent();
    KnownIssue.expectFailure(() -> assertThat(isInSecondTarget).isFalse());
  }
}
