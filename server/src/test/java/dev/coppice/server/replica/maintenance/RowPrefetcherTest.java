package dev.coppice.server.replica.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowPrefetcherTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final PointStore store =
      new PointStore(1, false, new SegmentCatalog(new InMemorySegmentStorage()));
  private final List<String> completedActions = new ArrayList<>();
  private long pageFaultCount;
  private final RowPrefetcher prefetcher =
      new RowPrefetcher(scheduler, scheduler, () -> pageFaultCount);

  @Test
  void usesAWorkerOnlyForAWhileAfterAPageFault() {
    runAction("cached", 1);
    pageFaultCount++;
    scheduler.advanceMillis(100);
    runAction("uncached", 1);
    assertThat(completedActions).containsExactly("cached");

    scheduler.advanceMillis(10_000);
    runAction("cached again", 1);
    assertThat(completedActions).containsExactly("cached", "uncached", "cached again");
  }

  @Test
  void actionWithoutLookupsDoesNotPassAnEarlierOne() {
    pageFaultCount++;
    runAction("first");
    runAction("second", 1, 2);
    runAction("third");
    assertThat(completedActions).containsExactly("first");

    scheduler.advanceMillis(0);
    assertThat(completedActions).containsExactly("first", "second", "third");
  }

  private void runAction(String name, long... ids) {
    prefetcher.runAfterPrefetch(store, () -> ids, () -> completedActions.add(name));
  }
}
