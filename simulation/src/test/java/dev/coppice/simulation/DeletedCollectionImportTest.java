package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.AdminCalls;
import dev.coppice.client.ClientCore;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CollectionOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeletedCollectionImportTest {
  @Test
  void planForADeletedCollectionFailsAtOnce() {
    var cluster = new ManualCluster(1);
    List<String> addresses = List.of("a0:1", "a1:1", "a2:1");
    cluster.foundCluster(addresses, 3);
    ClientCore admin = cluster.connect(addresses);
    cluster.await(
        () -> admin.changeCatalog(new CreateCollection("c", CollectionOptions.create(2))));
    ClientCore client = cluster.connect(addresses);
    ClientCore importer = cluster.await(() -> client.getCollection("c").fixCollection());
    cluster.await(() -> admin.changeCatalog(new DeleteCollection("c")));
    cluster.runSeconds(5);
    cluster.await(client::listCollections); // The importer's map learns of the deletion.

    var result =
        cluster.startRequest(
            () -> AdminCalls.partition(importer, new BulkPlan(List.of(), List.of())));
    cluster.runSeconds(5);

    assertThat(result).isCompletedExceptionally();
    assertThat(result.exceptionNow()).hasMessageContaining("collection c was deleted");
  }
}
