package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If two restored disks repeated a term, the entries of two histories would seem to match. */
final class RepeatedTermTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void nodeOfAnotherHistoryKeepsRunningAfterRecoverHasTrustedRestoredDisks(int seed) {
    Server server = joinHistories(seed);

    assertThat(ReplicaFinder.findReplica(server, Ids.getShardGroupId(0)).orElseThrow().isHalted())
        .isTrue();
  }

  /** Returns the node of the first history after it has met the second, and restarted. */
  private static Server joinHistories(int seed) {
    var cluster = new ManualCluster(seed);

    List<Server> founders = cluster.foundCluster(ADDRESSES, 3);
    founders.forEach(Server::kill);

    List<Server> servers = startCopies(cluster, founders);
    ClientCore firstClient = cluster.connect(ADDRESSES);
    cluster.clientProcess.execute(
        () -> {
          var _ =
              firstClient.upsert(
                  LongStream.range(0, 100).map(index -> 99 - index).toArray(),
                  new float[100],
                  null);
        });
    Server survivor = servers.getLast();
    cluster.waitUntil(
        () ->
            survivor.node.getReplicas().stream()
                .anyMatch(replica -> replica.getMachine().getIntentBytes() > 0));
    servers.forEach(Server::kill);
    cluster.runSeconds(60);

    startCopies(cluster, founders.subList(0, 2));
    ClientCore secondClient = cluster.connect(ADDRESSES);
    var options = new RecoveryOptions(false, /* trustsDisks= */ true, true);
    cluster.await(() -> secondClient.recoverGroups(options, _ -> {}));
    for (long id = 20; id >= 0; id--) {
      long[] ids = {id};
      cluster.await(() -> secondClient.upsert(ids, new float[] {2}, null));
    }

    Server returned = startCopies(cluster, List.of(survivor)).getFirst();
    returned.kill();
    return startCopies(cluster, List.of(returned)).getFirst();
  }

  /** Starts each server after a reboot, with a copy of its disk. */
  private static List<Server> startCopies(ManualCluster cluster, List<Server> originals) {
    originals.forEach(server -> server.disk.eraseCommitPositions());
    List<Server> copies =
        originals.stream()
            .map(server -> cluster.start(server.address, ADDRESSES, server.disk.copy()))
            .toList();
    cluster.runSeconds(10);
    return copies;
  }
}
