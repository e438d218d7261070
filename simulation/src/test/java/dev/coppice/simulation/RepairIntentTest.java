package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ID shard is rebuilt after a write that its cell has not received. */
final class RepairIntentTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final long[] IDS = {7};
  private static final long SHARD = Ids.getShardGroupId(0);

  /** Outlasts the client's timeout and a read's wait for the write. */
  private static final long DROP_NANOS = SECONDS.toNanos(40);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private final ClientCore client;

  RepairIntentTest() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    separateLeaders();
  }

  @Test
  void insertionSurvives() {
    checkWriteSurvives(() -> client.upsert(IDS, new float[] {2}, null), new float[] {2});
  }

  @Test
  void overwriteSurvives() {
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));
    checkWriteSurvives(() -> client.upsert(IDS, new float[] {2}, null), new float[] {2});
  }

  @Test
  void deleteSurvives() {
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));
    checkWriteSurvives(() -> client.delete(IDS, null), new float[0]);
  }

  @Test
  void insertionSurvivesInAShardWithManyMembershipChanges() {
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));
    haltShard();
    Placement placement =
        requireNonNull(servers.getFirst().node.getContext().map().getPlacement(SHARD));
    var later =
        new Placement(SHARD, placement.version() + 1000, placement.voterNodeIds(), new long[0]);
    // A running repair keeps the halted replicas, whose logs lack those changes.
    var update =
        new UpdateNode(
            new long[0], List.of(later, new Recovery(1, new long[] {SHARD}, new long[0])));
    ADDRESSES.forEach(address -> call(address, new RecoveryRequest(0, 0, update)));

    runRecovery(ADDRESSES.getFirst(), /* acceptsDataLoss= */ false);

    assertThat(getVector()).containsExactly(2);
  }

  /** The leader has the longest log, and its unapplied entry needs the damaged row. */
  @Test
  void insertionSurvivesDamageOfTheLatestSurvivor() {
    long[] ids = LongStream.range(100, 420).toArray();
    cluster.await(() -> client.upsert(ids, new float[ids.length], null));
    cluster.events.runFor(2 * cluster.tuning.scrubIntervalNanos());
    Server leader = commitInsertionAndIsolateLeader();
    cluster.await(() -> completedFuture(List.of(client.delete(ids, null))));
    cluster.events.runFor(MILLISECONDS.toNanos(50));
    haltShard();
    var snapshot = getShard(leader).getRows().acquireSnapshot();
    String name = "segment-%d.seg".formatted(snapshot.createManifest().getFileIds()[0]);
    snapshot.release();
    // The keys follow the header of 64 bytes and the vectors.
    leader.disk.corruptByte(name, 64 + Float.BYTES * ids.length + 3);

    runRecovery(ADDRESSES.getFirst(), /* acceptsDataLoss= */ true);

    assertThat(getVector()).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void insertionSurvivesIfOneOfSeveralEqualLogsHasItsCommit(int coordinatorIndex) {
    commitInsertionAndIsolateLeader();
    haltShard();

    runRecovery(ADDRESSES.get(coordinatorIndex), /* acceptsDataLoss= */ false);

    assertThat(getVector()).containsExactly(2);
  }

  /** Returns the shard's leader, which is the only node that knows of the commit. */
  private Server commitInsertionAndIsolateLeader() {
    Server leader = ReplicaFinder.findLeader(servers, SHARD);
    cluster.network.addRule(
        (_, _, type) -> type.equals("CellWrite") ? Rule.DROP : 0, SECONDS.toNanos(12));
    cluster.await(() -> completedFuture(List.of(client.upsert(IDS, new float[] {2}, null))));
    cluster.waitUntil(getShard(leader)::hasUnfinishedWork);
    cluster.network.addRule(
        (source, _, type) ->
            type.equals("RaftBatch") && source.equals(leader.address) ? Rule.DROP : 0,
        SECONDS.toNanos(2));
    return leader;
  }

  private static IdShard getShard(Server server) {
    return (IdShard) ReplicaFinder.findReplica(server, SHARD).orElseThrow().getMachine();
  }

  private void haltShard() {
    var halt = new UpdateNode(new long[] {SHARD}, List.of());
    ADDRESSES.forEach(address -> call(address, new RecoveryRequest(0, 0, halt)));
  }

  /** No rule of the network applies to a node's calls to itself. */
  private void separateLeaders() {
    var map = servers.getFirst().node.getContext().map();
    long[] voterIds = requireNonNull(map.getPlacement(Ids.FIRST_LABEL)).voterNodeIds();
    long shardLeaderId = ReplicaFinder.findLeader(servers, SHARD).getNodeId();
    long leaderId = voterIds[voterIds[0] == shardLeaderId ? 1 : 0];
    var order =
        new OperationOrder(new Reconfigure(Ids.FIRST_LABEL, voterIds, new long[0], leaderId));
    ADDRESSES.forEach(address -> call(address, order));
    cluster.runSeconds(1);
  }

  @Test
  void getReturnsNoWriteThatNoSurvivorHas() {
    List<Server> survivors = isolateShardSurvivors();
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));

    assertThat(call(ReplicaFinder.findLeader(servers, SHARD).address, new GetRequest(IDS[0])))
        .isInstanceOfSatisfying(
            ErrorReply.class,
            error -> assertThat(error.message()).contains("id=7 has an unfinished write"));

    recoverFrom(survivors);
    assertThat(getVector()).isEmpty();
  }

  @Test
  void exportReturnsNoWriteThatNoSurvivorHas() {
    List<Server> survivors = isolateShardSurvivors();
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));

    checkExportIsRefused(ReplicaFinder.findLeader(servers, SHARD));

    recoverFrom(survivors);
    assertThat(getVector()).isEmpty();
  }

  @Test
  void everyReplicaRefusesExportsUntilTheCellHasTheWrite() {
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));
    Server follower =
        servers.stream()
            .filter(server -> ReplicaFinder.findReplica(server, SHARD).isPresent())
            .filter(server -> !server.equals(ReplicaFinder.findLeader(servers, SHARD)))
            .findFirst()
            .orElseThrow();
    checkExportIsRefused(follower);

    cluster.events.runFor(DROP_NANOS);

    assertThat(((ExportReply) call(follower.address, new ExportRequest(0, 0))).vectors())
        .containsExactly(2);
  }

  /** Each write takes 1 s, and a new one starts every 100 ms, so the shard is never idle. */
  @Test
  void exportWaitsForNoLaterWrite() {
    cluster.network.addRule(
        (_, _, type) -> type.equals("CellWrite") ? SECONDS.toNanos(1) : 0, DROP_NANOS);
    LongStream.range(0, 200)
        .forEach(
            id ->
                cluster.clientProcess.schedule(
                    MILLISECONDS.toNanos(100 * id),
                    () -> {
                      var _ = client.upsert(new long[] {id}, new float[] {2}, null);
                    }));
    cluster.runSeconds(5);
    Server leader = ReplicaFinder.findLeader(servers, SHARD);
    assertThat(getShard(leader).hasUnfinishedWork()).isTrue();

    Message reply = call(leader.address, new ExportRequest(0, 0));

    assertThat(reply)
        .isInstanceOfSatisfying(ExportReply.class, page -> assertThat(page.ids()).contains(0));
    assertThat(getShard(leader).hasUnfinishedWork()).isTrue();
  }

  /** The cost of {@link #getReturnsNoWriteThatNoSurvivorHas}. */
  @Test
  void getNeedsOnlyItsShard() {
    isolateShardSurvivors();
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));

    Message reply = call(ReplicaFinder.findLeader(servers, SHARD).address, new GetRequest(IDS[0]));

    KnownIssue.expectFailure(
        "has an unfinished write", () -> assertThat(reply).isInstanceOf(GetReply.class));
  }

  @Test
  void getOfAnotherIdDoesNotWait() {
    cluster.await(() -> client.upsert(new long[] {8}, new float[] {1}, null));
    sendUnfinishedWrite(() -> client.upsert(IDS, new float[] {2}, null));

    assertThat(cluster.await(() -> client.get(8)).orElseThrow()).containsExactly(1);
  }

  @Test
  void readsWaitUntilTheCellHasTheWrite() {
    cluster.network.addRule(
        (_, _, type) -> type.equals("CellWrite") ? SECONDS.toNanos(2) : 0, DROP_NANOS);
    cluster.await(
        () -> {
          var _ = client.upsert(IDS, new float[] {2}, null);
          return completedFuture(true);
        });
    cluster.runSeconds(1);
    String leaderAddress = ReplicaFinder.findLeader(servers, SHARD).address;
    CompletableFuture<Message> export = cluster.call(leaderAddress, new ExportRequest(0, 0));
    CompletableFuture<Message> get = cluster.call(leaderAddress, new GetRequest(IDS[0]));

    cluster.waitUntil(() -> export.isDone() || get.isDone());

    var search = new SearchRequest(new float[] {2}, 1, false, 5000);
    assertThat(((SearchReply) call(leaderAddress, search)).ids()).containsExactly(IDS);
    assertThat(((GetReply) cluster.await(() -> get)).vector()).containsExactly(2);
    assertThat(((ExportReply) cluster.await(() -> export)).vectors()).containsExactly(2);
  }

  @Test
  void followersReturnAnAcknowledgedWriteBeforeItsCompletionIsLogged() {
    cluster.await(() -> client.upsert(IDS, new float[] {2}, null));
    var context = servers.getFirst().node.getContext();
    long startNanos = context.nanoTime();

    for (long nodeId : requireNonNull(context.map().getPlacement(SHARD)).voterNodeIds()) {
      Message reply =
          call(requireNonNull(context.map().getAddress(nodeId)), new GetRequest(IDS[0]));
      assertThat(((GetReply) reply).vector()).containsExactly(2);
    }

    assertThat(context.nanoTime() - startNanos).isLessThan(MILLISECONDS.toNanos(100));
  }

  /** Returns a majority of the cell, which the shard's entries no longer reach. */
  private List<Server> isolateShardSurvivors() {
    Server shardLeader = ReplicaFinder.findLeader(servers, SHARD);
    List<Server> survivors = ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, SHARD);
    cluster.network.addRule(
        (source, destination, type) ->
            type.equals("RaftBatch")
                    && source.equals(shardLeader.address)
                    && survivors.stream().anyMatch(server -> server.address.equals(destination))
                ? Rule.DROP
                : 0,
        DROP_NANOS);
    return survivors;
  }

  private void recoverFrom(List<Server> survivors) {
    servers.stream().filter(server -> !survivors.contains(server)).forEach(Server::kill);
    RecoveryReport report = runRecovery(survivors.getFirst().address, /* acceptsDataLoss= */ true);
    assertThat(report.dataRisks()).containsExactly(DataRisk.CATALOG);
    assertThat(report.mayBeEvicted()).isFalse();
  }

  /** {@code expectedVector} is empty if the id is absent after the write. */
  private void checkWriteSurvives(Supplier<CompletableFuture<?>> write, float[] expectedVector) {
    sendUnfinishedWrite(write);
    checkExportIsRefused(ReplicaFinder.findLeader(servers, SHARD));
    haltShard();

    runRecovery(ADDRESSES.getFirst(), /* acceptsDataLoss= */ false);

    assertThat(getVector()).isEqualTo(expectedVector);
    var search = new SearchRequest(new float[] {2}, 2, false, 5000);
    assertThat(((SearchReply) call(ADDRESSES.getFirst(), search)).squaredDistances())
        .containsExactly(new double[expectedVector.length]);
  }

  private void sendUnfinishedWrite(Supplier<CompletableFuture<?>> write) {
    cluster.network.addRule((_, _, type) -> type.equals("CellWrite") ? Rule.DROP : 0, DROP_NANOS);
    boolean hasFailed = cluster.await(() -> write.get().handle((_, failure) -> failure != null));
    assertThat(hasFailed).isTrue();
  }

  private void checkExportIsRefused(Server server) {
    assertThat(call(server.address, new ExportRequest(0, 0)))
        .isInstanceOfSatisfying(
            ErrorReply.class,
            error -> assertThat(error.message()).contains("has an unfinished write"));
  }

  private RecoveryReport runRecovery(String address, boolean acceptsDataLoss) {
    cluster.runSeconds(5);
    RecoveryReport report;
    do {
      cluster.runSeconds(1);
      var request = new RecoverRequest(1, false, false, acceptsDataLoss);
      report = ((RecoverReply) call(address, request)).report();
    } while (report.state() != State.SUCCEEDED && report.state() != State.FAILED);
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    return report;
  }

  private float[] getVector() {
    return cluster.await(() -> client.get(IDS[0])).orElse(new float[0]);
  }

  private Message call(String address, Message request) {
    return cluster.await(() -> cluster.call(address, request));
  }
}
