package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that cannot reach one node still counts, scrolls and creates backups. */
final class CutClientLinkTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = LongStream.range(0, 10).toArray();

  private final ManualCluster cluster = new ManualCluster(1);
  private int writeCount;

  /** One of the three nodes leads the ID shard, to which another client writes steadily. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lookupsSucceedWithoutTheLinkToOneNode(int nodeIndex) {
    cluster.settings = new ClusterSettings(1, 1, 100_000, true);
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    ClientCore writer = cluster.connect(ADDRESSES);
    List<String> earlierAddresses = cluster.network.getAddresses();
    ClientCore reader = cluster.connect(ADDRESSES);
    PointBatch points = new PointBatch(IDS, new float[IDS.length]);
    cluster.await(() -> reader.upsert(points, null, WriteCaller.WAITING));
    String cutAddress = ADDRESSES.get(nodeIndex);
    cluster.network.addRule(
        (source, destination, _) ->
            !earlierAddresses.contains(source) && destination.equals(cutAddress) ? Rule.DROP : 0,
        SECONDS.toNanos(1000));
    cluster
        .startRequest(
            () -> {
              LongStream.of(IDS).forEach(id -> startWrites(writer, id));
              return CompletableFuture.completedFuture(null);
            })
        .join();
    cluster.runSeconds(1);

    for (int round = 0; round < 2; round++) {
      assertThat(cluster.await(() -> reader.countPoints(null, LookupCaller.WAITING)))
          .isEqualTo(IDS.length);
      Scroll scroll = Scroll.create(null, 100);
      assertThat(
              cluster.await(() -> reader.scrollPoints(scroll, LookupCaller.WAITING)).points().ids())
          .containsExactly(IDS);
    }
  }

  /** Known issue: no node relays the rows of an import to the leader of their ID shard. */
  @Test
  void importByFilesSucceedsWithoutTheLinkToOneNode() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    String cutAddress = ReplicaFinder.findLeader(test.servers, Ids.getShardGroupId(0)).address;
    test.cluster.network.addRule(
        (source, destination, _) ->
            source.startsWith("importer") && destination.equals(cutAddress) ? Rule.DROP : 0,
        SECONDS.toNanos(1000));

    SimulatedImporter importer = test.startImporter();
    test.cluster.runSeconds(200);

    assertThat(importer.begun).isCompletedWithValue(true);
    boolean isStored = importer.result.exceptionally(_ -> false).getNow(false);
    KnownIssue.expectFailure(() -> assertThat(isStored).isTrue());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backupSucceedsWithoutTheLinkToOneNode(int nodeIndex) {
    var backups = new BackupCluster(1, new InMemoryObjectStore());
    backups.insertPoints(BackupCluster.DEFAULT, 100);
    String cutAddress = backups.addresses.get(nodeIndex);
    backups.cluster.network.addRule(
        (source, destination, _) ->
            !backups.addresses.contains(source) && destination.equals(cutAddress) ? Rule.DROP : 0,
        SECONDS.toNanos(1000));

    backups.createBackup();

    assertThat(backups.checkBackups()).hasSize(1);
  }

  private void startWrites(ClientCore writer, long id) {
    var point = new PointBatch(new long[] {id}, new float[] {++writeCount});
    var _ = writer.upsert(point, null, WriteCaller.WAITING).thenRun(() -> startWrites(writer, id));
  }
}
