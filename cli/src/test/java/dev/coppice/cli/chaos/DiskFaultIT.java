package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.FailedRead;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.cli.chaos.FaultInjector.Repair;
import dev.coppice.cli.cluster.LocalNode;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.persistence.WalRecord;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaRemoval;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.runtime.ThreadWorkers;
import dev.coppice.server.storage.FileDisk;
import dev.coppice.server.storage.WriteAheadLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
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
    fixture = new FaultTestCluster(directory, 3, new ClusterSettings(DIMENSION, 2, 10_000, false));
    damagedNode = fixture.cluster.getNode(0);
    load =
        new RecordedLoad(
            fixture.cluster.createClientOptions(),
            new RecordedLoad.Options(POINT_COUNT, 50, 1, /* hasPayloads= */ true),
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
  void oldCopyOfADiskCatchesUp() throws Exception {
    long nodeId = getStats().nodeId();
    fixture.injector.saveSnapshot(0);
    assertServes();
    injectAndRecover(FaultKind.OLD_DISK);
    assertThat(getStats().nodeId()).isEqualTo(nodeId);
    assertServesWithoutAnotherNode();
  }

  /** As its old self, the node would elect the lagging one, which lacks the last writes. */
  @Test
  void oldCopyWaitsForTheOnlyCurrentVoter() throws Exception {
    Repair restartLaggingNode = fixture.injector.startFault(FaultKind.KILL, List.of(1));
    Path copy = copyDamagedDirectory();
    assertServes();
    damagedNode.kill();
    Repair resume = fixture.injector.startFault(FaultKind.PAUSE, List.of(2));
    try {
      PathUtils.deleteDirectory(damagedNode.getDataDirectory());
      Files.move(copy, damagedNode.getDataDirectory());
      fixture.cluster.startNode(0);
      restartLaggingNode.run();
      awaitReady(damagedNode);
      awaitReady(fixture.cluster.getNode(1));
      assertThat(fixture.recorder.search(Query.create(new float[DIMENSION], 2 * POINT_COUNT)))
          .isInstanceOf(FailedRead.class);
      assertThat(getStats().isRecovered()).isFalse();
    } finally {
      resume.run();
    }
    fixture.awaitStableStatus(_ -> true);
    assertServesWithoutAnotherNode();
  }

  @Test
  void killedNodeServesAgainWhileAnotherIsPaused() throws Exception {
    damagedNode.kill();
    Repair resume = fixture.injector.startFault(FaultKind.PAUSE, List.of(1));
    try {
      fixture.cluster.startNode(0);
      awaitReady(damagedNode);
      assertThat(fixture.recorder.exportPoints()).isInstanceOf(Export.class);
    } finally {
      resume.run();
    }
    fixture.awaitStableStatus(_ -> true);
  }

  @Test
  void killedNodeServesAgainWhileAnotherHasLongBeenPaused() throws Exception {
    Repair resume = fixture.injector.startFault(FaultKind.PAUSE, List.of(1));
    try {
      while (!hasDemotedVoterInEveryGroup(fixture.recorder.client().getStatus())) {
        Thread.sleep(100);
      }
      damagedNode.kill();
      fixture.cluster.startNode(0);
      awaitReady(damagedNode);
      assertThat(fixture.recorder.exportPoints()).isInstanceOf(Export.class);
    } finally {
      resume.run();
    }
    fixture.awaitStableStatus(_ -> true);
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
    fixture.awaitStableStatus(_ -> true);
    assertThat(getStats().nodeId()).isEqualTo(nodeId);
    assertServesWithoutAnotherNode();
  }

  private static boolean hasDemotedVoterInEveryGroup(ClusterStatus status) {
    return Stream.of(status.cells(), status.idShards(), List.of(status.directory()))
        .flatMap(List::stream)
        .noneMatch(group -> group.demotedVoters().isEmpty());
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
   * a checkpoint names it.
   */
  private static void awaitCheckpointedSegment() throws Exception {
    while (true) {
      Path copy = copyDamagedDirectory();
      boolean hasSegment = hasCheckpointedSegment(copy);
      PathUtils.deleteDirectory(copy);
      if (hasSegment) {
        return;
      }
      Thread.sleep(500);
    }
  }

  private static boolean hasCheckpointedSegment(Path dataDirectory) {
    var fileCounts = new HashMap<Long, Integer>();
    try (var disk = new FileDisk(dataDirectory);
        var loop = new EventLoop("recovery", Throwable::printStackTrace);
        var workers = new ThreadWorkers(loop)) {
      WriteAheadLog.open(
          disk,
          loop,
          workers,
          NodeTuning.createDefault().walFileBytes(),
          walRecord -> {
            switch (RecordCodec.of(WalRecord.class).decode(walRecord.payload())) {
              case ReplicaCheckpoint checkpoint ->
                  fileCounts.put(checkpoint.groupId(), checkpoint.image().getFileIds().length);
              case ReplicaRemoval removal -> fileCounts.remove(removal.groupId());
              default -> {}
            }
          });
    }
    return fileCounts.values().stream().anyMatch(count -> count > 0);
  }

  private static Path copyDamagedDirectory() throws Exception {
    Path copy = directory.resolve("copy");
    damagedNode.pause();
    PathUtils.copyDirectory(damagedNode.getDataDirectory(), copy);
    damagedNode.resume();
    return copy;
  }

  private static void awaitReady(LocalNode node) throws InterruptedException {
    while (!isReady(node)) {
      Thread.sleep(100);
    }
  }

  private static boolean isReady(LocalNode node) {
    return fixture
        .recorder
        .client()
        .getNodeStatsAsync(node.getAddress())
        .handle((_, failure) -> failure == null)
        .join();
  }

  private static NodeStats getStats() {
    return fixture.recorder.client().getNodeStatsAsync(damagedNode.getAddress()).join();
  }
}
