package dev.coppice.server.persistence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class MapCheckpointTest {
  private static final int CELL_COUNT = 10_000;

  @Test
  void mapOfSeveralPagesSurvivesAPowerLossDuringAnyRewrite() {
    var scheduler = new ManualScheduler();
    var disk = new InMemoryDisk();
    NodeStore store = openStore(disk, scheduler);
    var map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
    map.publishFacts(
        LongStream.rangeClosed(1, CELL_COUNT)
            .mapToObj(label -> new Placement(label, 1, new long[] {1, 2, 3}, new long[0]))
            .toList());
    store.setMap(map);
    scheduler.advanceMillis(200);
    var random = new Random(1);
    var crashedDisks = new ArrayList<InMemoryDisk>();
    long firstSequence = store.getWal().getLastSequence();
    int step = 0;
    // The crashes draw from the same generator, so 30 steps may complete too few checkpoints.
    for (; step < 30 || store.getWal().getLastSequence() <= firstSequence + step + 6; step++) {
      assertThat(step).isLessThan(60);
      // Each filler record grows the log towards its limit of four times the checkpoints.
      store.saveMapChange(new ArrayList<>(map.getActivePlacements()));
      store.truncateLog(0, 0, _ -> {});
      scheduler.runTasks(random.nextInt(8));
      crashedDisks.add(disk.copy());
      crashedDisks.getLast().crash(random);
    }

    assertThat(disk.list()).doesNotContain("wal-000000000000000001.log");
    for (InMemoryDisk crashedDisk : crashedDisks) {
      ClusterMap recovered = requireNonNull(openStore(crashedDisk, new ManualScheduler()).getMap());
      assertThat(recovered.getVersion()).isEqualTo(map.getVersion());
      assertThat(recovered.getActivePlacements())
          .hasSize(CELL_COUNT)
          .allMatch(recovered::isPublished);
    }
  }

  @Test
  void committedFeatureLevelSurvivesARestart() {
    var scheduler = new ManualScheduler();
    var disk = new InMemoryDisk();
    NodeStore store = openStore(disk, scheduler);
    var map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
    map.learnFacts(List.of(new NodeRecord(1, 1, "a:1", "", "", NodeState.UP)));
    store.setMap(map);
    scheduler.advanceMillis(200);

    map.commitFeatureLevel();
    store.saveFeatureLevel();
    scheduler.advanceMillis(200);

    ClusterMap recovered = requireNonNull(openStore(disk, new ManualScheduler()).getMap());
    assertThat(recovered.getCommittedFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
  }

  /** A node of 0.6.0 would start on a disk whose map has a record of its own level. */
  @Test
  void committedFeatureLevelIsDurableOnlyWithTheRecordsThatShowIt() {
    var scheduler = new ManualScheduler();
    NodeStore store = openStore(new InMemoryDisk(), scheduler);
    var map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
    map.publishFacts(List.of(new NodeRecord(1, 1, "a:1", "", "", NodeState.UP)));
    map.learnFacts(
        List.of(new NodeRecord(1, 2, "a:1", "", "", NodeState.UP, "", FeatureLevel.MIN_SUPPORTED)));
    store.setMap(map);

    store.saveFeatureLevel();
    scheduler.advanceMillis(200);
    assertThat(store.getDurableFeatureLevel()).isZero();

    map.learnFacts(List.of(new NodeRecord(1, 3, "a:1", "", "", NodeState.UP)));
    store.saveFeatureLevel();
    scheduler.advanceMillis(200);
    assertThat(store.getDurableFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
  }

  private static NodeStore openStore(InMemoryDisk disk, ManualScheduler scheduler) {
    NodeTuning defaults = NodeTuning.createDefault();
    var tuning =
        new NodeTuning(defaults.raft(), defaults.store(), 1 << 18, 0, defaults.chunkBytes(), 1, 1);
    return new NodeStore(disk, scheduler, scheduler, tuning);
  }
}
