package dev.coppice.index;

import static dev.coppice.index.StoreFixtures.insertRows;
import static dev.coppice.index.StoreFixtures.runMaintenance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CorruptionTest {
  private static final int DIMENSION = 12;
  private static final int ROW_COUNT = 600;
  private static final int HEADER_BYTES = 64;

  private record StoredFile(List<Row> rows, StoreManifest manifest, byte[] contents) {}

  private final StoredFile original = createFile(1);

  @Test
  void servesCopyOfFileUnderAnotherId() {
    StoreManifest manifest = original.manifest().mapFileIds(fileId -> fileId + 40);
    PointStore copy = openStore(createCatalog(original.contents()), manifest);

    assertThat(copy.acquireSnapshot().createManifest().getFileIds()).containsExactly(41);
    for (Row row : original.rows()) {
      assertThat(copy.find(row.id()).vector()).isEqualTo(row.vector());
    }
  }

  @Test
  void rejectsEveryDamagedFile() {
    var random = new SplittableRandom(1);
    int size = original.contents().length;
    for (int attempt = 0; attempt < 1500; attempt++) {
      byte[] damaged = original.contents().clone();
      if (attempt < 1000) {
        // Every bit of the header first, then random bits.
        int bit = attempt < 512 ? attempt : random.nextInt(size * Byte.SIZE);
        damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      } else {
        int length = attempt < 1100 ? attempt - 1000 : random.nextInt(2 * size);
        damaged = Arrays.copyOf(damaged, length == size ? size + 1 : length);
      }
      SegmentCatalog catalog = createCatalog(damaged);

      assertThatThrownBy(() -> openStore(catalog, original.manifest()))
          .isInstanceOf(CorruptSegmentException.class);
    }
  }

  @Test
  void rejectsIntactFileThatManifestDoesNotName() {
    SegmentCatalog catalog = createCatalog(createFile(2).contents());

    assertThatThrownBy(() -> openStore(catalog, original.manifest()))
        .isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void verifyDetectsDamageAfterOpening() {
    SegmentCatalog catalog = createCatalog(original.contents());
    openStore(catalog, original.manifest());
    catalog.verify(1);

    original.contents()[1000]++;

    assertThatThrownBy(() -> catalog.verify(1))
        .isInstanceOf(CorruptSegmentException.class)
        .hasMessageStartingWith("fileId=1 is corrupt: checksum=");
  }

  @Test
  void damagedRowIsNeverReturned() {
    // Bytes of row 0: the lowest of its vector, then of its id, version and checksum.
    int keyOffset = HEADER_BYTES + ROW_COUNT * DIMENSION * Float.BYTES;
    for (int offset : new int[] {HEADER_BYTES, keyOffset, keyOffset + 8, keyOffset + 16}) {
      byte[] contents = original.contents().clone();
      PointStore store = openStore(createCatalog(contents), original.manifest());
      Snapshot snapshot = store.acquireSnapshot();
      RowCursor cursor = snapshot.openCursor();
      cursor.next();
      long id = cursor.getId();
      var query = new ScanQuery(store.find(id).vector(), 3);

      contents[offset] ^= 1;

      assertThatThrownBy(() -> new Searcher().search(snapshot, List.of(query)))
          .isInstanceOf(CorruptSegmentException.class)
          .hasMessage("fileId=1 is corrupt: a row fails its checksum");
      assertThatThrownBy(() -> cursor.copyVector(new float[DIMENSION], 0))
          .isInstanceOf(CorruptSegmentException.class);
      assertThatThrownBy(() -> store.find(id)).isInstanceOf(CorruptSegmentException.class);
    }
  }

  @Test
  void compactionDoesNotCopyDamagedFile() {
    PointStore store = openStore(createCatalog(original.contents()), original.manifest());
    original.rows().subList(0, ROW_COUNT / 2).forEach(row -> store.remove(row.id(), row.version()));
    MaintenanceTask task = store.startMaintenance(true);

    original.contents()[1000]++;

    assertThatThrownBy(task::run).isInstanceOf(CorruptSegmentException.class);
    store.finishMaintenance(task);
    assertThat(store.acquireSnapshot().createManifest().getFileIds()).containsExactly(1);
  }

  private static StoredFile createFile(long seed) {
    var storage = new InMemorySegmentStorage();
    var store = new PointStore(DIMENSION, true, new SegmentCatalog(storage));
    List<Row> rows =
        insertRows(store, VectorFamily.SHEETS.createSampler(DIMENSION, 1, seed), 0, ROW_COUNT);
    runMaintenance(store, true);
    return new StoredFile(
        rows,
        store.acquireSnapshot().createManifest(),
        storage.map(1).toArray(ValueLayout.JAVA_BYTE));
  }

  private static SegmentCatalog createCatalog(byte[] contents) {
    return new SegmentCatalog(new ArrayStorage(contents));
  }

  private static PointStore openStore(SegmentCatalog catalog, StoreManifest manifest) {
    return PointStore.open(DIMENSION, true, catalog, StoreOptions.DEFAULT, manifest);
  }
}
