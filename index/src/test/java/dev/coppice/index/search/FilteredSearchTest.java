package dev.coppice.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.NeighborPosition;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import dev.coppice.index.StoreFixtures;
import dev.coppice.index.StoreOptions;
import dev.coppice.index.VectorFamily;
import dev.coppice.index.column.OmittedColumn;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.SegmentColumns;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.payload.Payloads;
import dev.coppice.payload.RandomFilters;
import dev.coppice.payload.RandomFilters.Case;
import dev.coppice.payload.RandomFilters.Payload;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares searches with random filters, cursors and payloads to a linear scan. */
class FilteredSearchTest {
  private static final int DIMENSION = 16;
  private static final StoreOptions OPTIONS = new StoreOptions(1024, 1 << 16);
  private static final long SEED_OFFSET = Long.getLong("seedOffset", 0);

  private record Point(Row row, Payload payload) {}

  private record Hit(long id, double squaredDistance, byte[] payload) {}

  private record Search(ScanQuery query, Case filter) {}

  private final InMemorySegmentStorage files = new InMemorySegmentStorage();
  private final SegmentCatalog catalog = new SegmentCatalog(files);
  private final Searcher searcher = new Searcher();
  private final List<Point> points = new ArrayList<>();
  private PointStore store = new PointStore(DIMENSION, true, catalog, OPTIONS);
  private SplittableRandom random;
  private RandomFilters generator;
  private Supplier<float[]> sampler;
  private List<Long> ids;
  private long nextVersion;

  @ParameterizedTest
  @CsvSource({
    "1, BLOBS, 9000",
    "2, SHEETS, 9000",
    "3, LATTICE, 3000",
    "4, NEAR_DUPLICATES, 3000",
    "5, HEAVY_TAILS, 3000",
    "6, IDENTICAL, 1000",
    "7, MIXED_MAGNITUDES, 1000",
    "8, DECAYING, 300"
  })
  void resultsAreExactInEveryStateOfTheStore(long seed, VectorFamily family, int count) {
    createGenerators(seed, family, count);
    insertPoints(count / 3);
    checkSearches("in buffers");
    StoreFixtures.runMaintenance(store, true);
    checkSearches("in segments without columns");

    store.setFields(RandomFilters.FIELDS);
    insertPoints(count - count / 3);
    StoreFixtures.runMaintenance(store, true);
    assertEverySegmentHasColumns();
    checkSearches("in segments with columns");

    insertPoints(100);
    for (int index = 0; index < count / 8; index++) {
      Row row = points.remove(random.nextInt(points.size())).row();
      store.remove(row.id(), row.version());
    }
    checkSearches("after writes");

    store.extract(store.select((vector, _) -> vector[0] > vector[1])).close();
    points.removeIf(point -> point.row().vector()[0] > point.row().vector()[1]);
    checkSearches("after a split");

    Snapshot snapshot = store.acquireSnapshot();
    store =
        PointStore.open(
            DIMENSION, true, new SegmentCatalog(files), OPTIONS, snapshot.createManifest());
    checkSearches("after a restart");
  }

  @Test
  void segmentGainsTheColumnsOfNewFieldsAndKeepsThemUnderStaleFields() {
    createGenerators(1, VectorFamily.BLOBS, 500);
    insertPoints(500);
    StoreFixtures.runMaintenance(store, true);
    store.setFields(RandomFilters.FIELDS);
    assertThat(StoreFixtures.runMaintenance(store, true)).isEqualTo(500);
    assertEverySegmentHasColumns();
    store.setFields(Fields.NONE);
    insertPoints(500);
    assertThat(StoreFixtures.runMaintenance(store, true)).isEqualTo(1000);
    assertEverySegmentHasColumns();
  }

  @Test
  void damageToAnOpenFileNeitherChangesNorHidesARow() {
    createGenerators(2, VectorFamily.BLOBS, 300);
    store.setFields(RandomFilters.FIELDS);
    insertPoints(300);
    StoreFixtures.runMaintenance(store, true);
    Snapshot snapshot = store.acquireSnapshot();
    List<Search> searches = Stream.generate(() -> createSearch(300)).limit(24).toList();
    List<ScanQuery> queries = searches.stream().map(Search::query).toList();
    List<List<Hit>> expected = searches.stream().map(this::findExpectedHits).toList();
    MemorySegment file = files.mapWritable(files.getFileIds()[0]);
    int columnDamageCount = 0;
    // The columns are the last section.
    for (long offset = file.byteSize() - 1; offset > file.byteSize() - 60_000; offset -= 37) {
      byte original = file.get(ValueLayout.JAVA_BYTE, offset);
      file.set(ValueLayout.JAVA_BYTE, offset, (byte) (original ^ (1 << random.nextInt(8))));
      try {
        List<Neighbors> results = searcher.search(snapshot, queries).neighbors();
        for (int index = 0; index < queries.size(); index++) {
          assertHits(results.get(index), expected.get(index), "offset=" + offset);
        }
      } catch (CorruptSegmentException e) {
        columnDamageCount += e.getMessage().contains("columns") ? 1 : 0;
      }
      file.set(ValueLayout.JAVA_BYTE, offset, original);
    }
    assertThat(columnDamageCount).isGreaterThan(100);
  }

  @Test
  void columnThatWouldFillTheHeapIsOmittedAndItsFilterStaysExact() {
    store = new PointStore(1, true, catalog);
    store.setFields(RandomFilters.FIELDS);
    for (int id = 0; id < 160; id++) {
      String values = id == 0 ? "" : id + ",0".repeat(30_000);
      String json = "{\"boolean\":%s,\"integer\":[%s]}".formatted(id % 2 == 0, values);
      store.insert(id, 1, new float[] {id}, 0, Payloads.normalize(json));
    }
    StoreFixtures.runMaintenance(store, true);
    Snapshot snapshot = store.acquireSnapshot();
    SegmentColumns columns = ((Segment) snapshot.getViews().getFirst().source()).getColumns();
    assertThat(columns.getColumn(RandomFilters.FIELDS.find("integer")))
        .isInstanceOf(OmittedColumn.class);
    assertThat(columns.getColumn(RandomFilters.FIELDS.find("boolean")).getEntryCount())
        .isEqualTo(160);
    Filter filter =
        Filter.allOf(
            Filter.equalTo("boolean", true),
            Filter.anyOf(Filter.isEmpty("integer"), Filter.greaterThan("integer", 155)));
    var query =
        new ScanQuery(
            new float[1],
            9,
            Double.POSITIVE_INFINITY,
            filter.bind(RandomFilters.FIELDS),
            NeighborPosition.START,
            null);
    assertThat(searcher.search(snapshot, List.of(query)).neighbors().getFirst().ids())
        .containsExactly(0, 156, 158);
  }

  private void createGenerators(long seed, VectorFamily family, int count) {
    random = new SplittableRandom(seed + SEED_OFFSET);
    // An id can have several versions, as a point has while it moves.
    ids =
        LongStream.range(0, 4L * count).map(index -> index * 0x9E3779B97F4A7C15L).boxed().toList();
    generator = new RandomFilters(random, ids);
    sampler = family.createSampler(DIMENSION, 4, seed + SEED_OFFSET);
  }

  private void insertPoints(int count) {
    for (int index = 0; index < count; index++) {
      Payload payload = generator.createPayload();
      var row =
          new Row(
              ids.get(random.nextInt(ids.size())), ++nextVersion, sampler.get(), payload.toBytes());
      store.insert(row);
      points.add(new Point(row, payload));
    }
  }

  private void assertEverySegmentHasColumns() {
    Snapshot snapshot = store.acquireSnapshot();
    assertThat(snapshot.getViews())
        .isNotEmpty()
        .allSatisfy(
            view ->
                assertThat(((Segment) view.source()).getColumns().getStoredFields())
                    .isEqualTo(RandomFilters.FIELDS.list()));
    snapshot.release();
  }

  private void checkSearches(String state) {
    Snapshot snapshot = store.acquireSnapshot();
    for (int batchSize : new int[] {1, 1, 1, 1, 2, 30}) {
      List<Search> searches =
          Stream.generate(() -> createSearch(1 << (3 * random.nextInt(4))))
              .limit(batchSize)
              .toList();
      List<Neighbors> results =
          searcher.search(snapshot, searches.stream().map(Search::query).toList()).neighbors();
      for (int index = 0; index < batchSize; index++) {
        Search search = searches.get(index);
        assertHits(
            results.get(index),
            findExpectedHits(search),
            state + ", filter=" + search.filter().json());
      }
    }
    snapshot.release();
  }

  private Search createSearch(int k) {
    float[] vector = sampler.get();
    Case filter =
        random.nextInt(8) == 0 ? new Case("{}", (_, _) -> true) : generator.createFilter();
    double squaredRadius =
        random.nextInt(4) == 0
            ? choosePosition(vector).squaredDistance()
            : Double.POSITIVE_INFINITY;
    NeighborPosition after =
        random.nextInt(3) == 0 ? choosePosition(vector) : NeighborPosition.START;
    return new Search(
        new ScanQuery(
            vector,
            k,
            squaredRadius,
            filter.toFilter().bind(RandomFilters.FIELDS),
            after,
            PayloadSelection.ALL),
        filter);
  }

  private NeighborPosition choosePosition(float[] vector) {
    if (points.isEmpty()) {
      return new NeighborPosition(1, 1);
    }
    Row row = points.get(random.nextInt(points.size())).row();
    return new NeighborPosition(Distance.computeSquaredDistance(vector, row.vector()), row.id());
  }

  private List<Hit> findExpectedHits(Search search) {
    ScanQuery query = search.query();
    Comparator<Hit> order =
        Comparator.comparingDouble(Hit::squaredDistance)
            .thenComparing(Hit::id, Long::compareUnsigned);
    var cursor = new Hit(query.after().id(), query.after().squaredDistance(), null);
    List<Hit> hits =
        points.stream()
            .filter(point -> search.filter().oracle().test(point.row().id(), point.payload()))
            .map(Point::row)
            .map(
                row ->
                    new Hit(
                        row.id(),
                        Distance.computeSquaredDistance(query.vector(), row.vector()),
                        row.payload()))
            .filter(
                hit ->
                    hit.squaredDistance() <= query.squaredRadius()
                        && order.compare(hit, cursor) > 0)
            .sorted(order)
            .toList();
    var seenIds = new HashSet<Long>();
    List<Hit> nearest =
        hits.stream().filter(hit -> seenIds.add(hit.id())).limit(query.k()).toList();
    // Either of two versions with equal distances may give the payload, so neither is expected.
    var tiedHits = new HashSet<Long>();
    for (int index = 1; index < hits.size(); index++) {
      if (order.compare(hits.get(index - 1), hits.get(index)) == 0) {
        tiedHits.add(hits.get(index).id());
      }
    }
    return nearest.stream()
        .map(
            hit ->
                tiedHits.contains(hit.id()) ? new Hit(hit.id(), hit.squaredDistance(), null) : hit)
        .toList();
  }

  private static void assertHits(Neighbors actual, List<Hit> expected, String description) {
    assertThat(actual.ids())
        .as("%s", description)
        .isEqualTo(expected.stream().mapToLong(Hit::id).toArray());
    assertThat(actual.squaredDistances())
        .isEqualTo(expected.stream().mapToDouble(Hit::squaredDistance).toArray());
    for (int index = 0; index < expected.size(); index++) {
      if (expected.get(index).payload() != null) {
        assertThat(actual.payloads().get(index)).isEqualTo(expected.get(index).payload());
      }
    }
  }
}
