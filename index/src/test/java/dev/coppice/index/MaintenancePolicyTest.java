package dev.coppice.index;

import static dev.coppice.index.StoreFixtures.insertRows;
import static dev.coppice.index.StoreFixtures.runMaintenance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.SegmentWriter;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenancePolicyTest {
  private static final int DIMENSION = 8;

  private final InMemorySegmentStorage storage = new InMemorySegmentStorage();
  private final SegmentCatalog catalog = new SegmentCatalog(storage);
  private final Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(DIMENSION, 1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bulkLoadWritesEachRowAboutThreeTimes(boolean isSearchable) {
    // The default options, scaled down 64 times.
    var store = new PointStore(DIMENSION, isSearchable, catalog, new StoreOptions(64, 8192));
    long writtenRowCount = 0;
    for (int first = 0; first < 100_000; first += 16) {
      insertRows(store, sampler, first, 16);
      writtenRowCount += runMaintenance(store, false);
    }

    assertThat(writtenRowCount).isLessThan(410_000);
    assertThat(storage.getFileIds()).hasSizeLessThan(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trickleKeepsBufferSmallWithBoundedRewriting(boolean isIdle) {
    var store = new PointStore(DIMENSION, true, catalog);
    insertRows(store, sampler, 0, 20_000);
    runMaintenance(store, true);
    long writtenRowCount = 0;

    for (int first = 20_000; first < 25_000; first++) {
      insertRows(store, sampler, first, 1);
      for (int scan = 0; scan < 10; scan++) {
        store.acquireSnapshot().release();
      }
      writtenRowCount += runMaintenance(store, isIdle);

      assertThat(store.getBufferedRowCount()).isLessThan(isIdle ? 200 : 700);

      assertThat(storage.getFileIds()).hasSizeLessThan(6);
    }

    assertThat(writtenRowCount).isLessThan((isIdle ? 20 : 5) * 5000L);
  }

  @Test
  void deferralPostponesLargeRewritesButNotFlushes() {
    var store = new PointStore(DIMENSION, true, catalog, new StoreOptions(64, 8192));
    store.setDefersLargeRewrites(true);
    for (int first = 0; first < 2048; first += 64) {
      insertRows(store, sampler, first, 64);
      runMaintenance(store, true);
      assertThat(store.getBufferedRowCount()).isZero();
    }
    assertThat(storage.getFileIds()).hasSize(2048 / 256);

    store.setDefersLargeRewrites(false);
    runMaintenance(store, true);
    assertThat(storage.getFileIds()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionReclaimsSpace(boolean isSearchable) {
    var store = new PointStore(DIMENSION, isSearchable, catalog);
    List<Row> rows = insertRows(store, sampler, 0, 20_000);
    runMaintenance(store, true);
    long fullByteCount = storage.getByteCount();

    rows.subList(0, 18_000).forEach(row -> store.remove(row.id(), row.version()));
    runMaintenance(store, false);

    assertThat(storage.getByteCount()).isEqualTo(store.getByteCount());
    assertThat(storage.getByteCount()).isLessThan(fullByteCount * 12 / 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void flushHasCodesOnlyIfStoreIsSearchable(boolean isSearchable) {
    var store = new PointStore(DIMENSION, isSearchable, catalog);
    insertRows(store, sampler, 0, StoreOptions.DEFAULT.flushRowCount());
    runMaintenance(store, false);

    assertThat(store.getBufferedRowCount()).isZero();
    assertThat(store.getUnindexedRowCount() == 0).isEqualTo(isSearchable);
  }

  @Test
  void flushesContinueBesideLargeMerge() {
    var store = createStoreOfSmallSegments();
    MaintenanceTask merge = store.startMaintenance(true);

    for (int first = 1024; first < 2048; first += 64) {
      insertRows(store, sampler, first, 64);
      runMaintenance(store, true);
      assertThat(store.getUnindexedRowCount()).isZero();
    }
    merge.run();
    store.finishMaintenance(merge);

    assertThat(merge.getRowCount()).isEqualTo(1024);
    assertThat(store.getRowCount()).isEqualTo(2048);
  }

  @Test
  void cancelledMergeStopsAndLeavesItsInputs() {
    var store = createStoreOfSmallSegments();
    MaintenanceTask merge = store.startMaintenance(true);
    long[] fileIds = storage.getFileIds();

    store.cancelLargeRewrite();
    merge.run();
    store.finishMaintenance(merge);

    assertThat(storage.getFileIds()).containsExactlyInAnyOrder(fileIds);
    assertThat(store.isLargeRewriteRunning()).isFalse();
    assertThat(runMaintenance(store, true)).isEqualTo(1024);
  }

  @Test
  void buildEndsAtTheStepAfterItsCancellation() {
    List<RowView> views = createStoreOfSmallSegments().acquireSnapshot().getViews();
    var checkCount = new AtomicInteger();
    var writer = new SegmentWriter(DIMENSION, views, () -> checkCount.incrementAndGet() > 1);

    assertThatThrownBy(() -> writer.buildFile(true, List.of(), Arena.ofAuto()::allocate))
        .isInstanceOf(CancellationException.class);
    assertThat(checkCount).hasValue(2);
  }

  @Test
  void earlyCompactionMergesSmallSegmentsThatNoOtherTaskTakes() {
    var store = createStoreOfSmallSegments();
    Selection selection = store.select((vector, _) -> Float.floatToIntBits(vector[0]) % 2 == 0);
    selection.precomputeRows();
    MaintenanceTask compaction = store.startEarlyCompaction(selection);

    assertThat(runMaintenance(store, true)).isZero();
    compaction.run();
    store.extract(selection).close();
    selection.release();
    store.finishEarlyCompaction(compaction);

    assertThat(store.acquireSnapshot().getViews())
        .singleElement()
        .matches(view -> view.rowCount() == store.getRowCount());
  }

  @Test
  void requestedMergeRunsOnceDespiteDeferral() {
    var store = createStoreOfSmallSegments();
    store.setDefersLargeRewrites(true);

    assertThat(store.requestMerge()).isFalse();
    MaintenanceTask merge = store.startMaintenance(false);
    assertThat(store.requestMerge()).isFalse();
    insertRows(store, sampler, 1024, 256);
    runMaintenance(store, false);
    merge.run();
    store.finishMaintenance(merge);

    assertThat(store.requestMerge()).isTrue();
    assertThat(runMaintenance(store, false)).isZero();
    assertThat(storage.getFileIds()).hasSize(2);
  }

  /** Returns a store of four segments, whose merge is large and due. */
  private PointStore createStoreOfSmallSegments() {
    var store = new PointStore(DIMENSION, true, catalog, new StoreOptions(64, 8192));
    store.setDefersLargeRewrites(true);
    for (int first = 0; first < 1024; first += 256) {
      insertRows(store, sampler, first, 256);
      runMaintenance(store, true);
    }
    store.setDefersLargeRewrites(false);
    return store;
  }

  @Test
  void storeWithFewerScansThanWritesRewritesLess() {
    var store = new PointStore(DIMENSION, true, catalog);
    long writtenRowCount = 0;
    for (int first = 0; first < 100_000; first += 10) {
      insertRows(store, sampler, first, 10);
      store.acquireSnapshot().release();
      writtenRowCount += runMaintenance(store, false);

      assertThat(storage.getFileIds()).hasSizeLessThan(12);
    }

    assertThat(writtenRowCount).isLessThan(5 * 100_000);
  }

  @Test
  void failingFlushesLeaveFewBuffers() {
    var store = new PointStore(DIMENSION, true, catalog, new StoreOptions(16, 100_000));
    for (int first = 0; first < 2000; first++) {
      insertRows(store, sampler, first, 1);
      MaintenanceTask task = store.startMaintenance(false);
      if (task != null) {
        store.finishMaintenance(task);
      }
    }

    assertThat(store.acquireSnapshot().getViews()).hasSizeLessThan(10);
    runMaintenance(store, false);
    assertThat(store.getBufferedRowCount()).isLessThan(16);
  }

  @Test
  void rowOf64DimensionsTakesAtMost360Bytes() {
    var store = new PointStore(64, true, catalog);
    insertRows(store, VectorFamily.BLOBS.createSampler(64, 3, 1), 0, 10_000);
    runMaintenance(store, true);

    assertThat(storage.getByteCount()).isLessThan(360 * 10_000);
  }
}
