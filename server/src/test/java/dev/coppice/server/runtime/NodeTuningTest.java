package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeTuningTest {
  /** Expected to fail. Each memory limit fits the heap, but their sum does not. */
  @Test
  void limitsThatFollowTheWriteMemoryFitTheHeapTogether() {
    long heapBytes = 512 << 20;
    // Sessions, intents, buffers, retained entries, caches and relayed snapshots.
    long totalBytes =
        (3 + 2 + 1 + 1 + 1 + 1) * NodeTuning.createDefault(heapBytes).writeMemoryBytes();

    assertThatThrownBy(
            () -> assertThat(totalBytes).isLessThan(heapBytes), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {128, 256, 512, 8192})
  void pendingWalRecordsTakeAtMostAnEighthOfTheHeap(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;

    assertThat(NodeTuning.createDefault(heapBytes).getMaxPendingWalBytes())
        .isLessThanOrEqualTo(heapBytes / 8);
  }

  @ParameterizedTest
  @ValueSource(longs = {96, 128, 256, 512, 8192})
  void walThatAStartReplaysIsWellBelowTheHeap(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;
    NodeTuning tuning = NodeTuning.createDefault(heapBytes);

    assertThat(Math.max(tuning.minWalBytes(), tuning.walFileBytes()))
        .isLessThanOrEqualTo(heapBytes / 3);
  }
}
