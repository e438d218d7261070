package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.server.health.StopGate;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.ReplicationMessage.PrepareGroup;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StopGateTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final Server first = servers.getFirst();
  private final Server last = servers.getLast();

  @Test
  void permitExcludesAnotherUntilTheNodeHasReturned() {
    assertThat(requestPermits(first)).containsExactly("");
    assertThat(requestPermits(last).getFirst()).contains("would lose its majority", first.address);

    first.kill();
    Server restarted = cluster.start(first.address, SEEDS, first.disk);
    assertThat(requestPermits(last).getFirst()).contains(first.address);

    cluster.waitUntilRecovered(List.of(restarted));
    assertThat(requestPermits(last)).containsExactly("");
  }

  @Test
  void unusedPermitExpires() {
    assertThat(requestPermits(first)).containsExactly("");
    cluster.runSeconds(StopGate.PERMIT_SECONDS + 5);

    assertThat(requestPermits(last)).containsExactly("");
  }

  @Test
  void concurrentRequestsGetAtMostOnePermit() {
    assertThat(requestPermits(first, last)).filteredOn(String::isEmpty).hasSizeLessThan(2);
  }

  @Test
  void crashIsNoticedBeforeTheFailureDetector() {
    first.kill();

    assertThat(requestPermits(last).getFirst()).contains(first.address);
  }

  @Test
  void nodeThatStopsWithoutAPermitCountsAsAbsent() {
    first.process.execute(first.node::handOverLeadership);
    cluster.runSeconds(1);

    assertThat(requestPermits(last).getFirst()).contains(first.address);
  }

  @Test
  void onlyLinkBetweenTheOtherVotersGetsNoPermit() {
    Set<String> link = Set.of(servers.get(1).address, last.address);
    cluster.network.addRule(
        (source, destination, _) ->
            link.equals(Set.copyOf(List.of(source, destination))) ? Rule.DROP : 0,
        SECONDS.toNanos(40));
    cluster.runSeconds(30);
    ClusterHealth health = first.node.getClusterHealth();
    assertThat(health.isComplete()).isTrue();
    KnownIssue.expectFailure(
        () -> assertThat(health.problems().isEmpty()).as("status omits the cut link").isFalse());
    assertThat(requestPermits(first).getFirst()).contains("links between these voters are cut");

    cluster.runSeconds(30);
    assertThat(requestPermits(first)).containsExactly("");
  }

  @Test
  void splitsAndNewCollectionsAvoidNodesWithPermits() {
    List<Server> added = addNodesWithPermits();
    ClientCore client = cluster.connect(SEEDS);
    long[] ids = LongStream.range(0, 4000).toArray();
    var vectors = new float[ids.length];
    Arrays.stream(ids).forEach(id -> vectors[(int) id] = id);
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("c", CollectionOptions.create(1))));
    cluster.runSeconds(20);

    assertThat(first.node.getReplicas())
        .filteredOn(replica -> Ids.isCell(replica.getGroupId()))
        .hasSizeGreaterThan(4);
    assertThat(added).allMatch(server -> server.node.getReplicas().isEmpty());

    cluster.waitUntil(
        () -> added.stream().noneMatch(server -> server.node.getReplicas().isEmpty()));
  }

  /** The planner may have given the orders before the reports of the permits reached it. */
  @Test
  void nodeWithAPermitRefusesASplitAndAMove() {
    List<Server> added = addNodesWithPermits();
    long[] nodeIds = {first.getNodeId(), added.getFirst().getNodeId(), added.getLast().getNodeId()};
    var prepare = new PrepareGroup(new Placement(1 << 20, 1, nodeIds, new long[0]));
    assertThat(cluster.await(() -> cluster.call(added.getFirst().address, prepare)))
        .isInstanceOf(ErrorReply.class);

    var move = new OperationOrder(new Reconfigure(Ids.FIRST_LABEL, nodeIds, new long[0], 0));
    for (Server server : servers) {
      var _ = cluster.call(server.address, move);
    }
    cluster.runSeconds(10);
    assertThat(added).allMatch(server -> server.node.getReplicas().isEmpty());
  }

  @Test
  void preparedGroupCountsBeforeItExists() {
    List<Server> added = addNodes();
    long[] nodeIds = {first.getNodeId(), added.getFirst().getNodeId(), added.getLast().getNodeId()};
    var prepare = new PrepareGroup(new Placement(1 << 20, 1, nodeIds, new long[0]));
    added.forEach(server -> cluster.await(() -> cluster.call(server.address, prepare)));

    assertThat(requestPermits(added.getFirst())).containsExactly("");
    assertThat(requestPermits(added.getLast()).getFirst()).contains("cell 1048576");
  }

  private List<Server> addNodesWithPermits() {
    List<Server> added = addNodes();
    assertThat(requestPermits(added.toArray(Server[]::new))).containsExactly("", "");
    return added;
  }

  /** Adds two nodes that get no replica, because no Raft message reaches them meanwhile. */
  private List<Server> addNodes() {
    var isJoining = new AtomicBoolean(true);
    cluster.network.addRule(
        (_, destination, type) ->
            isJoining.get() && type.equals("RaftBatch") && !SEEDS.contains(destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(60));
    List<Server> added =
        Stream.of("d:1", "e:1")
            .map(address -> cluster.start(address, SEEDS, new InMemoryDisk()))
            .toList();
    cluster.waitUntilRecovered(added);
    cluster.runSeconds(2);
    isJoining.set(false);
    return added;
  }

  /** Returns each node's refusal, or an empty string for a permit. */
  private List<String> requestPermits(Server... requesters) {
    var results = new ArrayList<CompletableFuture<String>>();
    for (Server server : requesters) {
      server.process.execute(
          () ->
              results.add(
                  server
                      .node
                      .requestStopPermit()
                      .thenApply(_ -> "")
                      .exceptionally(Throwable::getMessage)));
    }
    cluster.waitUntil(
        () ->
            results.size() == requesters.length
                && results.stream().allMatch(CompletableFuture::isDone));
    return results.stream().map(CompletableFuture::join).toList();
  }
}
