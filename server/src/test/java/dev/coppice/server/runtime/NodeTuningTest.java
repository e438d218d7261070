package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeTuningTest {
  @ParameterizedTest
  @ValueSource(longs = {256, 512, 2048})
  void departuresAndRecentWritesKeepAnEighthOfTheHeap(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;

    assertThat(NodeTuning.createDefault(heapBytes).retention().historyBytes())
        .isEqualTo(heapBytes / 8);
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
