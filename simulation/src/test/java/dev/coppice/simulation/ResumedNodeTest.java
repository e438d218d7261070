package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.server.runtime.NodeConflictException;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A running node returns to a memory snapshot. The simulator cannot copy a process, so a new one
 * gets the snapshot's disk, tmpfs, run id and batch count.
 */
final class ResumedNodeTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final Server original = ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0));
  private final Server current = servers.get((servers.indexOf(original) + 1) % 3);
  private final Server lagging = servers.get((servers.indexOf(original) + 2) % 3);
  private boolean isPartitioned;

  @Test
  void peerThatHasHeardFromTheLaterStateStopsTheNode() throws ReflectiveOperationException {
    ClientCore client = cluster.connect(ADDRESSES);
    InMemoryDisk disk = original.disk.copy();
    disk.adoptCommitPositions(original.disk);
    Object check = getInstanceCheck(original);
    Field runId = getField(check, "runId");
    Field sentCount = getField(check, "sentCount");
    Object savedCount = sentCount.get(check);
    for (long id = 100; id < 200; id++) {
      upsertPoint(client, id);
    }
    isPartitioned = true;
    cluster.network.addRule(
        (source, destination, _) ->
            isPartitioned && List.of(source, destination).contains(lagging.address) ? Rule.DROP : 0,
        SECONDS.toNanos(60));
    upsertPoint(client, 2);
    current.kill();
    original.kill();
    Server resumed = cluster.start(original.address, ADDRESSES, disk);
    cluster.waitUntil(resumed.node::isReady);
    runId.set(getInstanceCheck(resumed), runId.get(check));
    sentCount.set(getInstanceCheck(resumed), savedCount);
    isPartitioned = false;

    assertThatThrownBy(() -> cluster.runSeconds(10))
        .isInstanceOf(NodeConflictException.class)
        .hasMessageContaining("memory snapshot");
    resumed.kill();
    cluster.start(original.address, ADDRESSES, disk);
    cluster.runSeconds(10);

    // The get may fail, since only the stopped node has the write.
    assertThat(cluster.await(() -> client.get(2).exceptionally(_ -> null)))
        .isNotEqualTo(Optional.empty());
    cluster.start(current.address, ADDRESSES, current.disk);
    assertThat(cluster.await(() -> client.get(2))).isPresent();
  }

  /**
   * A resumed leader has an old commit index in the current term, which a round would take as its
   * target. An idle cell exchanges no Raft batch that would stop that leader first.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedLeaderConfirmsNoScanWithAPeerThatHasHeardFromTheLaterState(boolean isReader)
      throws ReflectiveOperationException {
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    Server follower = servers.get((servers.indexOf(leader) + 1) % 3);
    Object check = getInstanceCheck(leader);
    Field sentCount = getField(check, "sentCount");
    Object savedCount = sentCount.get(check);
    ClientCore client = cluster.connect(ADDRESSES);
    for (long id = 100; id < 200; id++) {
      upsertPoint(client, id);
    }
    cluster.runSeconds(1);
    servers.get((servers.indexOf(leader) + 2) % 3).kill();
    cluster.network.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? Rule.DROP : 0, SECONDS.toNanos(60));
    String address = (isReader ? leader : follower).address;
    var search = new SearchRequest(new float[1], 1, false, 1000);
    assertThat(cluster.await(() -> cluster.call(address, search))).isInstanceOf(SearchReply.class);

    sentCount.set(check, savedCount);

    assertThat(cluster.await(() -> cluster.call(address, search)))
        .isNotInstanceOf(SearchReply.class);
  }

  private void upsertPoint(ClientCore client, long id) {
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
  }

  private static Object getInstanceCheck(Server server) throws ReflectiveOperationException {
    Object value = server.node.getReplicas().getFirst();
    for (String name : List.of("owner", "contacts", "instanceCheck")) {
      value = getField(value, name).get(value);
    }
    return value;
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
