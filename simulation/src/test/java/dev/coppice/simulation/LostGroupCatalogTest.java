package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only cell of the collection {@code blue} has lost two of its three voters. */
final class LostGroupCatalogTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1", "d:1", "e:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore client = cluster.connect(ADDRESSES);
  private final List<Server> lostServers;

  LostGroupCatalogTest() {
    for (String name : List.of("blue", "green")) {
      assertThat(changeCatalog(new CreateCollection(name, CollectionOptions.create(1)))).isEmpty();
    }
    assertThat(changeCatalog(new SetAlias("live", "blue"))).isEmpty();
    cluster.runSeconds(5);
    ClusterMap map = servers.getFirst().node.getContext().map();
    long lostLabel =
        Ids.createLabel(map.getCollections().resolveName("blue").getId(), Ids.FIRST_LABEL);
    lostServers =
        servers.stream()
            .filter(server -> map.getPlacement(lostLabel).hasNode(server.getNodeId()))
            .limit(2)
            .toList();
    lostServers.forEach(Server::kill);
    cluster.runSeconds(10);
  }

  @Test
  void aliasLeavesACollectionWithALostCell() {
    var operation = new SetAlias("live", "green");
    expectTimeout(operation);

    restartLostServers();
    assertThat(changeCatalog(operation)).isEmpty();
  }

  @Test
  void collectionWithALostCellIsDeleted() {
    changeCatalog(new DeleteAlias("live"));
    expectTimeout(new DeleteCollection("blue"));

    restartLostServers();
    assertThat(changeCatalog(new DeleteCollection("blue"))).contains("no collection has name=blue");
  }

  private void expectTimeout(CatalogOperation operation) {
    String error = changeCatalog(operation);
    expectFailure("has not finished before the timeout", () -> assertThat(error).isEmpty());
  }

  private void restartLostServers() {
    lostServers.forEach(server -> cluster.start(server.address, ADDRESSES, server.disk));
    cluster.runSeconds(10);
  }

  /** Returns the error, or an empty string. */
  private String changeCatalog(CatalogOperation operation) {
    return cluster.await(
        () ->
            client
                .changeCatalog(operation)
                .handle((_, failure) -> failure == null ? "" : failure.getMessage()));
  }
}
