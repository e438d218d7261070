package dev.coppice.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.NeighborPosition;
import dev.coppice.index.IdOrderCursor;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import dev.coppice.index.StoreFixtures;
import dev.coppice.index.StoreOptions;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.column.WorkMeter.InterruptedWorkException;
import dev.coppice.index.segment.HeapAccount;
import dev.coppice.index.segment.Segment;
import dev.coppice.payload.Condition;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Payloads;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap and the time that filters take are bounded, and their results stay exact. */
final class FilterLimitsTest {
  private static final Field TAGS = new Field("tags", FieldType.INTEGER);
  private static final Field NAMES = new Field("names", FieldType.KEYWORD);
  private static final Fields FIELDS = Fields.of(TAGS, NAMES);
  private static final int ROW_COUNT = 4000;

  private final Searcher searcher = new Searcher();
  private HeapAccount columnAccount;
  private PointStore store;

  @Test
  void columnsOfANewFieldStayWithinTheirAccountAndAreReleased() {
    long accountBytes = 6 << 20;
    createStore(accountBytes);
    for (int firstId = 0; firstId < 16 * 500; firstId += 500) {
      insertRows(firstId, 500, 50);
      StoreFixtures.runMaintenance(store, false);
    }
    Snapshot snapshot = store.acquireSnapshot();

    assertThat(countMatches(snapshot, Filter.equalTo("tags", 7))).isEqualTo(16 * 500 / 100);

    assertThat(snapshot.getViews())
        .filteredOn(view -> view.source() instanceof Segment)
        .map(view -> ((Segment) view.source()).getColumns().getColumn(TAGS) != null)
        .contains(true, false);
    assertThat(columnAccount.getFreeBytes()).isBetween(0L, accountBytes - 1);
    snapshot.release();
    store.close();
    assertThat(columnAccount.getFreeBytes()).isEqualTo(accountBytes);
  }

  @Test
  void bufferParsesAgainTheValuesThatWouldOutgrowItsRows() {
    createStore(0);
    for (int id = 0; id < 100; id++) {
      String json = "{\"names\":[\"n%d\"%s]}".formatted(id % 10, ",\"x\"".repeat(200));
      store.insert(id, 1, new float[] {id}, 0, Payloads.normalize(json));
    }
    Snapshot snapshot = store.acquireSnapshot();
    Condition condition = Filter.equalTo("names", "n3").bind(FIELDS);
    var firstMeter = WorkMeter.createUnlimited();
    var secondMeter = WorkMeter.createUnlimited();

    assertThat(snapshot.countMatches(condition, firstMeter)).isEqualTo(10);
    assertThat(snapshot.countMatches(condition, secondMeter)).isEqualTo(10);

    assertThat(secondMeter.getChargedNanos()).isGreaterThan(firstMeter.getChargedNanos() / 4);
  }

  @Test
  void conditionsWithoutAColumnShareOneParseOfEachPayload() {
    Snapshot snapshot = createSegmentWithoutColumns();
    var singleMeter = WorkMeter.createUnlimited();
    var sixteenMeter = WorkMeter.createUnlimited();

    snapshot.countMatches(createAnyTag(1).bind(FIELDS), singleMeter);
    long count = snapshot.countMatches(createAnyTag(16).bind(FIELDS), sixteenMeter);

    assertThat(count).isEqualTo(16 * ROW_COUNT / 100);
    assertThat(sixteenMeter.getChargedNanos()).isLessThan(3 * singleMeter.getChargedNanos());
  }

  @ParameterizedTest
  @ValueSource(ints = {50, ROW_COUNT})
  void longKeywordListMatchesInBuffersAndInSegmentsOfAnySize(int rowCount) {
    createStore(0);
    store.setFields(FIELDS);
    for (int id = 0; id < rowCount; id++) {
      String json = "{\"names\":\"é%d\",\"text\":\"%s\"}".formatted(id, "x".repeat(500));
      store.insert(id, 1, new float[] {id}, 0, Payloads.normalize(json));
    }
    List<String> names = IntStream.range(0, 4000).mapToObj(index -> "é" + 2 * index).toList();
    Filter filter = Filter.parse(Filter.in("names", names).toJson());
    assertThat(countMatches(store.acquireSnapshot(), filter)).isEqualTo(rowCount / 2);

    StoreFixtures.runMaintenance(store, true);

    assertThat(countMatches(store.acquireSnapshot(), filter)).isEqualTo(rowCount / 2);
  }

  @Test
  void pageParsesOnlyThePayloadsUpToItsEnd() {
    Snapshot snapshot = createSegmentWithoutColumns();
    Condition condition = createAnyTag(10).bind(FIELDS);
    var countMeter = WorkMeter.createUnlimited();
    snapshot.countMatches(condition, countMeter);

    IdOrderCursor cursor =
        snapshot.openIdOrderCursor(
            1005, condition, WorkMeter.createLimited(countMeter.getChargedNanos() / 4));

    for (long id : new long[] {1005, 1006, 1007, 1008, 1009, 1100}) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.getId()).isEqualTo(id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedSearchLeavesTheNextOneExact(boolean hasColumns) {
    Snapshot snapshot = createSegmentWithoutColumns();
    if (hasColumns) {
      store.setFields(FIELDS);
      StoreFixtures.runMaintenance(store, true);
      snapshot = store.acquireSnapshot();
    }
    Snapshot searched = snapshot;
    Condition condition = createAnyTag(20).bind(FIELDS);
    List<ScanQuery> queries =
        List.of(
            new ScanQuery(
                new float[1],
                40,
                Double.POSITIVE_INFINITY,
                condition,
                NeighborPosition.START,
                null));
    long[] expectedIds = LongStream.range(0, 120).filter(id -> id % 100 < 20).toArray();
    var totalMeter = WorkMeter.createUnlimited();
    searcher.search(searched, queries, totalMeter);

    for (int sixteenths = 0; sixteenths < 15; sixteenths++) {
      var meter = WorkMeter.createLimited(totalMeter.getChargedNanos() * sixteenths / 16);
      assertThatThrownBy(() -> searcher.search(searched, queries, meter))
          .isInstanceOf(InterruptedWorkException.class);
      assertThat(searcher.search(searched, queries).neighbors().getFirst().ids())
          .containsExactly(expectedIds);
    }
  }

  @Test
  void cancelledCountEndsAfterAMillisecondOfWork() {
    Snapshot snapshot = createSegmentWithoutColumns();
    var meter = WorkMeter.createCancellable(Long.MAX_VALUE, () -> true);

    assertThatThrownBy(() -> snapshot.countMatches(createAnyTag(100).bind(FIELDS), meter))
        .isInstanceOf(InterruptedWorkException.class);

    assertThat(meter.getChargedNanos()).isLessThan(1_100_000);
  }

  private Snapshot createSegmentWithoutColumns() {
    createStore(0);
    insertRows(0, ROW_COUNT, 20);
    StoreFixtures.runMaintenance(store, true);
    return store.acquireSnapshot();
  }

  private void createStore(long columnBytes) {
    columnAccount = HeapAccount.createLimited(columnBytes);
    var catalog =
        new SegmentCatalog(
            new InMemorySegmentStorage(), HeapAccount.createLimited(0), columnAccount);
    store = new PointStore(1, true, catalog, new StoreOptions(500, 1000));
  }

  /** Each row has the tag {@code id % 100}, and {@code otherTagCount} times the tag 100. */
  private void insertRows(int firstId, int count, int otherTagCount) {
    for (int id = firstId; id < firstId + count; id++) {
      String json = "{\"tags\":[%d%s]}".formatted(id % 100, ",100".repeat(otherTagCount));
      store.insert(id, 1, new float[] {id}, 0, Payloads.normalize(json));
    }
  }

  private static Filter createAnyTag(int tagCount) {
    return Filter.anyOf(
        IntStream.range(0, tagCount)
            .mapToObj(tag -> Filter.equalTo("tags", tag))
            .toArray(Filter[]::new));
  }

  private static long countMatches(Snapshot snapshot, Filter filter) {
    return snapshot.countMatches(filter.bind(FIELDS), WorkMeter.createUnlimited());
  }
}
