package dev.coppice.index;

import static dev.coppice.index.StoreFixtures.insertRows;
import static dev.coppice.index.StoreFixtures.runMaintenance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CorruptionTest {
  private static final int DIMENSION = 12;

  /** Serves one array, which a test may modify, under every file id. */
  private record ArrayStorage(byte[] contents) implements SegmentStorage {
    @Override
    public long write(MemorySegment ignored) {
      throw new AssertionError("unexpected write");
    }

    @Override
    public MemorySegment map(long fileId) {
      return MemorySegment.ofArray(contents).asReadOnly();
    }

    @Override
    public void delete(long fileId) {
      throw new AssertionError("unexpected deletion of fileId=" + fileId);
    }
  }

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

  private static StoredFile createFile(long seed) {
    var storage = new InMemorySegmentStorage();
    var store = new PointStore(DIMENSION, true, new SegmentCatalog(storage));
    List<Row> rows =
        insertRows(store, VectorFamily.SHEETS.createSampler(DIMENSION, 1, seed), 0, 600);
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
