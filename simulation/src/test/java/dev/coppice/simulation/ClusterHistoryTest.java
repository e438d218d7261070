package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.server.message.RecoveryCall;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RecoveryCall.SwitchHistory;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RecoveryResult.ReplicaState;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each eviction starts a history, whose nodes and clients refuse those of any other. */
final class ClusterHistoryTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1", "a2:1");

  private ManualCluster cluster = new ManualCluster(1);
  private boolean isPartitioned;

  @Test
  void trustReleasesOnlyCellsAndEvictsTheAbsentNode() {
    List<Server> founders = foundCluster();
    founders.forEach(Server::kill);
    List<Server> rebooted = cluster.startCopies(founders.subList(0, 2), SEEDS);

    RecoveryReport report = cluster.runRepair(SEEDS);

    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(report.dataRisks()).containsExactly(DataRisk.CATALOG);
    assertThat(report.groups())
        .hasSize(3)
        .allMatch(
            group ->
                group.action()
                    == (Ids.isCell(group.groupId()) ? Action.TRUST_DISKS : Action.REBUILD));
    ClusterMap map = getMap(rebooted.getFirst());
    assertThat(map.getHistory().getId()).isNegative().isEqualTo(getHistoryId(rebooted.getLast()));
    assertThat(map.getRecovery().version()).as("importers compare it").isPositive();
    assertThat(map.getNode(founders.getLast().getNodeId()).isEvicted()).isTrue();
    assertThat(readPoint(cluster.connect(SEEDS), 1)).isPresent();
  }

  /**
   * The original and the absent node are a majority with intact disks. A node of the repair holds a
   * membership lease, whose map lets them serve unless it is of another history.
   */
  @Test
  void originalOfATrustedCopyLosesNoWrite() {
    List<Server> founders = foundCluster();
    founders.forEach(Server::kill);
    Server copy = cluster.startCopies(founders.subList(0, 2), SEEDS).getLast();
    assertThat(cluster.runRepair(SEEDS).state()).isEqualTo(State.SUCCEEDED);
    cluster.waitForReadOnlyPeriod();
    upsertPoint(cluster.connect(SEEDS), 2);
    copy.kill();
    cluster.network.addRule(
        (source, destination, type) ->
            type.equals("RaftBatch") && List.of(source, destination).contains(SEEDS.getFirst())
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));

    List<Server> originals = founders.subList(1, 3).stream().map(this::restartServer).toList();
    cluster.runSeconds(20);

    ClientCore client = cluster.connect(SEEDS);
    // The get may fail, since the copy is stopped.
    assertThat(cluster.await(() -> client.get(2).exceptionally(_ -> null)))
        .isNotEqualTo(Optional.empty());
    assertThat(originals)
        .allMatch(server -> server.isEvicted && server.node.mayHaveDivergedWrites());
  }

  @Test
  void evictedMinorityKeepsNoData() {
    List<Server> servers = foundCluster();
    servers.getLast().kill();
    rebuildShard(servers.subList(0, 2));

    Server returned = restartServer(servers.getLast());

    cluster.waitUntil(() -> returned.isEvicted);
    assertThat(returned.node.mayHaveDivergedWrites()).isFalse();
  }

  @Test
  void nodeSwitchesOnlyToAPendingHistory() {
    List<Server> servers = foundCluster();
    ClusterHistory history = createHistory(ClusterHistory.INITIAL);
    servers.subList(0, 2).forEach(server -> applyCall(server, new PrepareHistory(history)));
    Server restarted = restartServer(servers.get(1));
    cluster.runSeconds(10);
    assertThat(getHistoryId(restarted)).isZero();
    assertThat(sendCall(servers.getLast(), new SwitchHistory(history.getId())))
        .isNotInstanceOf(RecoveryReply.class);

    applyCall(servers.getFirst(), new SwitchHistory(history.getId()));
    cluster.runSeconds(3);

    assertThat(getHistoryId(restarted)).isEqualTo(history.getId());
    assertThat(restarted.isEvicted).isFalse();
    assertThat(servers.getLast().isEvicted).isTrue();
    assertThat(getHistoryId(restartServer(restarted))).isEqualTo(history.getId());
  }

  @Test
  void nodeThatJoinsAfterTheSurveyIsNotEvicted() {
    List<Server> servers = foundCluster();
    haltShard(servers);
    cluster.startRecovery(SEEDS.getFirst(), new RecoverRequest(1, false, false, false));
    // The survey has listed the nodes, and probes the halted group for 3 s.
    cluster.events.runFor(MILLISECONDS.toNanos(200));

    Server joined = cluster.start("b0:1", SEEDS, new InMemoryDisk());
    cluster.runSeconds(15);

    assertThat(joined.isEvicted).isFalse();
    assertThat(getHistoryId(joined)).isNegative().isEqualTo(getHistoryId(servers.getFirst()));
  }

  @Test
  void concurrentRepairsCannotBothPrepare() {
    Server server = foundCluster().getFirst();
    ClusterHistory first = createHistory(ClusterHistory.INITIAL);
    applyCall(server, new PrepareHistory(first));

    assertThat(sendCall(server, new PrepareHistory(createHistory(ClusterHistory.INITIAL))))
        .isNotInstanceOf(RecoveryReply.class);
    applyCall(server, new PrepareHistory(createHistory(first)));
  }

  /** Otherwise the two histories would be siblings, and an operator had to erase the node. */
  @Test
  void onlyNodeThatHasSwitchedIsEvictedByTheNextRepair() {
    List<Server> servers = foundCluster();
    ClusterHistory history = createHistory(ClusterHistory.INITIAL);
    servers.forEach(server -> applyCall(server, new PrepareHistory(history)));
    partitionLastSeed();
    applyCall(servers.getLast(), new SwitchHistory(history.getId()));

    rebuildShard(servers.subList(0, 2));
    isPartitioned = false;

    cluster.waitUntil(() -> servers.getLast().isEvicted);
    assertThat(servers.subList(0, 2)).noneMatch(server -> server.isEvicted);
  }

  @Test
  void siblingsRefuseEachOtherAndReportIt() {
    List<Server> servers = foundCluster();
    partitionLastSeed();
    assertThat(cluster.runRepair(SEEDS.subList(2, 3)).state()).isEqualTo(State.SUCCEEDED);
    cluster.network.addRule(
        (source, destination, _) ->
            isPartitioned && source.startsWith("client") && destination.equals(SEEDS.getLast())
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
    rebuildShard(servers.subList(0, 2));
    isPartitioned = false;
    cluster.waitForReadOnlyPeriod();

    ClientCore firstClient = cluster.connect(SEEDS.subList(0, 1));
    ClientCore lastClient = cluster.connect(SEEDS.subList(2, 3));
    upsertPoint(firstClient, 2);
    upsertPoint(lastClient, 3);

    assertThat(servers).noneMatch(server -> server.isEvicted);
    assertThat(readPoint(firstClient, 3)).isEmpty();
    assertThat(readPoint(lastClient, 2)).isEmpty();
    assertThat(findSplitProblem(servers.getFirst()).orElseThrow().message()).contains("a2:1");
    assertThat(findSplitProblem(servers.getLast()).orElseThrow().message()).contains("a0:1, a1:1");

    servers.getLast().kill();
    cluster.runSeconds(70);
    assertThat(findSplitProblem(servers.getFirst())).isEmpty();
  }

  @Test
  void clientOfTheNewHistoryTakesNoAnswerOfTheEvictedMajority() {
    List<Server> servers = foundCluster();
    partitionLastSeed();
    assertThat(cluster.runRepair(SEEDS.subList(2, 3)).state()).isEqualTo(State.SUCCEEDED);
    cluster.waitForReadOnlyPeriod();
    // All seeds are in the map, so the client asks the evicted ones once the last has stopped.
    ClientCore client = cluster.connect(SEEDS.subList(2, 3));
    upsertPoint(client, 2);

    servers.getLast().kill();

    assertThat(cluster.await(() -> client.get(2).exceptionally(_ -> null))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchesSucceedThroughoutASwitch(boolean isMultiCore) {
    cluster = new ManualCluster(1, isMultiCore);
    List<Server> servers = foundCluster();
    ClientCore client = cluster.connect(SEEDS);
    haltShard(servers);
    cluster.startRecovery(SEEDS.getFirst(), new RecoverRequest(1, false, false, false));

    var searches = new ArrayList<CompletableFuture<SearchResult>>();
    for (int count = 0; count < 5000; count++) {
      cluster.clientProcess.execute(
          () -> searches.add(client.search(Query.create(new float[1], 1))));
      cluster.events.runFor(MILLISECONDS.toNanos(2));
    }
    cluster.runSeconds(5);

    assertThat(servers).allMatch(server -> getHistoryId(server) != 0);
    assertThat(searches)
        .hasSize(5000)
        .allSatisfy(
            search -> assertThat(search.getNow(null)).isInstanceOf(SearchResult.Exact.class));
  }

  /** A node that has kept its disk knows the split, which the restored cell contradicts. */
  @Test
  void cellThatIsOlderThanTheTreeIsRebuiltByASecondRun() {
    cluster.settings = new ClusterSettings(1, 1, 200, true);
    List<Server> founders = foundCluster();
    List<Server> servers = cluster.startCopies(founders, SEEDS);
    ClientCore writer = cluster.connect(SEEDS);
    LongStream.rangeClosed(2, 300).forEach(id -> upsertPoint(writer, id));
    cluster.runSeconds(20);
    var newerFacts = getMap(servers.getFirst()).createDelta(0).facts();
    servers.forEach(Server::kill);
    Server restored = cluster.startCopies(founders.subList(0, 2), SEEDS).getFirst();
    restored.process.execute(() -> getMap(restored).learnFacts(newerFacts));

    assertThat(cluster.runRepair(SEEDS).error()).contains("were restored", "must be rebuilt");
    RecoveryReport report = cluster.runRepair(SEEDS);

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.dataRisks()).contains(DataRisk.CELL_AND_SHARD);
    cluster.waitForReadOnlyPeriod();
    ClientCore client = cluster.connect(SEEDS);
    upsertPoint(client, 300);
    var result =
        (SearchResult.Exact) cluster.await(() -> client.search(Query.create(new float[1], 1000)));
    assertThat(result.neighbors()).map(SearchResult.Neighbor::id).containsExactly(1L, 300L);
  }

  /** A stub at the absent node's address reports a replica that is no voter, like a learner. */
  @ParameterizedTest
  @CsvSource({"1, 1, TRUST_DISKS", "1000, 1, REBUILD", "1, 1000, REBUILD"})
  void cellIsNotReleasedBesideANewerReplica(long term, long index, Action expectedAction) {
    List<Server> founders = foundCluster();
    founders.forEach(Server::kill);
    Server rebooted = cluster.startCopies(founders.subList(0, 2), SEEDS).getFirst();
    String address = SEEDS.getLast();
    var replica =
        new ReplicaState(
            Ids.FIRST_LABEL, index, false, false, null, null, false, term, index, List.of());
    var inspection =
        new NodeInspection(
            new NodeRecord(1, 1, address, "", "", NodeState.UP),
            getMap(rebooted).createDelta(0),
            List.of(replica),
            false,
            List.of());
    Transport transport =
        cluster.network.createTransport(address, cluster.clientProcess, Role.NODE);
    new Rpc(cluster.clientProcess, transport, address)
        .setRequestHandler(
            request -> {
              if (request.getMessage() instanceof RecoveryRequest) {
                request.reply(new RecoveryReply(inspection));
              }
            });

    ClientCore client = cluster.connect(List.of(rebooted.address));
    var dryRun = new RecoveryOptions(true, false, false);
    RecoveryReport plan = cluster.await(() -> client.recoverGroups(dryRun, _ -> {}));

    assertThat(plan.groups())
        .filteredOn(group -> Ids.isCell(group.groupId()))
        .map(UnavailableGroup::action)
        .containsExactly(expectedAction);
    assertThat(plan.dataRisks().contains(DataRisk.CELL_AND_SHARD))
        .isEqualTo(expectedAction == Action.REBUILD);
  }

  @Test
  void requestOfAnEarlierOrOtherHistoryIsRefused() {
    List<Server> servers = foundCluster();
    rebuildShard(servers);
    Server server = servers.getFirst();

    assertThat(sendEnvelope(server, 0, new GetRequest(1))).isInstanceOf(RedirectReply.class);
    var inspect = new RecoveryRequest(0, 0, new InspectNode(0, new long[0]));
    assertThat(sendEnvelope(server, 0, inspect)).isInstanceOf(RedirectReply.class);
    assertThat(sendEnvelope(server, getHistoryId(server), inspect))
        .isInstanceOf(RecoveryReply.class);
    assertThat(sendEnvelope(server, -1, new GetRequest(1))).isInstanceOf(RedirectReply.class);
  }

  private Message sendEnvelope(Server server, long historyIdOrMillis, Message request) {
    var reply = new CompletableFuture<Message>();
    Transport transport =
        cluster.network.createTransport("client", cluster.clientProcess, Role.NODE);
    transport.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            reply.complete(envelope.message());
          }

          @Override
          public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {}
        });
    long clusterId = server.node.getClusterId();
    transport
        .getConnection(server.address)
        .send(new Envelope(1, false, clusterId, Envelope.REQUEST_LOAD, historyIdOrMillis, request));
    return cluster.await(() -> reply);
  }

  private List<Server> foundCluster() {
    List<Server> servers = cluster.foundCluster(SEEDS, SEEDS.size());
    upsertPoint(cluster.connect(SEEDS), 1);
    cluster.runSeconds(2);
    return servers;
  }

  private void partitionLastSeed() {
    isPartitioned = true;
    cluster.network.addRule(
        (source, destination, _) ->
            isPartitioned
                    && SEEDS.containsAll(List.of(source, destination))
                    && source.equals(SEEDS.getLast()) != destination.equals(SEEDS.getLast())
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
  }

  private void haltShard(List<Server> servers) {
    cluster.haltGroups(
        servers.stream().map(server -> server.address).toList(), Ids.getShardGroupId(0));
  }

  /** Evicts all nodes but {@code servers}. */
  private void rebuildShard(List<Server> servers) {
    haltShard(servers);
    String address = servers.getFirst().address;
    long oldVersion = getMap(servers.getFirst()).getRecovery().version();
    cluster.startRecovery(address, new RecoverRequest(1, false, false, false));
    cluster.runSeconds(45);
    assertThat(servers)
        .map(server -> getMap(server).getRecovery())
        .allMatch(recovery -> recovery.version() > oldVersion && !recovery.isRunning());
    assertThat(ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0))).isNotNull();
  }

  private ClusterHistory createHistory(ClusterHistory parent) {
    return ClusterHistory.createDescendant(List.of(parent), false, cluster.events.getRandom());
  }

  private void applyCall(Server server, RecoveryCall call) {
    assertThat(sendCall(server, call)).isInstanceOf(RecoveryReply.class);
  }

  private Message sendCall(Server server, RecoveryCall call) {
    return cluster.await(() -> cluster.call(server.address, new RecoveryRequest(0, 0, call)));
  }

  private Optional<Problem> findSplitProblem(Server server) {
    var reply =
        (StatusReply) cluster.await(() -> cluster.call(server.address, new StatusRequest(true)));
    return StatusReplies.decode(reply).health().problems().stream()
        .filter(problem -> problem.kind() == Kind.SPLIT_HISTORY)
        .findAny();
  }

  private Server restartServer(Server server) {
    server.kill();
    Server restarted = cluster.start(server.address, SEEDS, server.disk);
    cluster.waitUntil(() -> restarted.isEvicted || restarted.node.isReady());
    return restarted;
  }

  private void upsertPoint(ClientCore client, long id) {
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
  }

  private Optional<float[]> readPoint(ClientCore client, long id) {
    return cluster.await(() -> client.get(id));
  }

  private static ClusterMap getMap(Server server) {
    return server.node.getContext().map();
  }

  private static long getHistoryId(Server server) {
    return getMap(server).getHistory().getId();
  }
}
