package dev.coppice.server.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotTreeTest {
  private static final long ROOT = -1;
  private static final int NODES_PER_MACHINE = 7;

  private final SnapshotTree tree = new SnapshotTree(/* chunkCount= */ 56);

  @Test
  void fewReplicasFormOneChain() {
    for (long nodeId = 0; nodeId < 12; nodeId++) {
      assertThat(tree.addReceiver(nodeId, "machine" + nodeId, ROOT, 0)).isEqualTo(nodeId - 1);
    }
  }

  @Test
  void manyReplicasFormShallowTreeInWhichNoneSendsThreeCopies() {
    Map<Long, Integer> depths = new HashMap<>(Map.of(ROOT, 0));
    List<Long> sources = new ArrayList<>();
    for (long nodeId = 0; nodeId < 100; nodeId++) {
      sources.add(tree.addReceiver(nodeId, "machine" + nodeId, ROOT, 0));
      depths.put(nodeId, depths.get(sources.getLast()) + 1);
    }

    assertThat(sources).containsOnlyOnce(ROOT);
    assertThat(sources).allMatch(source -> Collections.frequency(sources, source) <= 2);
    assertThat(depths.values()).allMatch(depth -> depth <= 24);
  }

  @Test
  void lateReplicaCopiesFromItsOwnMachineOrFromVoter() {
    long lateNanos = 2_000_000_000;
    tree.addReceiver(1, "first", ROOT, 0);

    assertThat(tree.addReceiver(2, "first", ROOT, lateNanos)).isEqualTo(1);
    assertThat(tree.addReceiver(3, "second", ROOT, lateNanos)).isEqualTo(ROOT);
    assertThat(tree.addReceiver(4, "third", ROOT, lateNanos)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneCopyEntersEachMachine(long seed) {
    List<Long> nodeIds = new ArrayList<>(LongStream.range(0, 98).boxed().toList());
    Collections.shuffle(nodeIds, new Random(seed));
    List<Long> receivingMachines = new ArrayList<>();
    List<Long> sendingMachines = new ArrayList<>();
    for (long nodeId : nodeIds) {
      long machine = nodeId / NODES_PER_MACHINE;
      long sourceMachine =
          Math.floorDiv(tree.addReceiver(nodeId, "machine" + machine, ROOT, 0), NODES_PER_MACHINE);
      if (sourceMachine != machine) {
        receivingMachines.add(machine);
        sendingMachines.add(sourceMachine);
      }
    }

    assertThat(receivingMachines).hasSize(14).doesNotHaveDuplicates();
    assertThat(sendingMachines)
        .allMatch(machine -> Collections.frequency(sendingMachines, machine) <= 2);
  }
}
