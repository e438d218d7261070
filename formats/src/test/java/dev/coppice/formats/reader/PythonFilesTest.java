package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the files that tools/generate_format_samples.py writes with h5py, NumPy and PyArrow. */
class PythonFilesTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/format-samples.zip");
  private static final int ROW_COUNT = 10;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "unlimited-columns.h5, '', 0",
    "unlimited-rows.h5, '', 0",
    "unlimited-both.h5, '', 0",
    "larger-maxshape.h5, '', 0",
    "fletcher32.h5, '', 0",
    "skipped-filter.h5, '', 0",
    "big-endian-user-block.h5, '', 0",
    "ids.h5, '', 100",
    "compact.h5, '', 100",
    "committed-labels.h5, --ignore-columns labels, 0",
    "labels.h5, --id-column labels, 100",
    "labels.h5, --ignore-columns labels, 0",
    "bitshuffle-blocks.h5, '', 100",
    "bitshuffle-short.h5, '', 100",
    "bitshuffle-plain.h5, '', 100",
    "bitshuffle-zstd.h5, '', 100",
    "link-cycle.h5, '', 0",
    "unrelated-metadata.h5, '--ignore-columns /@captions,captions,neighbors,meta,queries', 0",
    "subgroup-ids.h5, --id-column meta/tiles/numbers, 100",
    "attribute-ids.h5, --row-ids, 0",
    "unreadable-group.h5, --ignore-columns meta, 0",
    "group-names.h5, --dataset x:y/vectors --ignore-other-columns, 100",
    "group-names.h5, --dataset ~a/vectors --ignore-other-columns, 100",
    "whole.parquet.gz, --ignore-columns text, 100",
    "pages.parquet.gz, --ignore-columns text, 100",
    "soft-link.h5, --ignore-other-columns, 100",
    "soft-link.h5, --dataset model/vectors --ignore-other-columns, 200",
    "soft-link.h5, --dataset other/vectors --id-column /ids --ignore-other-columns, 100",
    "linked-labels.h5, --id-column labels, 100",
    "long-double-distance.h5, '', 0",
    "empty-batches.parquet, '', 100",
    "page-index.parquet, '', 100",
    "nested-id.parquet, --ignore-columns camera, 100",
    "fastparquet.parquet, '', 100",
    "decimal.parquet, --id-column tile, 100",
    "single.npz, '', 0",
    "ids.npz, '', 100",
    "labels.npz, --dataset x --id-column labels, 100",
    "snappy.parquet, --ignore-columns text, 100",
    "zstd.parquet, --ignore-columns text, 100",
    "gzip.parquet, --ignore-columns text, 100",
    "lz4.parquet, --ignore-columns text, 100",
    "brotli.parquet, --ignore-columns text, 100",
    "components.parquet, '', 100",
    "labels.parquet, --id-column labels, 100",
    "range-index.parquet, --row-ids, 0",
    "named-range-index.parquet, --ignore-columns tile, 100",
    "unordered.parquet, --component-order name, 100",
    "float-column.parquet, --ignore-columns tile, 0",
    "unsigned.parquet, '', 4000000000"
  })
  void readsPoints(String name, String options, long firstId) throws IOException {
    var vectors = new float[3 * ROW_COUNT];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = 200 + index;
    }
    assertPoints(
        read(extractFile(name), parseOptions(options)),
        LongStream.range(firstId, firstId + ROW_COUNT).toArray(),
        vectors);
  }

  @ParameterizedTest
  @CsvSource({
    "unwritten.h5, was never written",
    "unwritten-fill-value.h5, 'row 4, column 0 was never written'",
    "unwritten-unlimited.h5, has unwritten chunks",
    "wrong-fletcher32.h5, checksum does not match",
    "layout-5.h5, layout message version",
    "labels.h5, could hold the ids",
    "subgroup-ids.h5, meta/tiles/numbers' could hold the ids",
    "float-ids.h5, could hold the ids",
    "compound-ids.h5, could hold the ids",
    "compound-string-ids.h5, could hold the ids",
    "string-ids.h5, could hold the ids",
    "variable-string-ids.h5, could hold the ids",
    "row-vector-ids.h5, could hold the ids",
    "attribute-ids.h5, train@ids' could hold the ids",
    "unreadable-group.h5, meta/*' could hold the ids",
    "opaque-dataset.h5, meta/thumbnail' could hold the ids",
    "unrelated-metadata.h5, '/@captions,captions,neighbors,meta/names'",
    "snappy.parquet, text' would not be stored",
    "soft-link.h5, 'model/ids,other/vectors'",
    "labels.npz, --dataset=train does not exist",
    "corrupt.npz, checksum of arr_0.npy",
    "labels.parquet, could hold the ids",
    "struct-id.parquet, could hold the ids",
    "struct-integer.parquet, could hold the ids",
    "range-index.parquet, the pandas index",
    "named-range-index.parquet, tile' would not be stored",
    "unordered.parquet, --component-order",
    "float-column.parquet, tile' could hold the ids",
    "large-integer.parquet, --round-integers",
    "null.parquet, row 1: column vector",
    "negative-id.parquet, row 0: id=",
    "truncated.h5, is truncated",
    "truncated-user-block.h5, is truncated",
    "linked-labels.h5, could hold the ids",
    "repeated-name.parquet, is repeated",
    "decimal.parquet, could hold the ids",
    "float-index.parquet, could hold the ids",
    "concatenated.parquet, concatenation",
    "committed-train.h5, /train has a committed",
    "committed-ids.h5, /ids has a committed",
    "committed-labels.h5, could hold the ids",
    "external.h5, External Data Files",
    "virtual.h5, Virtual storage",
    "sparse-index.h5, without maxshape",
    "inferred-nulls.parquet, has_nulls"
  })
  void namesTheCause(String name, String expectedMessage) throws IOException {
    assertRejected(extractFile(name), parseOptions(""), expectedMessage);
  }

  @Test
  void idsInAnEnclosingGroupNeedAnOption() throws IOException {
    assertRejected(
        extractFile("soft-link.h5"), parseOptions("--dataset other/vectors"), "could hold the ids");
  }

  @Test
  void readsParquetWhoseLastPageIsNearItsEnd() throws IOException {
    assertThat(read(extractFile("small.parquet"), parseOptions("")).ids()).hasSize(70);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rejectsParquetPageThatEndsBeyondItsColumnChunk() throws IOException {
    assertRejected(extractFile("oversized-page.parquet"), parseOptions(""), "compressed_page_size");
  }

  @Test
  void readsHdf5WithPagedChunkIndex() throws IOException {
    int rowCount = 45_500;
    var vectors = new float[3 * rowCount];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = index % 251;
    }
    assertPoints(
        read(extractFile("paged-index.h5"), parseOptions("")),
        LongStream.range(0, rowCount).toArray(),
        vectors);
  }

  private Path extractFile(String name) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
      return Files.copy(archive.getPath(name), directory.resolve(name));
    }
  }
}
