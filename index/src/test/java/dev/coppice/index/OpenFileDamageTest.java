package dev.coppice.index;

import static dev.coppice.index.StoreFixtures.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import dev.coppice.index.segment.Segment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damages a file after it has been opened. Each read must either be right or throw. */
class OpenFileDamageTest {
  private static final int ROW_COUNT = 3000;
  private static final int ATTEMPT_COUNT = 60;
  private static final int SECTOR_BYTES = 512;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Searcher searcher = new Searcher();

  @ParameterizedTest
  @CsvSource({"DECAYING, 48, true", "BLOBS, 21, true", "SHEETS, 16, true", "BLOBS, 5, false"})
  void damageNeverHidesRow(VectorFamily family, int dimension, boolean hasCodes) {
    var storage = new InMemorySegmentStorage();
    var options = new StoreOptions(ROW_COUNT, ROW_COUNT);
    var writer = new PointStore(dimension, true, new SegmentCatalog(storage), options);
    List<Row> rows = insertRows(writer, family.createSampler(dimension, 1, 1), 0, ROW_COUNT);
    MaintenanceTask flush = hasCodes ? writer.startMaintenance(true) : writer.startFlush();
    flush.run();
    writer.finishMaintenance(flush);
    byte[] intact = storage.map(1).toArray(ValueLayout.JAVA_BYTE);
    byte[] contents = intact.clone();
    StoreManifest manifest = writer.acquireSnapshot().createManifest();
    PointStore store =
        PointStore.open(
            dimension, true, new SegmentCatalog(new ArrayStorage(contents)), options, manifest);
    Snapshot snapshot = store.acquireSnapshot();
    var segment = (Segment) snapshot.getViews().getFirst().source();
    assertThat(segment.getPartCount() > 0).isEqualTo(hasCodes);

    int detectedCount = 0;
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      // Every second attempt skips the vectors, which are most of the file.
      int minOffset = attempt % 2 * ROW_COUNT * dimension * Float.BYTES;
      int offset = random.nextInt(minOffset, contents.length - SECTOR_BYTES);
      Arrays.fill(contents, offset, offset + SECTOR_BYTES, (byte) (attempt % 3 * 0x7F));
      float[] query = rows.get(random.nextInt(ROW_COUNT)).vector();
      detectedCount += isDamageDetected(() -> checkSearch(snapshot, rows, query)) ? 1 : 0;
      isDamageDetected(
          () -> checkSearch(snapshot, rows, query, rows.get(offset % ROW_COUNT).vector()));
      detectedCount += isDamageDetected(() -> checkLookups(store, rows)) ? 1 : 0;
      System.arraycopy(intact, 0, contents, 0, intact.length);
    }

    assertThat(detectedCount).isGreaterThan(ATTEMPT_COUNT / 2);
    checkSearch(snapshot, rows, rows.getFirst().vector());
  }

  /** Byte codes outlast a scan, so codes of a damaged row would hide it later. */
  @Test
  void damageNeverEntersByteCodes() {
    int dimension = 32;
    var storage = new InMemorySegmentStorage();
    var writer = new PointStore(dimension, true, new SegmentCatalog(storage));
    List<Row> rows =
        insertRows(writer, VectorFamily.BLOBS.createSampler(dimension, 1000, 1), 0, 150);
    StoreFixtures.runMaintenance(writer, true);
    byte[] contents = storage.map(1).toArray(ValueLayout.JAVA_BYTE);
    Snapshot snapshot =
        PointStore.open(
                dimension,
                true,
                new SegmentCatalog(new ArrayStorage(contents)),
                StoreOptions.DEFAULT,
                writer.acquireSnapshot().createManifest())
            .acquireSnapshot();
    float[] firstVector = new float[dimension];
    snapshot.getViews().getFirst().source().copyVector(0, firstVector, 0);
    var query = new ScanQuery(firstVector, 1, 0);
    int signOffset = 64 + Float.BYTES - 1;

    contents[signOffset] ^= (byte) 0x80;
    assertThat(isDamageDetected(() -> searcher.search(snapshot, List.of(query)))).isTrue();
    contents[signOffset] ^= (byte) 0x80;

    StoreFixtures.checkSearch(searcher, snapshot, rows, query);
  }

  private void checkSearch(Snapshot snapshot, List<Row> rows, float[]... vectors) {
    var queries = new ScanQuery[vectors.length];
    Arrays.setAll(queries, index -> new ScanQuery(vectors[index], ROW_COUNT / 10));
    StoreFixtures.checkSearch(searcher, snapshot, rows, queries);
  }

  private static void checkLookups(PointStore store, List<Row> rows) {
    for (Row row : rows) {
      Row found = store.find(row.id());
      assertThat(found).isNotNull();
      assertThat(found.version()).isEqualTo(row.version());
      assertThat(found.vector()).isEqualTo(row.vector());
    }
  }

  private static boolean isDamageDetected(Runnable read) {
    try {
      read.run();
      return false;
    } catch (CorruptSegmentException _) {
      return true;
    }
  }
}
