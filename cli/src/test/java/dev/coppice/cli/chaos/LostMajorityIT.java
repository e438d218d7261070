package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.FailedRead;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.cli.chaos.FaultInjector.Repair;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Promises 4 and 5 while a group has no majority. Seven nodes are enough for some ID shards and
 * cells to keep their majority when three of the directory's five voters stop.
 */
@Timeout(300)
class LostMajorityIT {
  private static final int CLUSTER_SIZE = 7;
  private static final int DIMENSION = 2;
  private static final int SHARD_COUNT = 7;
  private static final int POINT_COUNT = 300;
  private static final int MAX_CELL_SIZE = 64;

  /** The groups that keep their majority elect their leaders within this time. */
  private static final Duration ELECTION_TIME = Duration.ofSeconds(2);

  private static final float[] VECTORS = new float[POINT_COUNT * DIMENSION];

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static FaultTestCluster fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new FaultTestCluster(
            directory,
            CLUSTER_SIZE,
            new ClusterSettings(DIMENSION, SHARD_COUNT, MAX_CELL_SIZE, false));
    var random = new SplittableRandom(1);
    for (int index = 0; index < VECTORS.length; index++) {
      VECTORS[index] = random.nextFloat();
    }
    assertThat(writePoints(LongStream.range(0, POINT_COUNT).toArray()).error()).isEmpty();
  }

  @AfterAll
  static void checkHistory() throws Exception {
    fixture.close();
  }

  @Test
  void cellWithoutMajorityFailsOnlyTheRequestsThatNeedIt() throws Exception {
    ClusterStatus status = awaitStableCells();
    List<Integer> nodes =
        chooseNodes(
            status, 2, stopped -> status.cells().stream().anyMatch(cell -> isDown(cell, stopped)));
    assertThat(status.idShards()).noneMatch(shard -> isDown(shard, nodes));
    checkOutageAndRecovery(status, nodes);
  }

  @Test
  void requestsSucceedWithoutTheDirectory() throws Exception {
    ClusterStatus status = awaitStableCells();
    checkOutageAndRecovery(
        status, chooseNodes(status, 3, stopped -> isDown(status.directory(), stopped)));
  }

  private static void checkOutageAndRecovery(ClusterStatus status, List<Integer> nodes)
      throws Exception {
    Repair restart = fixture.injector.startFault(FaultKind.KILL, nodes);
    try {
      Thread.sleep(ELECTION_TIME);
      checkOutage(status, nodes);
    } finally {
      restart.run();
    }
    awaitStableCells();
    assertThat(searchAtEachPoint(false)).hasOnlyElementsOfType(Search.class);
    assertThat(writePoints(LongStream.range(0, POINT_COUNT).toArray()).error()).isEmpty();
    assertThat(fixture.recorder.exportPoints()).isInstanceOf(Export.class);
  }

  private static void checkOutage(ClusterStatus status, List<Integer> nodes) {
    // A search for one neighbor at a point needs just the cell of that point.
    List<HistoryEvent> strictResults = searchAtEachPoint(false);
    List<HistoryEvent> lenientResults = searchAtEachPoint(true);
    Predicate<Long> isCellDown = id -> strictResults.get(id.intValue()) instanceof FailedRead;
    assertThat(selectIds(isCellDown))
        .hasSize((int) countUnavailablePoints(status, nodes))
        .hasSizeLessThan(POINT_COUNT)
        .isEqualTo(selectIds(id -> ((Search) lenientResults.get(id.intValue())).partial()));

    Predicate<Long> isShardDown =
        id -> {
          long groupId = Ids.getShardGroupId(Ids.findShardIndex(id, SHARD_COUNT));
          return status.idShards().stream()
              .anyMatch(shard -> shard.groupId() == groupId && isDown(shard, nodes));
        };
    long[] writableIds = selectIds(isCellDown.or(isShardDown).negate());
    assertThat(writableIds).isNotEmpty();
    assertThat(writePoints(writableIds).error()).isEmpty();

    long[] blockedIds = selectIds(isCellDown.and(isShardDown.negate()));
    assertThat(fixture.recorder.write(blockedIds, new float[0]).refusedIds())
        .containsExactlyInAnyOrder(blockedIds);
    assertThat(fixture.recorder.client().getStatus().isDirectoryAvailable())
        .isEqualTo(!isDown(status.directory(), nodes));
  }

  private static ClusterStatus awaitStableCells() throws Exception {
    return fixture.awaitStableStatus(
        status ->
            status.cells().stream().allMatch(cell -> cell.pointCount() <= MAX_CELL_SIZE)
                && status.cells().stream().mapToLong(GroupStatus::pointCount).sum() == POINT_COUNT);
  }

  /** Returns, of the node sets that meet {@code condition}, one that stops the least. */
  private static List<Integer> chooseNodes(
      ClusterStatus status, int count, Predicate<List<Integer>> condition) {
    return IntStream.range(0, 1 << CLUSTER_SIZE)
        .filter(mask -> Integer.bitCount(mask) == count)
        .mapToObj(
            mask ->
                IntStream.range(0, CLUSTER_SIZE)
                    .filter(node -> ((mask >> node) & 1) != 0)
                    .boxed()
                    .toList())
        .filter(condition)
        .min(Comparator.comparingLong(nodes -> countUnavailablePoints(status, nodes)))
        .orElseThrow();
  }

  private static long countUnavailablePoints(ClusterStatus status, List<Integer> stoppedNodes) {
    return status.cells().stream()
        .filter(cell -> isDown(cell, stoppedNodes))
        .mapToLong(GroupStatus::pointCount)
        .sum();
  }

  private static boolean isDown(GroupStatus group, List<Integer> stoppedNodes) {
    long stoppedCount =
        stoppedNodes.stream()
            .filter(node -> group.voters().contains(fixture.cluster.getNode(node).getAddress()))
            .count();
    return 2 * stoppedCount >= group.voters().size();
  }

  private static List<HistoryEvent> searchAtEachPoint(boolean allowPartial) {
    return LongStream.range(0, POINT_COUNT)
        .mapToObj(id -> new Query(getVector(id), 1, allowPartial, null))
        .gather(Gatherers.mapConcurrent(POINT_COUNT, fixture.recorder::search))
        .toList();
  }

  private static WriteRequest writePoints(long[] ids) {
    var vectors = new float[ids.length * DIMENSION];
    for (int row = 0; row < ids.length; row++) {
      System.arraycopy(getVector(ids[row]), 0, vectors, row * DIMENSION, DIMENSION);
    }
    return fixture.recorder.write(ids, vectors);
  }

  private static long[] selectIds(Predicate<Long> condition) {
    return LongStream.range(0, POINT_COUNT).filter(condition::test).toArray();
  }

  private static float[] getVector(long id) {
    return Arrays.copyOfRange(VECTORS, (int) id * DIMENSION, (int) (id + 1) * DIMENSION);
  }
}
