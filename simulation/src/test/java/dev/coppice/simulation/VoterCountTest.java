package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of a group follow from the cluster's members, whichever of them seem to be up. */
final class VoterCountTest {
  @Test
  void newCollectionHasTwoVotersAlthoughTheDirectoryListsOneNodeAsUp() {
    var cluster = new ManualCluster(1);
    List<String> addresses = List.of("a", "b", "c");
    List<Server> servers = cluster.foundCluster(addresses, 3);
    Server leader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    ClientCore client = cluster.connect(List.of(leader.address));
    ClusterMap map = leader.node.getContext().map();
    cluster.network.addRule(
        (source, _, type) ->
            type.equals("NodeReport") && !source.equals(leader.address)
                ? SimulatedNetwork.Rule.DROP
                : 0,
        SECONDS.toNanos(10));
    cluster.waitUntil(
        () ->
            map.getNodes().stream().map(NodeRecord::state).filter(NodeState.UP::equals).count()
                == 1);

    cluster.await(
        () -> client.changeCatalog(new CreateCollection("c", CollectionOptions.create(1))));

    assertThat(map.getActivePlacements())
        .anyMatch(placement -> Ids.getCollectionId(placement.groupId()) == 1)
        .allMatch(placement -> placement.voterNodeIds().length >= 2);
  }

  /** The directory and the leaders have not yet noticed the two failures. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void drainRemovesNoVoterThatTheMajorityNeeds(int seed) {
    var cluster = new ManualCluster(seed);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d", "e"), 5);
    Server leader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    List<Server> others = servers.stream().filter(server -> !server.equals(leader)).toList();
    ClientCore client = cluster.connect(List.of(leader.address));
    cluster.await(() -> client.upsert(LongStream.range(0, 10).toArray(), new float[10], null));
    cluster.runSeconds(2); // The shard closes the intents, so that a get needs no cell.
    others.subList(0, 2).forEach(Server::kill);
    for (Server drained : others.subList(2, 4)) {
      var _ = cluster.call(leader.address, new DrainRequest(drained.address, true));
    }
    cluster.runSeconds(20);

    var reply =
        (StatusReply) cluster.await(() -> cluster.call(leader.address, new StatusRequest(true)));
    assertThat(StatusReplies.decode(reply).isDirectoryAvailable()).isTrue();
    assertThat(cluster.await(() -> client.get(1))).isPresent();
  }
}
