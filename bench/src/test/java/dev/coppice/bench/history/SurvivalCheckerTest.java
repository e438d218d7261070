package dev.coppice.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

final class SurvivalCheckerTest {
  private static final long[] IDS = {7};
  private static final long[] NO_IDS = {};
  private static final WriteRequest FIRST_WRITE =
      new WriteRequest(1, 2, 0, IDS, new float[] {1}, NO_IDS, NO_IDS, "");
  private static final WriteRequest UNKNOWN_WRITE =
      new WriteRequest(3, 4, 0, IDS, new float[] {2}, NO_IDS, IDS, "timeout");
  private static final Search OBSERVING_SEARCH =
      new Search(
          5, 6, new float[] {0}, 1, false, IDS, new double[] {4}, false, 0, OptionalInt.empty());

  @Test
  void reportsAnObservedWriteThatALaterGetOrExportLacks() {
    assertThat(findViolations(OBSERVING_SEARCH, new Get(7, 8, 7, new float[] {1}))).hasSize(1);
    assertThat(
            findViolations(
                new Get(5, 6, 7, new float[] {2}), new Export(7, 8, IDS, new float[] {1})))
        .hasSize(1);
  }

  @Test
  void acceptsASurvivingWriteAndAConcurrentRead() {
    assertThat(findViolations(OBSERVING_SEARCH, new Get(7, 8, 7, new float[] {2}))).isEmpty();
    assertThat(findViolations(OBSERVING_SEARCH, new Get(5, 8, 7, new float[] {1}))).isEmpty();
  }

  private static List<Violation> findViolations(HistoryEvent firstRead, HistoryEvent secondRead) {
    return HistoryChecker.checkEvents(List.of(FIRST_WRITE, UNKNOWN_WRITE, firstRead, secondRead))
        .violations();
  }
}
