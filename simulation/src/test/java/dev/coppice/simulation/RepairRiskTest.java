package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A repair meets imports and changes of the catalog. */
final class RepairRiskTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  @Test
  void stagedRowsOfAnUncommittedImportStayHidden() {
    var test = new ImportCluster(0, 3, /* hasChurn= */ false);
    SimulatedImporter importer = test.startImporter();
    test.cluster.waitUntil(() -> hasStagedRows(test.servers.getFirst()));
    test.cluster.network.addRule(
        (source, _, _) -> source.equals(importer.address) ? Rule.DROP : 0, SECONDS.toNanos(60));
    test.servers.subList(1, 3).forEach(Server::kill);

    assertThat(test.cluster.runRepair(test.addresses).state()).isEqualTo(State.SUCCEEDED);
    test.cluster.waitForReadOnlyPeriod();

    assertThat(test.getImport().isAborted()).isTrue();
    assertThat(test.cluster.await(test::startSearchOfAllPoints).neighbors()).isEmpty();
    assertThat(test.countPoints()).isZero();
  }

  @Test
  void lostShardOfACommittedImportIsARisk() {
    var test = new ImportCluster(0, 3, /* hasChurn= */ false);
    test.cluster.network.addRule(
        (_, _, type) -> type.equals("FillPull") ? Rule.DROP : 0, SECONDS.toNanos(300));
    test.startImporter();
    test.cluster.waitUntil(() -> test.getImport().stage() == BulkImport.Stage.FILLING);
    test.cluster.haltGroups(test.addresses, Ids.getShardGroupId(0));

    RecoveryReport report = runWithoutConsent(test.cluster, test.addresses);

    assertThat(report.dataRisks()).contains(DataRisk.IMPORT);
    assertThat(report.error()).contains("--accept-data-loss");
  }

  @Test
  void lostDirectoryIsARiskAndItsCollectionIdsAreNotReused() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    Server survivor = servers.getFirst();
    survivor.kill();
    cluster.runSeconds(10);
    int lostId = createCollection(cluster, servers.getLast(), "lost");
    servers.subList(1, 3).forEach(Server::kill);
    survivor = cluster.start(survivor.address, ADDRESSES, survivor.disk);
    cluster.runSeconds(5);

    assertThat(runWithoutConsent(cluster, ADDRESSES).dataRisks()).contains(DataRisk.CATALOG);
    assertThat(cluster.runRepair(ADDRESSES).state()).isEqualTo(State.SUCCEEDED);

    assertThat(createCollection(cluster, survivor, "new")).isGreaterThan(lostId);
  }

  @Test
  void uncommittedWriteThatTakesEffectIsListed() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {6}, new float[] {1}, null));
    Server leader = ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0));
    cluster.runSeconds(2);
    Replica replica = ReplicaFinder.findReplica(leader, Ids.getShardGroupId(0)).orElseThrow();
    long lastIndex = GroupReplacer.getLastIndex(replica);
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("RaftBatch") && GroupReplacer.getLastIndex(replica) > lastIndex
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(2));
    var _ = cluster.startRequest(() -> client.upsert(new long[] {7}, new float[] {1}, null));
    cluster.runSeconds(1);
    servers.stream().filter(server -> !server.equals(leader)).forEach(Server::kill);

    RecoveryReport report = cluster.runRepair(List.of(leader.address));

    assertThat(report.steps()).anyMatch(step -> step.endsWith("committed them: 1, with the ids 7"));
  }

  /** Returns the id of the collection. */
  private static int createCollection(ManualCluster cluster, Server server, String name) {
    ClientCore client = cluster.connect(List.of(server.address));
    cluster.await(
        () -> client.changeCatalog(new CreateCollection(name, CollectionOptions.create(1))));
    cluster.runSeconds(2);
    CollectionRecord record = server.node.getContext().map().getCollections().resolveName(name);
    return requireNonNull(record).getId();
  }

  private static RecoveryReport runWithoutConsent(ManualCluster cluster, List<String> seeds) {
    ClientCore client = cluster.connect(seeds);
    return cluster.await(
        () -> client.recoverGroups(new RecoveryOptions(false, false, false), _ -> {}));
  }

  private static boolean hasStagedRows(Server server) {
    return server.node.getReplicas().stream()
        .anyMatch(
            replica ->
                replica.getMachine() instanceof IdShard shard
                    && shard.getImport() != null
                    && shard.getImport().getStagedRows().getRowCount() > 0);
  }
}
