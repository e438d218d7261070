package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.cli.chaos.FaultInjector.Repair;
import dev.coppice.cli.cluster.LocalNode;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.protocol.status.NodeStats;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages the disk of one of three nodes under recorded load. Each test then pauses another node,
 * so that every group depends on the repaired one.
 */
@Timeout(300)
class DiskFaultIT {
  private static final int DIMENSION = 4;
  private static final int POINT_COUNT = 3000;
  private static final List<Integer> DAMAGED_NODES = List.of(0);
  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final AtomicBoolean IS_DONE = new AtomicBoolean();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static FaultTestCluster fixture;
  private static LocalNode damagedNode;
  private static RecordedLoad load;
  private static Thread sender;

  @BeforeAll
  static void startClusterAndLoad() throws Exception {
    fixture =
        new FaultTestCluster(directory, 3, new ClusterSettings(DIMENSION, 2, 10_000, false, true));
    damagedNode = fixture.cluster.getNode(0);
    load =
        new RecordedLoad(
            fixture.cluster.createClientOptions(),
            new RecordedLoad.Options(POINT_COUNT, 50, 1),
            fixture.history);
    load.insertPoints();
    sender = Thread.ofPlatform().daemon().start(() -> load.sendRequestsUntil(IS_DONE::get));
  }

  @AfterAll
  static void checkHistory() throws Exception {
    try (FaultTestCluster _ = fixture;
        RecordedLoad _ = load) {
      IS_DONE.set(true);
      sender.join();
    }
  }

  @Test
  void oldCopyOfADiskRejoinsAsANewNode() throws Exception {
    long nodeId = getStats().nodeId();
    injectAndRecover(FaultKind.OLD_DISK);
    assertThat(getStats().nodeId()).isNotEqualTo(nodeId);
    assertServesWithoutAnotherNode();
  }

  @Test
  void nodeWithATornWalCatchesUp() throws Exception {
    injectAndRecover(FaultKind.TORN_WAL);
    assertServesWithoutAnotherNode();
  }

  @Test
  void nodeWithAFullDiskDelaysNoWriteForLongAndResumes() throws Exception {
    long pid = damagedNode.getPid();
    Repair freeSpace = fixture.injector.startFault(FaultKind.FULL_DISK, DAMAGED_NODES);
    try {
      assertServes();
    } finally {
      freeSpace.run();
    }
    fixture.awaitStableStatus(_ -> true);
    assertThat(damagedNode.getPid()).isEqualTo(pid);
    assertServesWithoutAnotherNode();
  }

  /** One test, so that the corruption hits a replica that has just been rebuilt. */
  @Test
  void emptyDiskAndThenCorruptSegmentsAreRepairedFromPeers() throws Exception {
    long emptiedNodeId = getStats().nodeId();
    injectAndRecover(FaultKind.EMPTY_DISK);
    long nodeId = getStats().nodeId();
    assertThat(nodeId).isNotEqualTo(emptiedNodeId);
    assertServesWithoutAnotherNode();

    awaitCheckpointedSegment();
    damagedNode.kill();
    long corruptionMillis = System.currentTimeMillis();
    for (Path segment : DiskDamage.listStoreFiles(damagedNode.getDataDirectory(), ".seg")) {
      DiskDamage.invertBit(segment, RANDOM);
    }
    fixture.cluster.start();
    long corruptCount =
        getStats().counters().stream()
            .filter(counter -> counter.name().equals("corrupt_segments"))
            .mapToLong(NodeStats.Counter::value)
            .sum();
    assertThat(corruptCount).isPositive();
    fixture.awaitStableStatus(
        status ->
            status.events().stream()
                    .filter(
                        event ->
                            event.kind() == EventKind.REPAIR
                                && event.timeMillis() >= corruptionMillis)
                    .mapToLong(event -> event.groupId())
                    .distinct()
                    .count()
                >= corruptCount);
    assertThat(getStats().nodeId()).isEqualTo(nodeId);
    assertServesWithoutAnotherNode();
  }

  private static void injectAndRecover(FaultKind kind) throws Exception {
    fixture.injector.startFault(kind, DAMAGED_NODES).run();
    fixture.awaitStableStatus(_ -> true);
  }

  private static void assertServesWithoutAnotherNode() throws Exception {
    Repair resume = fixture.injector.startFault(FaultKind.PAUSE, List.of(1));
    try {
      assertServes();
    } finally {
      resume.run();
    }
    fixture.awaitStableStatus(_ -> true);
  }

  /** Writes to every ID shard and reads all points. The history check covers the contents. */
  private static void assertServes() {
    long[] ids = LongStream.range(0, 20).toArray();
    var vectors = new float[ids.length * DIMENSION];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = RANDOM.nextFloat();
    }
    assertThat(fixture.recorder.write(ids, vectors).error()).isEmpty();
    assertThat(fixture.recorder.search(Query.create(new float[DIMENSION], 2 * POINT_COUNT)))
        .isInstanceOf(Search.class);
    assertThat(fixture.recorder.exportPoints()).isInstanceOf(Export.class);
  }

  /**
   * A replica that caught up from the log has no segment at first, and a restart reads one only if
   * a checkpoint names it, which happens 2 s after the flush.
   */
  private static void awaitCheckpointedSegment() throws Exception {
    while (DiskDamage.listStoreFiles(damagedNode.getDataDirectory(), ".seg").isEmpty()) {
      Thread.sleep(100);
    }
    Thread.sleep(5000);
  }

  private static NodeStats getStats() {
    return fixture.recorder.client().getNodeStatsAsync(damagedNode.getAddress()).join();
  }
}
