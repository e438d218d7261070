package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeTuningTest {
  @ParameterizedTest
  @CsvSource({"1024, 410, 205", "2560, 1536, 448", "2048, 1900, 0", "16384, 5120, 1024"})
  void cachesFitBesideTheHeapInAContainer(
      long totalMebibytes, long heapMebibytes, long expectedMebibytes) {
    long heapBytes = heapMebibytes << 20;
    NodeTuning tuning =
        NodeTuning.createDefault(heapBytes).withMemoryLimit(totalMebibytes << 20, heapBytes);
    assertThat(tuning.getMaxCacheBytes()).isEqualTo(expectedMebibytes << 20);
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
