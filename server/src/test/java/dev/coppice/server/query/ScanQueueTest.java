package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
  private final ScanQueue<Character> queue = new ScanQueue<>(3);

  @Test
  void groupsScansByCellInTheOrderOfTheOldest() {
    addScans("abacaab", 0.1);
    assertThat(takeBatches(10)).containsExactly("a3", "b2", "c1", "a1");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void stopsAfterTheBatchThatExceedsTheBudget() {
    addScans("abc", 1);
    assertThat(takeBatches(0)).containsExactly("a1");
    assertThat(takeBatches(1.5)).containsExactly("b1", "c1");
  }

  @Test
  void keepsBatchesOfExpensiveScansSmall() {
    addScans("aaa", 5);
    assertThat(takeBatches(100)).containsExactly("a2", "a1");
  }

  private void addScans(String cells, double estimatedMillis) {
    cells.chars().forEach(cell -> queue.add((char) cell, QueuedScans.create(estimatedMillis)));
  }

  /** Returns the cell and the size of each batch. */
  private List<String> takeBatches(double budgetMillis) {
    var batches = new ArrayList<String>();
    queue.takeBatches(
        budgetMillis * 1e6, (cell, scans) -> batches.add(cell.toString() + scans.size()));
    return batches;
  }
}
