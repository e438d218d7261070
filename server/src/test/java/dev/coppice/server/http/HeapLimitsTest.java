package dev.coppice.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.net.WriteBudget;
import dev.coppice.server.runtime.NodeTuning;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HeapLimitsTest {
  /** The factors are those of journal/request-memory.md. */
  @ParameterizedTest
  @ValueSource(longs = {256, 384, 512, 1024, 2048, 3072, 4096, 8192, 32768})
  void limitsFitTheHeapTogether(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;
    NodeTuning tuning = NodeTuning.createDefault(heapBytes);
    // Intents, buffers, retained entries, query samples, relays, chunks and running fetches.
    double writeFactor = 2 + 1.25 + 1 + 0.5 + 1 + 0.5 + 0.75;
    // Departures and recent writes, and the samples of versions.
    double historyFactor = 1 + 1.0 / 16;

    double totalBytes =
        writeFactor * tuning.writeMemoryBytes()
            + historyFactor * tuning.retention().historyBytes()
            + 1.5 * tuning.retention().sessionBytes()
            + tuning.getMaxPendingWalBytes()
            + new WriteBudget(heapBytes).getMaxBytes()
            + HttpLimits.createDefault(heapBytes).memoryBudgetBytes();

    assertThat(totalBytes / heapBytes).isLessThan(0.95);
  }

  /** The cases are the largest batch of the Python client and the largest write of the API. */
  @ParameterizedTest
  @CsvSource({"96, 10000, 1048576", "256, 10000, 1048576", "2048, 100000, 12582912"})
  void requestMemoryHoldsAWrite(long heapMebibytes, long idCount, long componentCount) {
    HttpLimits limits = HttpLimits.createDefault(heapMebibytes << 20);

    assertThat(limits.memoryBudgetBytes() - limits.getSmallRequestReserveBytes())
        .isGreaterThanOrEqualTo(256 * idCount + 32 * componentCount);
  }
}
