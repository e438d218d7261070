package dev.coppice.index;

import static dev.coppice.index.StoreFixtures.checkSearch;
import static dev.coppice.index.StoreFixtures.insertRows;
import static dev.coppice.index.StoreFixtures.runMaintenance;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Checks the bytes of format version 5 against docs/formats.md, and when it is written. */
class SectionTableTest {
  private static final int DIMENSION = 12;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int FILE_SIZE_OFFSET = 24;
  private static final int SECTION_COUNT_OFFSET = 56;
  private static final int ENTRY_BYTES = 16;

  private final InMemorySegmentStorage storage = new InMemorySegmentStorage();

  private final PointStore store = new PointStore(DIMENSION, true, new SegmentCatalog(storage));
  private final Supplier<float[]> sampler = VectorFamily.SHEETS.createSampler(DIMENSION, 3, 1);
  private final List<Row> rows = insertRows(store, sampler, 0, 2000);

  @Test
  void writesVersion5() {
    ByteBuffer file = buildFile();

    assertThat(file.getInt(VERSION_OFFSET)).isEqualTo(5);
    assertServesRows(openStore(file), rows);
  }

  @Test
  void skipsUnknownOptionalSection() {
    assertServesRows(openStore(appendSection(buildFile(), 1000, 0)), rows);
  }

  @Test
  void refusesUnknownRequiredSection() {
    ByteBuffer file = appendSection(buildFile(), 1000, 1);

    assertThatThrownBy(() -> openStore(file))
        .isInstanceOf(CorruptSegmentException.class)
        .hasMessageEndingWith("the required section with code=1000 is unknown to this release");
  }

  @Test
  void refusesRepeatedSection() {
    ByteBuffer file = appendSection(buildFile(), 2, 1);

    assertThatThrownBy(() -> openStore(file)).hasMessageEndingWith("section=KEYS occurs twice");
  }

  @Test
  void refusesFileWithoutKeys() {
    ByteBuffer file = buildFile();
    int entryOffset = getTableOffset(file) + ENTRY_BYTES;
    file.putInt(entryOffset, 1000).putInt(entryOffset + Integer.BYTES, 0);

    assertThatThrownBy(() -> openStore(file)).hasMessageEndingWith("section=KEYS is missing");
  }

  private ByteBuffer buildFile() {
    runMaintenance(store, true);
    assertThat(storage.getFileIds()).hasSize(1);
    byte[] contents = storage.map(storage.getFileIds()[0]).toArray(ValueLayout.JAVA_BYTE);
    return ByteBuffer.wrap(contents).order(LITTLE_ENDIAN);
  }

  private static int getTableOffset(ByteBuffer file) {
    return file.capacity() - file.getInt(SECTION_COUNT_OFFSET) * ENTRY_BYTES;
  }

  /** Returns a copy of the file with one more section of 100 bytes, which are padded to 128. */
  private static ByteBuffer appendSection(ByteBuffer file, int code, int flags) {
    int tableOffset = getTableOffset(file);
    return ByteBuffer.allocate(file.capacity() + 128 + ENTRY_BYTES)
        .order(LITTLE_ENDIAN)
        .put(file.slice(0, tableOffset))
        .put(new byte[128])
        .put(file.slice(tableOffset, file.capacity() - tableOffset))
        .putInt(code)
        .putInt(flags)
        .putLong(100)
        .putLong(FILE_SIZE_OFFSET, file.capacity() + 128 + ENTRY_BYTES)
        .putInt(SECTION_COUNT_OFFSET, file.getInt(SECTION_COUNT_OFFSET) + 1);
  }

  /** Corrects the checksum of a modified file, and opens it. */
  private static PointStore openStore(ByteBuffer file) {
    var checksum = new CRC32C();
    checksum.update(file.slice(VERSION_OFFSET, file.capacity() - VERSION_OFFSET));
    file.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
    byte[] contents = new byte[file.capacity()];
    file.get(0, contents);
    var entry = new StoreManifest.SegmentEntry(1, (int) checksum.getValue(), new long[0]);
    return PointStore.open(
        DIMENSION,
        true,
        new SegmentCatalog(new ArrayStorage(contents)),
        StoreOptions.DEFAULT,
        new StoreManifest(List.of(entry), new long[0], new long[0], new float[0], List.of()));
  }

  private void assertServesRows(PointStore opened, List<Row> expectedRows) {
    for (Row row : expectedRows) {
      assertThat(opened.find(row.id()).vector()).isEqualTo(row.vector());
    }
    checkSearch(
        new Searcher(), opened.acquireSnapshot(), expectedRows, new ScanQuery(sampler.get(), 20));
  }
}
