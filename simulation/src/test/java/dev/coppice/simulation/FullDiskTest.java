package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of several voters of a group are full or stalled. */
final class FullDiskTest {
  private static final int DIMENSION = 16;
  private static final int BATCH_ROW_COUNT = 50;
  private static final long SHARD_GROUP_ID = Ids.getShardGroupId(0);

  /** Leaves space for the log, but less than a segment file must leave free. */
  private static final long CAPACITY_BYTES = 30 << 20;

  private ManualCluster cluster;
  private List<String> addresses;
  private List<Server> servers;
  private ClientCore client;
  private long nextId;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void leadershipReachesAVoterWithFreeSpace(int seed) {
    startCluster(seed, 5);
    fillDisk(seed % 2);
    Server leader = ReplicaFinder.findLeader(servers, SHARD_GROUP_ID);
    // The failed log write releases the reserve.
    leader.disk.setCapacityBytes(CAPACITY_BYTES);
    cluster.await(() -> client.delete(new long[] {0}, null));
    cluster.runSeconds(2);

    assertThatCode(this::upsertBatch).doesNotThrowAnyException();
    assertThat(ReplicaFinder.findLeader(servers, SHARD_GROUP_ID)).isNotSameAs(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void newLeaderServesReadsWhileAMajorityCannotFlush(int seed) {
    startCluster(seed, 3);
    fillTwoWriteBuffers();

    restartServer(2);

    assertReadsSucceed();
  }

  /** A leader can step down between the commit of a cell write and its reply. */
  @Test
  void noReplicaReportsOneFullDiskAsAFullMajority() {
    startCluster(0, 3);
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    leader.workers.stallLane(Lane.LOG, SECONDS.toNanos(120));
    startUpserts(1);

    for (int step = 0; step < 15_000; step++) {
      cluster.events.runFor(MILLISECONDS.toNanos(1));
      assertThat(servers)
          .flatMap(server -> server.node.getReplicas())
          .noneMatch(replica -> replica.isRestricted(WriteRestriction.UPSERTS));
    }
  }

  @Test
  void leaderKeepsServingReadsIfNoSuccessorCouldCommit() {
    startCluster(0, 3);
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    Server follower = servers.get((servers.indexOf(leader) + 1) % servers.size());
    for (Server server : List.of(follower, leader)) {
      server.workers.stallLane(Lane.LOG, SECONDS.toNanos(120));
      long[] ids = {1 + servers.indexOf(server)};
      cluster.clientProcess.execute(
          () -> {
            var _ = client.delete(ids, null);
          });
      cluster.runSeconds(15);
    }

    assertReadsSucceed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void deleteSucceedsWhileAMajorityCannotFlush(int seed) {
    startCluster(seed, 3);
    fillTwoWriteBuffers();

    assertThatCode(() -> cluster.await(() -> client.delete(new long[] {0}, null)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void addedNodesRelieveAMajorityThatCannotFlush(int seed) {
    startCluster(seed, 3);
    fillTwoWriteBuffers();
    cluster.start("added0:1", addresses, new InMemoryDisk());
    cluster.start("added1:1", addresses, new InMemoryDisk());
    cluster.runSeconds(100);

    assertThatCode(this::upsertBatch).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readsSurviveTheRestartOfAFollowerThatCannotFlush(int seed) {
    startCluster(seed, 3);
    fillTwoWriteBuffers();
    assertReadsSucceed();

    restartServer(0);
    restartServer(1);

    assertThatCode(this::assertReadsSucceed).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void upsertsLeaveTheReserveToDeletesAndElections(int seed) {
    startCluster(seed, 3);
    releaseTwoReserves();
    limitFreeSpace(20 << 20);

    assertThatCode(this::upsertBatch).hasMessageContaining("free disk space");
    limitFreeSpace(6 << 20);
    restartServer(2);

    assertReadsSucceed();
    assertDeleteSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void deletesLeaveSpaceForElections(int seed) {
    startCluster(seed, 3);
    releaseTwoReserves();
    limitFreeSpace(100 << 10);
    assertThatCode(
            () ->
                LongStream.range(1, 2000)
                    .forEach(id -> cluster.await(() -> client.delete(new long[] {id}, null))))
        .isInstanceOf(CompletionException.class);

    restartServer(2);

    assertReadsSucceed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void newLeaderServesAfterAFullFollowerHasMissedDeletes(int seed) {
    startCluster(seed, 3);
    fillTwoWriteBuffers();
    Server follower = servers.getFirst();
    follower.kill();
    cluster.await(() -> client.delete(new long[] {2}, null));
    cluster.runSeconds(10);
    servers.set(0, cluster.start(follower.address, addresses, follower.disk));
    cluster.runSeconds(15);

    servers.get(2).kill();
    cluster.runSeconds(15);

    assertReadsSucceed();
    assertDeleteSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void deleteSucceedsIfFlushesFailBeforeAnyLogWrite(int seed) {
    startCluster(seed, 3);
    for (Server server : servers) {
      server.disk.setCapacityBytes(getUsedBytes(server.disk) + (2 << 20));
      server.workers.stallLane(Lane.COPY, SECONDS.toNanos(300));
      server.workers.stallLane(Lane.BACKGROUND, SECONDS.toNanos(300));
    }
    assertThatCode(() -> IntStream.range(0, 100).forEach(_ -> upsertBatch()))
        .isInstanceOf(CompletionException.class);
    cluster.runSeconds(10);

    assertDeleteSucceeds();
  }

  @Test
  void deleteOvertakesInsertionsThatTheReserveCannotTake() {
    startCluster(0, 3);
    releaseTwoReserves();
    cluster.network.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? MILLISECONDS.toNanos(100) : 0,
        SECONDS.toNanos(2));
    startUpserts(40);
    cluster.runSeconds(1);
    limitFreeSpace(12 << 20);
    assertThat(ReplicaFinder.findLeader(servers, SHARD_GROUP_ID).node.getReplicas())
        .anyMatch(replica -> replica.getMachine().getIntentBytes() > 0);

    assertDeleteSucceeds();
  }

  @Test
  void deleteFollowsInsertionsThatWereProposedBeforeTheNotice() {
    proposeInsertionsAndLimitFreeSpace(6 << 20);

    assertDeleteSucceeds();
  }

  @Test
  void addedNodesRelieveAMajorityThatCannotStoreProposedInsertions() {
    proposeInsertionsAndLimitFreeSpace(1 << 20);
    cluster.start("added0:1", addresses, new InMemoryDisk());
    cluster.start("added1:1", addresses, new InMemoryDisk());
    cluster.runSeconds(100);

    KnownIssue.expectFailure(
        "0 have an unknown outcome: ID shard 0 is unavailable",
        () -> assertThatCode(this::upsertBatch).doesNotThrowAnyException());
  }

  @Test
  void readsSurviveTheLossOfTheLeaderAlthoughAFullVoterLacksUpserts() {
    startCluster(0, 3);
    fillDisk(0);
    IntStream.range(0, 100).forEach(_ -> upsertBatch());
    cluster.runSeconds(10);
    upsertBatch();
    fillDisk(1);
    servers.get(2).kill();
    cluster.runSeconds(15);

    KnownIssue.expectFailure(
        "is unavailable: no majority",
        () -> assertThatCode(this::assertReadsSucceed).doesNotThrowAnyException());
  }

  @Test
  void logIsTruncatedAlthoughCheckpointsExceedHalfOfTheReserve() {
    fillDisksWithSmallReserves(20);

    assertThatCode(this::deleteAbsentIds).doesNotThrowAnyException();
    IntStream.range(0, 3).forEach(this::restartServer);
    for (long id : LongStream.range(0, nextId).toArray()) {
      assertThat(cluster.await(() -> client.get(id))).isPresent();
    }
  }

  @Test
  void logIsTruncatedAlthoughAWriteBufferIsFull() {
    startClusterWithSmallReserves(1, 128 << 10);
    servers
        .subList(0, 2)
        .forEach(server -> server.disk.setCapacityBytes(getUsedBytes(server.disk)));
    assertThatCode(() -> IntStream.range(0, 100).forEach(_ -> upsertBatch()))
        .isInstanceOf(CompletionException.class);

    assertThatCode(this::deleteAbsentIds).doesNotThrowAnyException();
  }

  @Test
  void logIsTruncatedAlthoughBufferedRowsExceedTheReserve() {
    fillDisksWithSmallReserves(50);

    KnownIssue.expectFailure(
        "its disk is full", () -> assertThatCode(this::deleteAbsentIds).doesNotThrowAnyException());
    restartServer(0);
    assertReadsSucceed();
  }

  @Test
  void deletesInManyShardsLeaveSpaceForARestart() {
    fillDisksWithSmallReserves(50);
    assertThatCode(this::deleteAbsentIds).isInstanceOf(CompletionException.class);

    restartServer(0);

    assertThat(servers).allMatch(server -> server.disk.getFreeBytes() > 0);
    assertThat(servers.getFirst().node.getReplicas()).noneMatch(Replica::isRecovering);
  }

  private void proposeInsertionsAndLimitFreeSpace(long freeBytes) {
    startCluster(0, 3);
    releaseTwoReserves();
    upsertBatch();
    cluster.network.addRule(
        (_, _, type) -> type.equals("DiskStallNotice") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(11));
    limitFreeSpace(freeBytes);
    startUpserts(1);
    cluster.runSeconds(5);
  }

  private void startUpserts(int batchCount) {
    cluster.clientProcess.execute(
        () -> {
          for (int index = 0; index < batchCount; index++) {
            var _ = sendBatch();
          }
        });
  }

  /** The reserve is 128 KiB. */
  private void startClusterWithSmallReserves(int shardCount, long writeMemoryBytes) {
    cluster = new ManualCluster(0);
    cluster.settings = new ClusterSettings(DIMENSION, shardCount, 100_000, true);
    NodeTuning defaults = cluster.tuning;
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.store(),
            64 << 10,
            defaults.minWalBytes(),
            defaults.chunkBytes(),
            defaults.scrubIntervalNanos(),
            writeMemoryBytes);
    startServers(3);
  }

  /** Each batch leaves 4,000 bytes in the buffers of the ID shards. */
  private void fillDisksWithSmallReserves(int batchCount) {
    startClusterWithSmallReserves(32, 256 << 20);
    IntStream.range(1, batchCount).forEach(_ -> upsertBatch());
    cluster.runSeconds(10);
    servers.forEach(server -> server.disk.setCapacityBytes(getUsedBytes(server.disk)));
  }

  /** Logs several reserves of ids, and leaves the buffered rows. */
  private void deleteAbsentIds() {
    long[] ids = LongStream.range(nextId, nextId + 100).toArray();
    for (int round = 0; round < 150; round++) {
      cluster.await(() -> client.delete(ids, null));
      cluster.runSeconds(2);
    }
  }

  /** Unlike {@link #fillDisk}, this turns the reserve's files into free space. */
  private void releaseTwoReserves() {
    for (int serverIndex = 0; serverIndex < 2; serverIndex++) {
      servers.get(serverIndex).disk.setCapacityBytes(100 << 20);
      restartServer(serverIndex);
    }
  }

  /** Leaves {@code freeBytes} on the disks of a majority. */
  private void limitFreeSpace(long freeBytes) {
    for (Server server : servers.subList(0, 2)) {
      server.disk.setCapacityBytes(getUsedBytes(server.disk) + freeBytes);
    }
    cluster.runSeconds(10);
  }

  private static long getUsedBytes(InMemoryDisk disk) {
    return disk.list().stream().mapToLong(disk::getSize).sum();
  }

  private void assertDeleteSucceeds() {
    cluster.await(() -> client.delete(new long[] {1}, null));
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
  }

  private void startCluster(int seed, int nodeCount) {
    cluster = new ManualCluster(seed);
    cluster.settings = new ClusterSettings(DIMENSION, 1, 100_000, true);
    cluster.limitWriteMemory(1 << 20);
    startServers(nodeCount);
  }

  private void startServers(int nodeCount) {
    addresses = IntStream.range(0, nodeCount).mapToObj(index -> "server" + index + ":1").toList();
    servers = cluster.foundCluster(addresses, 3);
    client = cluster.connect(addresses);
    upsertBatch();
  }

  /** The restart makes the node measure its free space. */
  private void fillDisk(int serverIndex) {
    servers.get(serverIndex).disk.setCapacityBytes(CAPACITY_BYTES);
    restartServer(serverIndex);
  }

  private void restartServer(int serverIndex) {
    Server server = servers.get(serverIndex);
    server.kill();
    servers.set(serverIndex, cluster.start(server.address, addresses, server.disk));
    cluster.runSeconds(15);
  }

  private void fillTwoWriteBuffers() {
    fillDisk(0);
    fillDisk(1);
    assertThatCode(() -> IntStream.range(0, 100).forEach(_ -> upsertBatch()))
        .isInstanceOf(CompletionException.class);
    cluster.runSeconds(10);
    assertThat(servers.subList(0, 2)).noneMatch(server -> server.node.isRecovered());
  }

  private void upsertBatch() {
    cluster.await(this::sendBatch);
  }

  private CompletableFuture<?> sendBatch() {
    long[] ids = LongStream.range(nextId, nextId + BATCH_ROW_COUNT).toArray();
    nextId += BATCH_ROW_COUNT;
    float[] vectors = new float[BATCH_ROW_COUNT * DIMENSION];
    for (int row = 0; row < ids.length; row++) {
      vectors[row * DIMENSION] = (float) ids[row];
    }
    return client.upsert(ids, vectors, null);
  }

  private void assertReadsSucceed() {
    assertThat(
            cluster
                .await(() -> client.search(Query.create(new float[DIMENSION], 1)))
                .neighbors()
                .getFirst()
                .id())
        .isZero();
    assertThat(cluster.await(() -> client.get(0))).isPresent();
  }
}
