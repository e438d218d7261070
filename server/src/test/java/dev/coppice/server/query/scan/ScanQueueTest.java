package dev.coppice.server.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
  private final ScanQueue<Character> queue = new ScanQueue<>(3, 100_000);

  @Test
  void groupsScansByCellInTheOrderOfTheOldest() {
    addScans("abacaab");
    assertThat(takeBatches(10, 10)).containsExactly("a3", "b2", "c1", "a1");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void stopsAfterTheBatchThatExceedsTheBudget() {
    addScans("abcd");
    assertThat(takeBatches(0, 10)).containsExactly("a1");
    assertThat(takeBatches(0.15, 10)).containsExactly("b1", "c1");
  }

  @Test
  void keepsBatchesOfExpensiveScansSmall() {
    addScans("aaa");
    assertThat(takeBatches(100, 0.25)).containsExactly("a2", "a1");
  }

  @Test
  void reportsTheLongerOfTheMeasuredAndThePredictedDelay() {
    assertThat(queue.getDelayNanos(1, 1000)).isZero();
    addScans("abab");
    assertThat(queue.getDelayNanos(2, 1000)).isEqualTo(200_000);
    assertThat(queue.getDelayNanos(2, 900_000)).isEqualTo(900_000);
  }

  @Test
  void barelyCountsAPauseOfTheProcess() {
    queue.recordTask(1, 100_000, 4_000_000_000L);
    assertThat(queue.getMeanServiceNanos()).isLessThan(130_000);
  }

  /** Each scan is expected to take 0.1 ms. */
  private void addScans(String cells) {
    cells.chars().forEach(cell -> queue.add((char) cell, new QueuedScan(null, 0, 0)));
  }

  /** Returns the cell and the size of each batch. */
  private List<String> takeBatches(double budgetMillis, double maxBatchMillis) {
    var batches = new ArrayList<String>();
    queue.takeBatches(
        budgetMillis * 1e6,
        maxBatchMillis * 1e6,
        (cell, scans) -> batches.add(cell.toString() + scans.size()));
    return batches;
  }
}
