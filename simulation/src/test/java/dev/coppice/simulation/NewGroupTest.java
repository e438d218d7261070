package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftMessage.HaltNotice;
import dev.coppice.server.message.ReplicationMessage.CreateGroup;
import dev.coppice.server.message.ReplicationMessage.FounderReply;
import dev.coppice.server.message.ReplicationMessage.PrepareGroup;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first moments of a group, and the end of a cell that nothing needs. */
final class NewGroupTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");
  private static final long LABEL = 1 << 20;

  private ManualCluster cluster = new ManualCluster(0);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void newClusterToleratesALostDiskAtAnyMoment(int nodeCount) {
    List<String> seeds = ADDRESSES.subList(0, nodeCount);
    for (int delayMillis = 0; delayMillis < 40; delayMillis += 2) {
      cluster = new ManualCluster(delayMillis);
      var servers = new ArrayList<Server>();
      for (String address : seeds) {
        InMemoryDisk disk =
            servers.isEmpty() ? ManualCluster.createFoundingDisk() : new InMemoryDisk();
        servers.add(cluster.start(address, seeds, disk));
      }
      cluster.waitUntil(() -> servers.stream().allMatch(server -> server.node.isReady()));
      cluster.events.runFor(MILLISECONDS.toNanos(delayMillis));

      Server lost = servers.remove(delayMillis / 2 % nodeCount);
      lost.kill();
      servers.add(cluster.start(lost.address, seeds, new InMemoryDisk()));

      cluster.waitUntilRecovered(servers);
    }
  }

  /** The copy has the seed's node id but no replica, like a first start. */
  @Test
  void seedFromBeforeTheFoundingIsNoQuorumWithALaggingVoter() {
    Server restored = cluster.start(ADDRESSES.get(1), ADDRESSES, new InMemoryDisk());
    Server lagging = cluster.start(ADDRESSES.get(2), ADDRESSES, new InMemoryDisk());
    cluster.runSeconds(1);
    InMemoryDisk copy = restored.disk.copy();
    Server founder = cluster.start(ADDRESSES.get(0), ADDRESSES, ManualCluster.createFoundingDisk());
    cluster.waitUntilRecovered(List.of(founder, restored, lagging));
    lagging.kill();
    ClientCore writer = cluster.connect(List.of(founder.address));
    cluster.await(() -> writer.upsert(new long[] {1}, new float[] {1}, null));
    List.of(founder, restored).forEach(Server::kill);

    cluster.start(restored.address, ADDRESSES, copy);
    cluster.start(lagging.address, ADDRESSES, lagging.disk);
    cluster.runSeconds(10);

    ClientCore reader = cluster.connect(List.of(lagging.address));
    assertThat(
            cluster.await(
                () -> reader.get(1).thenApply(Optional::isEmpty).exceptionally(_ -> false)))
        .isFalse();
  }

  /** One of the links joins the two nodes that do not lead the directory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void collectionIsCreatedBesideACutLink(int firstIndex) {
    cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    List<String> ends = List.of(ADDRESSES.get(firstIndex), ADDRESSES.get((firstIndex + 1) % 3));
    cluster.network.addRule(
        (source, destination, _) ->
            !source.equals(destination) && ends.containsAll(List.of(source, destination))
                ? SimulatedNetwork.Rule.DROP
                : 0,
        MILLISECONDS.toNanos(100_000));
    cluster.runSeconds(5);

    cluster.await(
        () -> client.changeCatalog(new CreateCollection("tiles", CollectionOptions.create(1))));
    cluster.await(() -> client.getCollection("tiles").upsert(new long[] {1}, new float[1], null));
  }

  @Test
  void voterBehindACutLinkStillRulesOutAProof() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Placement placement = createPlacement(servers);
    cluster.network.addRule(
        (source, destination, _) ->
            source.equals(ADDRESSES.get(1)) && destination.equals(ADDRESSES.get(2))
                ? SimulatedNetwork.Rule.DROP
                : 0,
        MILLISECONDS.toNanos(100_000));
    assertThat(call(servers.get(2), new PrepareGroup(placement))).isInstanceOf(FounderReply.class);

    send(servers.get(1), new CreateGroup(placement));

    assertThat(call(servers.get(2), new PrepareGroup(placement))).isInstanceOf(ErrorReply.class);
  }

  @Test
  void voterIsPreparedOnlyWhileNoOtherKnowsTheGroup() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Placement placement = createPlacement(servers);
    assertThat(call(servers.get(0), new PrepareGroup(placement))).isInstanceOf(FounderReply.class);

    send(servers.get(1), new CreateGroup(placement));

    assertThat(call(servers.get(2), new PrepareGroup(placement))).isInstanceOf(ErrorReply.class);
  }

  @Test
  void voterIsNotPreparedWhileAnotherIsDown() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    servers.get(2).kill();
    assertThat(call(servers.get(0), new PrepareGroup(createPlacement(servers))))
        .isInstanceOf(ErrorReply.class);
  }

  @Test
  void cellWithoutLeavesRetiresWithoutThePlanner() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    createCell(servers);
    cluster.network.addRule(
        (_, _, type) -> type.equals("NodeReport") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(60));
    cluster.runSeconds(8);
    assertThat(servers).allMatch(server -> findReplica(server).isPresent());

    cluster.runSeconds(4);
    assertThat(servers)
        .anyMatch(server -> server.node.getContext().map().getPlacement(LABEL).isRetired());
  }

  @Test
  void haltedReplicaOfARetiredCellIsRemoved() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    createCell(servers);
    Server halted = servers.getLast();
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(halted.address) && type.equals("RaftBatch")
                ? SimulatedNetwork.Rule.DROP
                : 0,
        SECONDS.toNanos(15));
    long memberId = Ids.createMemberId(halted.getNodeId(), 0);
    send(
        halted,
        new RaftBatch(List.of(new RaftPacket(LABEL, memberId, memberId, new HaltNotice(1))), 0));
    assertThat(findReplica(halted)).get().matches(Replica::isHalted);

    cluster.runSeconds(20);
    assertThat(servers).allMatch(server -> findReplica(server).isEmpty());
  }

  private void createCell(List<Server> servers) {
    Placement placement = createPlacement(servers);
    servers.forEach(server -> call(server, new PrepareGroup(placement)));
    servers.forEach(server -> send(server, new CreateGroup(placement)));
  }

  private static Placement createPlacement(List<Server> servers) {
    return new Placement(
        LABEL, 1, servers.stream().mapToLong(Server::getNodeId).toArray(), new long[0]);
  }

  private static Optional<Replica> findReplica(Server server) {
    return server.node.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == LABEL)
        .findAny();
  }

  private Message call(Server server, Message request) {
    return cluster.await(() -> cluster.call(server.address, request));
  }

  private void send(Server server, Message message) {
    var _ = cluster.call(server.address, message);
    cluster.events.runFor(MILLISECONDS.toNanos(50));
  }
}
