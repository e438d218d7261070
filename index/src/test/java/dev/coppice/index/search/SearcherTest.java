package dev.coppice.index.search;

import static dev.coppice.index.StoreFixtures.checkSearch;
import static dev.coppice.index.StoreFixtures.insertRows;
import static dev.coppice.index.StoreFixtures.runMaintenance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.Distance;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import dev.coppice.index.StoreOptions;
import dev.coppice.index.VectorFamily;
import dev.coppice.index.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Also runs with 256-bit and 128-bit vectors. {@code -Dseed=N} selects other data. */
class SearcherTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int[] K_VALUES = {1, 2, 20, 20, 100, 1000};
  private static final List<VectorFamily> FAMILIES = List.of(VectorFamily.values());

  private final SegmentCatalog catalog = new SegmentCatalog(new InMemorySegmentStorage());
  private final Searcher searcher = new Searcher();

  static Stream<Arguments> listFamiliesAndDimensions() {
    return Stream.of(VectorFamily.values())
        .flatMap(
            family -> Stream.of(1, 3, 17, 64).map(dimension -> Arguments.of(family, dimension)));
  }

  @ParameterizedTest
  @MethodSource("listFamiliesAndDimensions")
  void matchesLinearScan(VectorFamily family, int dimension) {
    checkSearches(family, dimension, 2500, 1);
  }

  /** Small clusters and a pool of outliers: many parts, with half-spaces and byte codes. */
  @ParameterizedTest
  @MethodSource("listFamiliesAndDimensions")
  void matchesLinearScanOnManyClusters(VectorFamily family, int dimension) {
    checkSearches(family, dimension, 2500, 40);
  }

  /** Each query lies in a part of every segment, so it probes them before it scans any in full. */
  @ParameterizedTest
  @EnumSource(VectorFamily.class)
  void matchesLinearScanOnOverlappingSegments(VectorFamily family) {
    var random = new SplittableRandom(SEED * 41 + family.name().hashCode());
    Supplier<float[]> sampler = family.createSampler(random.nextInt(12, 40), 1, random.nextLong());
    List<Row> rows = new ArrayList<>();
    PointStore store = createSegments(sampler, 4, 1500, rows);

    checkBatch(store, rows, sampler, random, 24);
    rows.removeIf(row -> random.nextInt(10) < 9 && store.remove(row.id(), row.version()));
    checkBatch(store, rows, sampler, random, 8);
  }

  /** Each segment has only three rows near a query, and the others are much farther. */
  @Test
  void takesRadiusFromAllOverlappingSegments() {
    Supplier<float[]> sampler = VectorFamily.DECAYING.createSampler(64, 1, SEED);
    List<float[]> sources = Stream.generate(sampler).limit(1400).toList();
    List<Row> rows = new ArrayList<>();
    Snapshot snapshot =
        createSegments(createNearCopies(sources), 8, 3 * sources.size(), rows).acquireSnapshot();

    long scannedCount = 0;
    for (float[] query : sources.subList(0, 10)) {
      scannedCount += checkSearch(searcher, snapshot, rows, new ScanQuery(query, 20));
    }

    assertThat(scannedCount / 10).isLessThan(rows.size() / 4);
  }

  /** Queries of other families have other magnitudes than the rows. */
  @ParameterizedTest
  @MethodSource("listFamiliesAndDimensions")
  void matchesLinearScanOnBufferedRows(VectorFamily family, int dimension) {
    checkBufferedSearches(family, dimension, 500);
  }

  @Test
  void matchesLinearScanOnLongBufferedRows() {
    checkBufferedSearches(VectorFamily.BLOBS, 2050, 140);
  }

  @Tag("large")
  @ParameterizedTest
  @CsvSource({
    "BLOBS, 64, 40000",
    "SHEETS, 64, 40000",
    "DECAYING, 64, 40000",
    "IDENTICAL, 2, 40000",
    "BLOBS, 2, 150000",
    "BLOBS, 300, 2000",
    "LATTICE, 200, 2000",
    "SHEETS, 769, 1500",
    "HEAVY_TAILS, 769, 600",
    "BLOBS, 4096, 300",
    "ONE_HOT, 4096, 300"
  })
  void matchesLinearScanOnLargeInput(VectorFamily family, int dimension, int rowCount) {
    checkSearches(family, dimension, rowCount, 1);
  }

  @Tag("large")
  @ParameterizedTest
  @CsvSource({"BLOBS, 1", "BLOBS, 30", "BLOBS, 100", "SHEETS, 8"})
  void scansLittleMoreThanTheClusterOfTheQuery(VectorFamily family, int clusterCount) {
    var store = new PointStore(64, true, catalog);
    Supplier<float[]> sampler = family.createSampler(64, clusterCount, SEED);
    insertRows(store, sampler, 0, 30_000);
    runMaintenance(store, true);
    Snapshot snapshot = store.acquireSnapshot();

    long scannedCount = 0;
    for (int index = 0; index < 20; index++) {
      scannedCount += countScannedRows(snapshot, new ScanQuery(sampler.get(), 20));
    }
    var distant = new ScanQuery(family.createSampler(64, 1, ~SEED).get(), 20, 1);

    assertThat(scannedCount / 20).isLessThan(30_000 / clusterCount * 2 + 500);
    assertThat(countScannedRows(snapshot, distant)).isLessThan(500);
  }

  @Test
  void matchesLinearScanOnFullBatchOfStagedCodes() {
    var store = new PointStore(64, true, catalog);
    Supplier<float[]> sampler = VectorFamily.DECAYING.createSampler(64, 2, SEED);
    List<Row> rows = insertRows(store, sampler, 0, 12_000);
    runMaintenance(store, true);
    var segment = (Segment) store.acquireSnapshot().getViews().getFirst().source();

    assertThat(segment.getPart(0).model().codebook().stages()).hasSizeGreaterThan(2);
    checkBatch(store, rows, sampler, new SplittableRandom(SEED), Searcher.MAX_QUERY_COUNT);
  }

  @Test
  void findsKDistinctIdsWhenVersionsOfOneIdAreNearest() {
    var store = new PointStore(8, true, catalog);
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(8, 1, SEED);
    List<Row> rows = insertRows(store, sampler, 0, 1000);
    float[] query = sampler.get();
    for (int version = 0; version < 50; version++) {
      float[] vector = query.clone();
      vector[0] += 1e-3f * version;
      store.insert(7, version, vector, 0);
      rows.add(new Row(7, version, vector));
    }
    runMaintenance(store, true);
    checkSearch(searcher, store.acquireSnapshot(), rows, new ScanQuery(query, 5));
  }

  @Test
  void readsFewOfManyIdenticalVectors() {
    var store = new PointStore(16, true, catalog);
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(16, 1, SEED);
    float[] duplicate = sampler.get();
    List<Row> rows = insertRows(store, () -> duplicate, 0, 20_000);
    rows.addAll(insertRows(store, sampler, rows.size(), 500));
    runMaintenance(store, true);
    rows.removeIf(row -> row.id() % 7 == 0 && store.remove(row.id(), row.version()));
    assertThat(checkSearch(searcher, store.acquireSnapshot(), rows, new ScanQuery(duplicate, 20)))
        .isLessThan(1000);
  }

  @Test
  void skipsDistantSegmentsWhereOnlyBufferedRowsAreNear() {
    var store = new PointStore(16, true, catalog);
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(16, 1, SEED);
    List<Row> rows = insertRows(store, sampler, 0, 5000);
    runMaintenance(store, true);
    Supplier<float[]> arrivals =
        () -> {
          float[] vector = sampler.get();
          vector[0] += 1000;
          return vector;
        };
    rows.addAll(insertRows(store, arrivals, rows.size(), 100));
    float[] query = arrivals.get();
    assertThat(checkSearch(searcher, store.acquireSnapshot(), rows, new ScanQuery(query, 20)))
        .isEqualTo(100);
  }

  @Test
  void excludesBallsBetweenClustersOutliersAndBufferedRows() {
    var store = new PointStore(64, true, catalog);
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(64, 40, SEED);
    insertRows(store, sampler, 0, 6000);
    runMaintenance(store, true);
    Supplier<float[]> otherSampler = VectorFamily.BLOBS.createSampler(64, 40, ~SEED);
    List<Row> buffered = insertRows(store, sampler, 6000, 700);
    Row removed = insertRows(store, otherSampler, 6700, 1).getFirst();
    store.remove(removed.id(), removed.version());
    Snapshot snapshot = store.acquireSnapshot();

    assertThat(searcher.mayHaveRowWithin(snapshot, removed.vector(), 5)).isFalse();
    for (int index = 0; index < 50; index++) {
      assertThat(searcher.mayHaveRowWithin(snapshot, otherSampler.get(), 5)).isFalse();
    }
    assertThat(buffered).allMatch(row -> searcher.mayHaveRowWithin(snapshot, row.vector(), 0));
  }

  /** Each length has other groups of byte codes, and the older snapshots still need theirs. */
  @Test
  void matchesLinearScanOnEverySnapshotOfAGrowingBuffer() {
    var store = new PointStore(8, true, catalog);
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(8, 3, SEED);
    List<Row> rows = new ArrayList<>();
    List<Snapshot> snapshots = new ArrayList<>();
    while (rows.size() < 600) {
      rows.addAll(insertRows(store, sampler, rows.size(), 11));
      snapshots.add(store.acquireSnapshot());
      for (Snapshot snapshot : List.of(snapshots.getLast(), snapshots.get(snapshots.size() / 2))) {
        List<Row> visible = rows.subList(0, (int) snapshot.getRowCount());
        checkSearch(searcher, snapshot, visible, new ScanQuery(sampler.get(), 20));
      }
    }
  }

  @Test
  void separatesClustersThatASparseSampleMisses() {
    var store = new PointStore(64, true, catalog, new StoreOptions(1 << 14, 1 << 14));
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(64, 300, SEED);
    insertRows(store, sampler, 0, 15_000);
    runMaintenance(store, true);

    long scannedCount = 0;
    for (int index = 0; index < 50; index++) {
      scannedCount += countScannedRows(store.acquireSnapshot(), new ScanQuery(sampler.get(), 20));
    }

    assertThat(scannedCount / 50).isLessThan(600);
  }

  @Test
  void keepsGroupsOfNearDuplicatesInThePartOfTheirCluster() {
    Supplier<float[]> sampler = VectorFamily.SHEETS.createSampler(64, 1, SEED);
    List<float[]> sources = Stream.generate(sampler).limit(300).toList();
    List<Row> rows = new ArrayList<>();
    Snapshot snapshot =
        createSegments(createNearCopies(sources), 1, 18_000, rows).acquireSnapshot();

    assertThat(snapshot.getViews().getFirst().source().getPartCount())
        .isLessThan(sources.size() / 5);
    // A query that takes another part first scans it with a large radius, so a quartile counts.
    long[] scannedCounts =
        sources.stream()
            .limit(15)
            .mapToLong(query -> checkSearch(searcher, snapshot, rows, new ScanQuery(query, 20)))
            .sorted()
            .toArray();
    assertThat(scannedCounts[scannedCounts.length / 4]).isLessThan(2000);
  }

  @Test
  void rejectsQueryOfWrongDimension() {
    Snapshot snapshot = new PointStore(3, true, catalog).acquireSnapshot();

    assertThatThrownBy(() -> countScannedRows(snapshot, new ScanQuery(new float[2], 1)))
        .hasMessage("queries[0] has dimension=2, expected 3");
  }

  /** Returns distinct vectors, each near the next of {@code sources} in turn. */
  private static Supplier<float[]> createNearCopies(List<float[]> sources) {
    var random = new SplittableRandom(SEED);
    var index = new AtomicInteger();
    return () -> {
      float[] vector = sources.get(index.getAndIncrement() % sources.size()).clone();
      for (int component = 0; component < vector.length; component++) {
        vector[component] += random.nextFloat(0.01f);
      }
      return vector;
    };
  }

  /** Returns a store of segments that are never merged, and adds their rows to {@code rows}. */
  private PointStore createSegments(
      Supplier<float[]> sampler, int segmentCount, int segmentRowCount, List<Row> rows) {
    var options = new StoreOptions(segmentRowCount, segmentRowCount);
    var store = new PointStore(sampler.get().length, true, catalog, options);
    for (int segment = 0; segment < segmentCount; segment++) {
      rows.addAll(insertRows(store, sampler, rows.size(), segmentRowCount));
      runMaintenance(store, true);
    }
    return store;
  }

  private long countScannedRows(Snapshot snapshot, ScanQuery query) {
    return searcher.search(snapshot, List.of(query)).scannedRowCount();
  }

  private void checkBufferedSearches(VectorFamily family, int dimension, int rowCount) {
    var random = new SplittableRandom(SEED * 37 + dimension * 17L + family.name().hashCode());
    Supplier<float[]> sampler = family.createSampler(dimension, 2, random.nextLong());
    var store = new PointStore(dimension, true, catalog);
    List<Row> rows = insertRows(store, sampler, 0, rowCount);
    rows.removeIf(row -> random.nextInt(10) == 0 && store.remove(row.id(), row.version()));
    checkBatch(store, rows, sampler, random, 30);
  }

  /** Searches a large segment, a small one and a buffer, before and after deletions. */
  private void checkSearches(
      VectorFamily family, int dimension, int rowCount, int minClusterCount) {
    var random = new SplittableRandom(SEED * 31 + dimension * 17L + family.name().hashCode());
    Supplier<float[]> sampler =
        family.createSampler(dimension, minClusterCount + random.nextInt(0, 3), random.nextLong());
    var store = new PointStore(dimension, true, catalog);
    List<Row> rows = insertRows(store, sampler, 0, rowCount);
    runMaintenance(store, true);
    rows.addAll(insertRows(store, sampler, rows.size(), rowCount / 15));
    runMaintenance(store, true);
    rows.addAll(insertRows(store, sampler, rows.size(), 7));

    checkBatch(store, rows, sampler, random, rowCount > 10_000 ? 3 : 11);
    rows.removeIf(row -> random.nextInt(10) < 7 && store.remove(row.id(), row.version()));
    checkBatch(store, rows, sampler, random, 3);
  }

  private void checkBatch(
      PointStore store,
      List<Row> rows,
      Supplier<float[]> sampler,
      SplittableRandom random,
      int queryCount) {
    var queries = new ScanQuery[queryCount];
    for (int index = 0; index < queryCount; index++) {
      float[] stored = rows.get(random.nextInt(rows.size())).vector();
      VectorFamily other = FAMILIES.get(random.nextInt(FAMILIES.size()));
      float[] vector =
          switch (random.nextInt(5)) {
            case 0 -> stored;
            case 1 -> other.createSampler(stored.length, 1, random.nextLong()).get();
            default -> sampler.get();
          };
      // A radius that passes exactly through a row tests that the ball is closed.
      double squaredRadius =
          random.nextInt(3) == 0
              ? Distance.computeSquaredDistance(vector, stored)
              : Double.POSITIVE_INFINITY;
      queries[index] =
          new ScanQuery(vector, K_VALUES[random.nextInt(K_VALUES.length)], squaredRadius);
    }
    Snapshot snapshot = store.acquireSnapshot();
    checkSearch(searcher, snapshot, rows, queries);
    snapshot.release();
  }
}
