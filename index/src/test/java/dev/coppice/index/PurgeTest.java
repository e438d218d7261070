package dev.coppice.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PurgeTest {
  private final PointStore store =
      new PointStore(1, false, new SegmentCatalog(new InMemorySegmentStorage()));

  @Test
  void rewritesTheResultOfATaskThatBeganBeforeTheRemoval() {
    for (int id = 0; id < 100; id++) {
      store.insert(id, 1, new float[] {id}, 0);
    }
    MaintenanceTask flush = requireNonNull(store.startFlush());
    store.remove(7, 1);
    store.beginPurge();
    assertThat(store.startPurgeRewrite()).isNull();
    assertThat(store.isPurged()).isFalse();

    runTask(flush);
    assertThat(store.isPurged()).isFalse();
    MaintenanceTask rewrite = requireNonNull(store.startPurgeRewrite());
    assertThat(rewrite.getRowCount()).isEqualTo(99);

    // A later removal must not prolong the purge.
    store.remove(8, 1);
    runTask(rewrite);
    assertThat(store.isPurged()).isTrue();
    assertThat(store.getRowCount()).isEqualTo(98);
  }

  private void runTask(MaintenanceTask task) {
    task.run();
    store.finishMaintenance(task);
  }
}
