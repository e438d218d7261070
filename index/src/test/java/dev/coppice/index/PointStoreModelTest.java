package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Interleaves every store operation at random and compares the stores with sorted sets. */
class PointStoreModelTest {
  private static final int DIMENSION = 5;
  private static final Comparator<Row> KEY_ORDER =
      Comparator.comparingLong(Row::id).thenComparingLong(Row::version);

  private record ModelStore(PointStore store, TreeSet<Row> rows) {}

  private final InMemorySegmentStorage files = new InMemorySegmentStorage();
  private final SegmentCatalog catalog = new SegmentCatalog(new FailingStorage());
  private final Searcher searcher = new Searcher();
  private final List<ModelStore> stores = new ArrayList<>();

  /** The remaining steps of operations in progress; they run in random order. */
  private final List<Runnable> pendingSteps = new ArrayList<>();

  private SplittableRandom random;
  private Supplier<float[]> sampler;
  private StoreOptions options;
  private boolean isSearchable;
  private boolean isDiskFull;
  private long nextVersion;
  private int maxPayloadBytes;

  private final class FailingStorage implements SegmentStorage {
    @Override
    public long write(MemorySegment contents) {
      if (isDiskFull) {
        throw new UncheckedIOException(new IOException("disk full"));
      }
      return files.write(contents);
    }

    @Override
    public MemorySegment map(long fileId) {
      return files.map(fileId);
    }

    @Override
    public void delete(long fileId) {
      files.delete(fileId);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 12).map(index -> Long.getLong("seed", 1) * 100 + index);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModel(long seed) {
    random = new SplittableRandom(seed);
    sampler = VectorFamily.BLOBS.createSampler(DIMENSION, 3, seed);
    options = new StoreOptions(random.nextInt(1, 40), random.nextInt(40, 400));
    isSearchable = seed % 3 != 0;
    maxPayloadBytes = new int[] {0, 40, 0, 4000}[(int) (seed % 4)];
    stores.add(
        new ModelStore(
            new PointStore(DIMENSION, isSearchable, catalog, options), new TreeSet<>(KEY_ORDER)));

    for (int step = 0; step < 6000; step++) {
      ModelStore model = stores.get(random.nextInt(stores.size()));
      runOperation(model);
      assertThat(model.store().getRowCount()).isEqualTo(model.rows().size());
    }
    while (!pendingSteps.isEmpty()) {
      runPendingStep();
    }
    stores.forEach(model -> model.store().close());

    assertThat(files.getFileIds()).isEmpty();
  }

  private void runOperation(ModelStore model) {
    int choice = random.nextInt(200);
    long id = random.nextLong(-300, 300);
    if (choice < 80) {
      insertRow(model, id);
    } else if (choice < 110) {
      Row row = model.rows().ceiling(new Row(id, random.nextLong(nextVersion + 1), new float[0]));
      if (row != null) {
        assertThat(model.store().remove(row.id(), row.version())).isTrue();
        assertThat(model.store().remove(row.id(), row.version())).isFalse();
        model.rows().remove(row);
      }
    } else if (choice < 130) {
      checkLookup(model, id);
    } else if (choice < 160) {
      startMaintenance(model.store());
    } else if (choice < 190) {
      runPendingStep();
    } else if (choice < 195) {
      Snapshot snapshot = model.store().acquireSnapshot();
      List<Row> expected = List.copyOf(model.rows());
      pendingSteps.add(() -> checkSnapshot(snapshot, expected));
    } else if (choice < 197) {
      startExtraction(model);
    } else if (choice < 199 && stores.size() > 1) {
      stores.remove(model);
      ModelStore recipient = stores.get(random.nextInt(stores.size()));
      recipient.store().absorb(model.store());
      recipient.rows().addAll(model.rows());
      model.rows().clear();
    } else {
      reopenStore(model);
    }
  }

  private void insertRow(ModelStore model, long id) {
    var row = new Row(id, nextVersion++, sampler.get(), createPayload());
    assertThat(model.store().insert(id, row.version(), row.vector(), 0, row.payload())).isTrue();
    model.rows().add(row);
  }

  private byte[] createPayload() {
    byte[] payload = new byte[random.nextBoolean() ? 0 : random.nextInt(maxPayloadBytes + 1)];
    random.nextBytes(payload);
    return payload;
  }

  private void checkLookup(ModelStore model, long id) {
    Row expected = model.rows().floor(new Row(id, Long.MAX_VALUE, new float[0]));
    Row actual = model.store().find(id);
    if (expected == null || expected.id() != id) {
      assertThat(actual).isNull();
    } else {
      assertThat(actual.version()).isEqualTo(expected.version());
      assertThat(actual.vector()).isEqualTo(expected.vector());
      assertThat(actual.payload()).isEqualTo(expected.payload());
      assertThat(model.store().insert(id, expected.version(), sampler.get(), 0)).isFalse();
    }
  }

  private void runPendingStep() {
    if (!pendingSteps.isEmpty()) {
      pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
    }
  }

  private void startMaintenance(PointStore store) {
    boolean isFlush = random.nextInt(4) == 0;
    MaintenanceTask task =
        isFlush ? store.startFlush() : store.startMaintenance(random.nextBoolean());
    if (task == null) {
      return;
    }
    assertThat(task.getRowCount()).isBetween(1, options.maxSegmentRowCount());
    if (isFlush) {
      assertThat(store.startFlush()).isNull();
    }
    pendingSteps.add(
        () -> {
          isDiskFull = store.getRowCount() > 0 && random.nextInt(8) == 0;
          if (isDiskFull) {
            assertThatThrownBy(task::run).isInstanceOf(UncheckedIOException.class);
          } else {
            task.run();
          }
          pendingSteps.add(() -> store.finishMaintenance(task));
        });
  }

  private void startExtraction(ModelStore model) {
    int axis = random.nextInt(DIMENSION);
    float limit = sampler.get()[axis];
    Predicate<float[]> predicate = vector -> vector[axis] < limit;
    Selection first = model.store().select((vector, _) -> predicate.test(vector));
    if (random.nextBoolean()) {
      first.precomputeRows();
    }
    MaintenanceTask compaction = model.store().startEarlyCompaction(first);
    if (compaction != null && !isDiskFull) {
      compaction.run();
    }
    pendingSteps.add(
        () -> {
          // Without a reselection, the extraction must classify every change since the start.
          Selection selection = first;
          if (random.nextBoolean()) {
            selection = model.store().reselect(first);
            first.release();
          }
          boolean isAborted = random.nextInt(4) == 0;
          if (!isAborted) {
            var extracted =
                new ModelStore(model.store().extract(selection), new TreeSet<>(KEY_ORDER));
            model.rows().removeIf(row -> predicate.test(row.vector()) && extracted.rows().add(row));
            stores.add(extracted);
          }
          selection.release();
          if (compaction != null) {
            model.store().finishEarlyCompaction(compaction);
          }
        });
  }

  private void reopenStore(ModelStore model) {
    Snapshot snapshot = model.store().acquireSnapshot();
    model.store().close();
    PointStore reopened =
        PointStore.open(DIMENSION, isSearchable, catalog, options, snapshot.createManifest());
    snapshot.release();
    stores.set(stores.indexOf(model), new ModelStore(reopened, new TreeSet<>(model.rows())));
    model.rows().clear();
  }

  private void checkSnapshot(Snapshot snapshot, List<Row> expected) {
    assertThat(LongStream.of(files.getFileIds()).boxed().toList())
        .containsAll(LongStream.of(snapshot.createManifest().getFileIds()).boxed().toList());
    List<Row> actual = new ArrayList<>();
    for (RowCursor cursor = snapshot.openCursor(); cursor.next(); ) {
      actual.add(
          new Row(cursor.getId(), cursor.getVersion(), new float[DIMENSION], cursor.getPayload()));
      cursor.copyVector(actual.getLast().vector(), 0);
    }
    actual.sort(KEY_ORDER);
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(KEY_ORDER.compare(actual.get(index), expected.get(index))).isZero();
      assertThat(actual.get(index).vector()).isEqualTo(expected.get(index).vector());
      assertThat(actual.get(index).payload()).isEqualTo(expected.get(index).payload());
    }

    StoreFixtures.checkSearch(
        searcher, snapshot, expected, new ScanQuery(sampler.get(), random.nextInt(1, 30)));
    snapshot.release();
  }
}
