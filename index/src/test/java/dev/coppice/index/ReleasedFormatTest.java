package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads segments that releases 0.1.0, 0.3.0 and 0.6.0 wrote, with a rotated part and an unrotated
 * one. The later two also have a part of identical vectors, which version 3 does not order by id.
 */
class ReleasedFormatTest {
  private static final int DIMENSION = 20;

  private final Supplier<float[]> sheets = VectorFamily.SHEETS.createSampler(DIMENSION, 1, 1);
  private final Supplier<float[]> blobs = VectorFamily.BLOBS.createSampler(DIMENSION, 1, 2);
  private final Supplier<float[]> duplicates =
      VectorFamily.IDENTICAL.createSampler(DIMENSION, 1, 3);
  private final InMemorySegmentStorage storage = new InMemorySegmentStorage();
  private List<Row> rows;
  private PointStore store;

  private void openStore(int formatVersion) throws IOException {
    var catalog = new SegmentCatalog(storage);
    var source = new PointStore(DIMENSION, true, catalog);
    rows = StoreFixtures.insertRows(source, sheets, 0, 600);
    rows.addAll(StoreFixtures.insertRows(source, blobs, 600, 200));
    if (formatVersion >= 3) {
      rows.addAll(StoreFixtures.insertRows(source, duplicates, 800, 150));
    }
    try (InputStream input =
        getClass().getResourceAsStream("version-" + formatVersion + ".segment")) {
      long fileId = storage.write(MemorySegment.ofArray(input.readAllBytes()));
      int checksum = new Segment(fileId, storage.map(fileId), 0).getChecksum();
      var entry = new StoreManifest.SegmentEntry(fileId, checksum, new long[0]);
      var manifest =
          new StoreManifest(List.of(entry), new long[0], new long[0], new float[0], List.of());
      store = PointStore.open(DIMENSION, true, catalog, StoreOptions.DEFAULT, manifest);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void answersLookupsAndSearches(int formatVersion) throws IOException {
    openStore(formatVersion);
    assertServesRows();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void compactsIntoCurrentFormat(int formatVersion) throws IOException {
    openStore(formatVersion);
    rows.removeIf(row -> row.id() % 2 == 0 && store.remove(row.id(), row.version()));
    StoreFixtures.runMaintenance(store, true);

    assertThat(storage.getFileIds()).containsExactly(2);
    assertServesRows();
  }

  @Test
  void detectsDamageToRowsThatHaveNoStoredChecksum() throws IOException {
    openStore(2);
    byte[] contents = storage.map(1).toArray(ValueLayout.JAVA_BYTE);
    var segment = new Segment(1, MemorySegment.ofArray(contents), 0);
    assertThat(segment.isRowIntact(0, new RowChecksum())).isTrue();

    int firstIdOffset = 64 + rows.size() * DIMENSION * Float.BYTES;
    long firstId = segment.getId(0);
    contents[firstIdOffset] ^= 1;
    assertThat(segment.getId(0)).isEqualTo(firstId);
    contents[64] ^= 1;
    assertThat(segment.isRowIntact(0, new RowChecksum())).isFalse();
  }

  private void assertServesRows() {
    assertThat(store.getRowCount()).isEqualTo(rows.size());
    for (Row row : rows) {
      assertThat(store.find(row.id()).vector()).isEqualTo(row.vector());
    }
    var searcher = new Searcher();
    Snapshot snapshot = store.acquireSnapshot();
    for (int index = 0; index < 40; index++) {
      float[] vector = List.of(sheets, blobs, duplicates).get(index % 3).get();
      StoreFixtures.checkSearch(searcher, snapshot, rows, new ScanQuery(vector, 1 + index));
    }
  }
}
