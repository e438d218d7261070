package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private final PointStore store =
      new PointStore(1, true, new SegmentCatalog(new InMemorySegmentStorage()));

  @Test
  void isReusedUntilStoreChanges() {
    Snapshot first = store.acquireSnapshot();
    assertThat(store.acquireSnapshot()).isSameAs(first);

    store.insert(1, 1, new float[1], 0);

    assertThat(store.acquireSnapshot().getRowCount()).isEqualTo(1);
    assertThat(first.getRowCount()).isZero();
  }

  @Test
  void rejectsSecondRelease() {
    Snapshot snapshot = store.acquireSnapshot();
    snapshot.release();

    assertThatThrownBy(snapshot::release).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void samplesDistinctLiveRowsEvenly() {
    for (int id = 0; id < 10_000; id++) {
      store.insert(id, 1, new float[] {(float) id}, 0);
    }
    for (int id = 0; id < 5000; id++) {
      store.remove(id, 1);
    }
    Snapshot snapshot = store.acquireSnapshot();

    float[] sample = snapshot.sampleVectors(500, new SplittableRandom(1));

    assertThat(sample).hasSize(500).doesNotHaveDuplicates();
    double sum = 0;
    for (float value : sample) {
      assertThat(value).isGreaterThanOrEqualTo(5000);
      sum += value;
    }
    assertThat(sum / sample.length).isBetween(7400.0, 7600.0);
    assertThat(snapshot.sampleVectors(6000, new SplittableRandom(1))).hasSize(5000);
  }
}
