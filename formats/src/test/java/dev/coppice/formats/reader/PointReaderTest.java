package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.SOURCE;
import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.npy.NpyType;
import dev.coppice.formats.npy.NpyWriter;
import dev.coppice.formats.writer.PointWriter;
import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointReaderTest {
  private static final float[] VECTORS = {1.5f, -2, 0.25f, 4, 5e-3f, 6};
  private static final long[] IDS = {7, -1};
  private static final long[] ROW_INDEXES = {0, 1};
  private static final ReadOptions DEFAULTS = parseOptions("");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.5,-2,0.25\n4,5e-3,6",
        "\uFEFF1.5,-2,0.25\r\n4,5E-03,6\r\n",
        "# a,\"b\n1.5,-2,0.25\n# c\",d\n4,5e-3,6",
        "1.5,-2,0.25\n# a,\"b\n4,5e-3,6\n# c\"",
        "x,y,z\r1.5,-2,0.25\r4,0.005,6\r",
        "\n# comment\n1.5, -2 ,.25,\n\n \n\"4\",\"0.005\",\"+6.\",\n,,,\n  \n",
        "sep=;\nx;y;z\n1,5;-2;0,25\n4;0,005;6\n",
        "1.5;-2;0.25\n4;0.005;6\n",
        "1.5\t-2\t0.25\n4\t0.005\t6\n",
        " 1.5  -2 0.25\n 4 0.005 6 \n",
        "embedding\n\"[1.5, -2, 0.25]\"\n\"[4, 0.005, 6]\"\n"
      })
  void readsCsvWithoutIds(String text) throws IOException {
    assertPoints(read(writeText("points.csv", text), DEFAULTS), ROW_INDEXES, VECTORS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7,1.5,-2,0.25\n18446744073709551615,4,0.005,6\n",
        "# x,y,z,id\n1.5,-2,0.25,7\n4,0.005,6,18446744073709551615\n",
        "# Title\n# x, id, y, z\n1.5 7 -2 0.25\n4 18446744073709551615 0.005 6\n",
        "# id x y z\n7 1.5 -2 0.25\n18446744073709551615 4 0.005 6\n",
        ",,,\nx,y,z,id\n1.5,-2,0.25,7\n,,,\n4,0.005,6,18446744073709551615\n",
        "1,2,3,id\n1.5,-2,0.25,7\n4,0.005,6,18446744073709551615\n",
        "\uFEFFID,x,y,z\n7,1.5,-2,0.25\n18446744073709551615,4,0.005,6\n",
        "x,y,z,item_id\n1.5,-2,0.25,7.0\n4,0.005,6,18446744073709551615\n",
        ",0,1,2\n7,1.5,-2,0.25\n18446744073709551615,4,0.005,6\n",
        "id,vector\n7,\"[1.5,-2,0.25]\"\n18446744073709551615,\"[ 4. 0.005\n 6. ]\"\n"
      })
  void readsCsvWithIds(String text) throws IOException {
    assertPoints(read(writeText("points.csv", text), DEFAULTS), IDS, VECTORS);
  }

  @Test
  void readsUtf16Csv() throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("points.txt"), "\uFEFF1.5\t-2\t0.25\r\n4\t0.005\t6\r\n", UTF_16LE);
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
  }

  @Test
  void optionsResolveAmbiguousCsv() throws IOException {
    Path path = writeText("points.csv", "0,1,2\n4,5,6\n");
    assertThat(read(path, parseOptions("--header")).ids()).hasSize(1);
    assertThat(read(path, parseOptions("--no-header")).ids()).hasSize(2);
    writeText("points.csv", "x,sku,y,z\n1.5,7,-2,0.25\n4,18446744073709551615,0.005,6\n");
    assertPoints(read(path, parseOptions("--id-column sku")), IDS, VECTORS);
  }

  @Test
  void namedColumnsSelectIdsAndVectorsAmongOtherFields() throws IOException {
    var options = parseOptions("--id-column sku --vector-column embedding --ignore-other-columns");
    Path csv =
        writeText(
            "points.csv",
            """
            title,embedding,sku,owner_id
            # Heading,"[1.5, -2, 0.25]",7,1
            "a, b","4,0.005,6",18446744073709551615,
            """);
    assertPoints(read(csv, options), IDS, VECTORS);
    assertPoints(
        read(csv, parseOptions("--vector-column embedding --row-ids --ignore-other-columns")),
        ROW_INDEXES,
        VECTORS);
    Path jsonLines =
        writeText(
            "points.jsonl",
            """
            {"id": 1, "sku": 7, "vector": null, "embedding": [1.5, -2, 0.25]}
            {"embedding": [4, 5e-3, 6], "sku": "18446744073709551615"}
            """);
    assertPoints(read(jsonLines, options), IDS, VECTORS);
  }

  @Test
  void rejectsEmptyFieldsAndQuotesThatShiftValues() throws IOException {
    var options = parseOptions("--vector-column v --ignore-other-columns");
    assertRejected(
        writeText("a.txt", "v camera id zoom\n\"1,2,3\" north 7 17\n\"4,5,6\"  8 17\n"),
        options,
        "line 3: the row has 3 fields");
    assertRejected(
        writeText("a.tsv", "id\ttitle\tv\n7\t\"Main St\t[1,2,3]\n8\tsign 12\"\t[4,5,6]\n"),
        options,
        "each look like a row");
    Path quoted = writeText("b.tsv", "id\ttitle\tv\n7\t\"a\n\tb\tc\nd\"\t[1,2,3]\n");
    assertThat(read(quoted, options).ids()).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NA,NA,NA", "\\N,\\N,\\N", "#N/A,#DIV/0!,#N/A", "k.A.;k.A.;k.A.", "NULL"})
  void missingFirstVectorIsNoHeader(String firstRow) throws IOException {
    assertRejected(writeText("a.csv", firstRow + "\n\"[1,2,3]\"\n"), DEFAULTS, "a missing vector");
  }

  @ParameterizedTest
  @ValueSource(strings = {"v\n\"[1,2,3]\"\n\n", "v\n\n", "\n"})
  void emptyLineInASingleColumnIsAMissingVector(String firstLines) throws IOException {
    assertRejected(
        writeText("a.csv", firstLines + "\"[4,5,6]\"\n"), DEFAULTS, "the row index is ambiguous");
  }

  @Test
  void singleColumnMayHaveCommentsAndFinalEmptyLines() throws IOException {
    Path path = writeText("a.csv", "\n# a\nv\n# b\n\"[1,2,3]\"\n# c\n\"[4,5,6]\"\n\n\n");
    assertThat(read(path, DEFAULTS).ids()).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"700,0.5,-1,\n701,2,3,\n", "id,x,y,z\n1,700,0.5,-1,\n2,701,2,3,\n"})
  void emptyLastColumnDoesNotTurnIdsIntoComponents(String text) throws IOException {
    assertRejected(writeText("a.csv", text), DEFAULTS, "every row ends with an empty field");
  }

  @Test
  void rejectsRowNamesWithoutAHeaderField() throws IOException {
    assertRejected(
        writeText("a.tsv", "id\told\tv\n0\t7\t[0,0,1]\t[1,2,3]\n"),
        parseOptions("--vector-column v --ignore-other-columns"),
        "the row has 4 fields, but the header has 3");
  }

  @Test
  void emptyLastFieldHidesNoExtraField() throws IOException {
    assertRejected(
        writeText("a.tsv", "id\told\tv\tnote\n0\t7\t[0,0,1]\t[1,2,3]\t\n"),
        parseOptions("--vector-column v --ignore-other-columns"),
        "the row has 5 fields, but the header has 4");
  }

  @Test
  void namedIdColumnIsNeverReplacedByTheRowIndex() throws IOException {
    var options = parseOptions("--id-column sku");
    assertRejected(writeText("a.csv", "x,y,z\n1,2,3"), options, "--id-column=sku matches 0");
    assertRejected(
        writeText("a.jsonl", "{\"vector\": [1,2,3]}"), options, "--id-column=sku matches 0");
    assertRejected(writeText("b.jsonl", "[1,2,3]"), options, "need an object");
    assertRejected(export("a.npy", IDS, VECTORS), options, "pass --ids");
  }

  @Test
  void possibleIdColumnNeedsAnOption() throws IOException {
    Path path =
        writeText(
            "points.csv",
            "tile_id,vector\n7,\"[1.5,-2,0.25]\"\n18446744073709551615,\"[4,5e-3,6]\"\n");
    assertRejected(path, parseOptions("--vector-column vector"), "'tile_id' could hold the ids");
    assertPoints(
        read(path, parseOptions("--vector-column vector --id-column tile_id")), IDS, VECTORS);
    assertPoints(
        read(path, parseOptions("--vector-column vector --row-ids")), ROW_INDEXES, VECTORS);
  }

  @Test
  void columnNumberSelectsIdsWithoutHeader() throws IOException {
    Path path = writeText("points.csv", "5,1,4,7\n6,2,3,8\n");
    assertPoints(
        read(path, parseOptions("--id-column 4")),
        new long[] {7, 8},
        new float[] {5, 1, 4, 6, 2, 3});
    assertPoints(
        read(path, parseOptions("--id-column 1")),
        new long[] {5, 6},
        new float[] {1, 4, 7, 2, 3, 8});
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void readsGzipAndRejectsTruncation(String name) throws IOException {
    Path path = compress(export(name, IDS, VECTORS));
    if (name.endsWith(".npy")) {
      compress(directory.resolve("backup.ids.npy"));
    }
    assertPoints(read(path, DEFAULTS), IDS, VECTORS);
    byte[] bytes = Files.readAllBytes(path);
    assertRejected(
        Files.write(path, Arrays.copyOf(bytes, bytes.length - 5)), DEFAULTS, "truncated");
  }

  @Test
  void readsGzipMembersAndRejectsADamagedLaterHeader() throws IOException {
    byte[] first = Files.readAllBytes(compress(writeText("a.jsonl", "[1.5, -2, 0.25]\n")));
    byte[] second = Files.readAllBytes(compress(writeText("b.jsonl", "[4, 5e-3, 6]\n")));
    byte[] bytes = ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    Path path = Files.write(directory.resolve("points.jsonl.gz"), bytes);
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
    for (int length = first.length + 1; length < bytes.length; length++) {
      assertRejected(Files.write(path, Arrays.copyOf(bytes, length)), DEFAULTS, "truncated");
    }
    bytes[first.length] ^= 1;
    assertRejected(Files.write(path, bytes), DEFAULTS, "corrupt");
  }

  @Test
  void readsGzipThatIsPaddedWithZerosAndRejectsDataAfterThem() throws IOException {
    Path path = compress(writeText("a.jsonl", "[1.5, -2, 0.25]\n[4, 5e-3, 6]\n"));
    byte[] member = Files.readAllBytes(path);
    byte[] padded = Arrays.copyOf(member, 10_240);
    assertPoints(read(Files.write(path, padded), DEFAULTS), ROW_INDEXES, VECTORS);

    System.arraycopy(member, 0, padded, 512, member.length);
    assertRejected(Files.write(path, padded), DEFAULTS, "data follows");
  }

  @Test
  void leadingLineOfSpacesIsNoRow() throws IOException {
    Path path = writeText("a.txt", "    \n1.5 -2 0.25\n4 5e-3 6\n");
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
  }

  @Test
  void monotonicFirstRowAboveOtherRowsCouldBeAHeader() throws IOException {
    String axis = "0.5,1.5,2.5,3.5,4.5,5.5,6.5,8.25\n";
    var options = ReadOptions.createDefault(8);
    assertRejected(writeText("a.csv", axis + "3,1,4,1,5,9,2,6\n"), options, "could be a header");
    assertThat(read(writeText("b.csv", axis + axis), options).ids()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.ids.npy"})
  void rejectsAFileThatIsRewrittenWhileItIsRead(String name) throws IOException {
    Path path = export("backup.npy", IDS, VECTORS);
    Path changedPath = Files.setLastModifiedTime(directory.resolve(name), FileTime.fromMillis(0));
    try (PointSource source = PointSource.open(path, DEFAULTS)) {
      Files.write(changedPath, new byte[(int) Files.size(changedPath)]);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> source.forEachBatch(0, _ -> {}))
          .withMessageContaining(name + " was modified");
    }
  }

  @Test
  void readerKeepsItsExportWhenANewOneReplacesIt() throws IOException {
    try (var reader = new PointReader(export("backup.npy", IDS, VECTORS), DEFAULTS)) {
      export("backup.npy", ROW_INDEXES, new float[6]);
      assertPoints(reader.readBatch(0, 2), IDS, VECTORS);
    }
  }

  @Test
  void readsBvecsAsUnsigned() throws IOException {
    Path path =
        Files.write(
            directory.resolve("points.bvecs"),
            new byte[] {3, 0, 0, 0, 1, -1, 2, 3, 0, 0, 0, -128, 0, 7});
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, new float[] {1, 255, 2, 128, 0, 7});
  }

  @Test
  void exportDeletesTemporaryFilesOfKilledProcesses() throws IOException {
    writeText("backup.npy.999999999.tmp", "");
    export("backup.npy", IDS, VECTORS);
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void readsJsonLines() throws IOException {
    Path path =
        writeText(
            "points.jsonl",
            """
            {"id": 7, "tags": {"id": [1]}, "vector": [1.5, -2, 0.25]}

            {"vector": [4, 5e-3, 6], "id": "18446744073709551615"}
            """);
    assertPoints(read(path, parseOptions("--ignore-columns tags")), IDS, VECTORS);
    writeText("points.jsonl", "[1.5, -2, 0.25]\r\n[4, 5e-3, 6]");
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
  }

  static Stream<Arguments> listMalformedTexts() {
    return Stream.of(
        arguments("csv", "3,2,1\n\n4,5\n", "line 3: the vector has 2 components"),
        arguments("csv", "3,2,1\n4,,6\n", "line 2: column 2: '' is not a number"),
        arguments("csv", "3,2,1\n4,5,3d\n", "line 2: column 3: '3d' is not a number"),
        arguments("csv", "NaN,NaN,NaN\n", "line 1: column 1: 'NaN' is not a finite"),
        arguments("csv", "1,2,1e39\n", "line 1: column 3: '1e39' is not a finite"),
        arguments("csv", "x,2,3\n4,5,6\n", "line 1: column 1: 'x' is not a number"),
        arguments("csv", "0,1,2\n4,5,6\n", "line 1: the row '0,1,2' could be a header"),
        arguments("csv", "1,5;2;3\n1.234;5;6\n", "line 2: column 1: '1.234' is ambiguous"),
        arguments("csv", "a,b,c,d\n1,2,3,4\n", "line 1: the header 'a,b,c,d' has 4 columns"),
        arguments("csv", "id,x,y,z\n1.8E+19,2,3,4\n", "line 2: column 1: id='1.8E+19'"),
        arguments("csv", "id,x,y,z\n-1,2,3,4\n", "line 2: column 1: id='-1'"),
        arguments("csv", "3,2,1\n\"4,5,6\n", "malformed CSV: (startline 2)"),
        arguments("jsonl", "[1,2,3]\n[4,5,\n", "line 2: malformed JSON"),
        arguments("jsonl", "[1,2,null]\n", "line 1: 'null' is not a number"),
        arguments("jsonl", "{\"id\":1}\n", "line 1: the key \"vector\" is missing"),
        arguments("jsonl", "{\"id\":1,\"vector\":[1,2,3]}\n[1,2,3]", "line 2: the id is missing"),
        arguments("csv", "3,2,1\n#N/A,5,6\n", "line 2: column 1: '#N/A' is not a number"),
        arguments("csv", "Report,,\nx,y,z\n1,2,3\n", "line 2: the row 'x,y,z' looks like a header"),
        arguments("csv", "x,y,z\n3,2,1\n,,\n4,5,6\n", "line 4: an earlier row has only empty"),
        arguments("csv", "x,y,z\n,,\n4,5,6\n", "an earlier row has only empty"),
        arguments("csv", "\t\t\n4.5\t5\t6\n", "an earlier row has only empty"),
        arguments("csv", "v\n\"[3,2,1]\"\n\"\"\n\"[4,5,6]\"\n", "an earlier row has only empty"),
        arguments("csv", "Report,,\n,,\nx,y,z\n1,2,3\n", "remove any title"),
        arguments("csv", "id,x0,x2,x1\n7,4,5,6\n", "'x2' precedes 'x1'"),
        arguments("csv", "x,y,z\n", "no data rows"),
        arguments("csv", "id,x,y,z\n9007199254740992.0,2,3,4\n", "line 2: column 1: id="),
        arguments("jsonl", "[1,2,NaN]\n", "line 1: 'NaN' is not a finite"),
        arguments("csv", "1,2,3\n4,5,6\n", "could be a header or a point"),
        arguments("csv", "400,410,420\n4,5,6\n", "could be a header or a point"),
        arguments("csv", "1999,2004,2021\n4.5,5,6\n", "could be a header or a point"),
        arguments(
            "csv",
            "id,0,1,2\n7,4,5,6\nid,0,1,2\n",
            "line 3: the row 'id,0,1,2' looks like a header"),
        arguments("csv", "5,1,4,7\n6,2,3,8\n", "pass --id-column 1 or --id-column 4"),
        arguments("csv", "5.5,1,4,7\n", "pass --id-column NUMBER"),
        arguments("csv", "# the id comes first\n5 1 4 7.5\n", "could be a header"),
        arguments("csv", "# x,sku,y,z\n5,1,4,7.5\n", "pass --id-column"),
        arguments("csv", "vector,id\n5,1,4,7\n", "line 2: the row has 4 fields"),
        arguments("csv", "\u001f\b", "gzip-compressed"),
        arguments("jsonl", "{\"_id\":\"a\",\"vector\":[1,2,3]}", "'_id' could hold the ids"),
        arguments("jsonl", "{\"sku\":7,\"vector\":[1,2,3]}", "'sku' could hold the ids"),
        arguments("jsonl", "{\"id\":7,\"ID\":8,\"vector\":[1,2,3]}", "matches 2"),
        arguments("jsonl", "{\"vector\":[1,2,3],\"vector\":[1,2,4]}", "is repeated"),
        arguments("csv.gz", "1,2,3\n", "not in the .gz format"),
        arguments("npz", "1,2,3\n", "corrupt or truncated"),
        arguments("parquet", "1,2,3\n", "cannot read Parquet"),
        arguments("csv", "5;1;4\n1.200;2;3\n", "'1.200' could be a fraction or an integer"),
        arguments("hdf5", "1,2,3\n", "cannot read HDF5"),
        arguments("xlsx", "1,2,3\n", "pass --format"));
  }

  @ParameterizedTest
  @MethodSource("listMalformedTexts")
  void namesLineAndCause(String extension, String text, String expectedMessage) throws IOException {
    assertRejected(writeText("points." + extension, text), DEFAULTS, expectedMessage);
  }

  @Test
  void readsFvecsAndRejectsDamage() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(32).order(LITTLE_ENDIAN);
    for (int index = 0; index < VECTORS.length; index++) {
      (index % 3 == 0 ? buffer.putInt(3) : buffer).putFloat(VECTORS[index]);
    }
    Path path = Files.write(directory.resolve("points.fvecs"), buffer.array());
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
    assertRejected(Files.write(path, Arrays.copyOf(buffer.array(), 31)), DEFAULTS, "truncated");
    assertRejected(
        Files.write(path, buffer.putInt(16, 2).array()), DEFAULTS, "row 1 has dimension=2");
  }

  @Test
  void readsFbinAndRejectsTruncation() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(32).order(LITTLE_ENDIAN).putInt(2).putInt(3);
    buffer.asFloatBuffer().put(VECTORS);
    Path path = Files.write(directory.resolve("points.fbin"), buffer.array());
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
    assertRejected(Files.write(path, Arrays.copyOf(buffer.array(), 20)), DEFAULTS, "truncated");
  }

  @Test
  void readsHdf5() throws IOException {
    Path path = directory.resolve("points.hdf5");
    try (WritableHdfFile file = HdfFile.write(path)) {
      file.putDataset("train", new float[][] {{1.5f, -2, 0.25f}, {4, 5e-3f, 6}});
      file.putDataset("test", new double[][] {{1, 2, 3}, {4, 1e300, 6}});
    }
    assertPoints(read(path, DEFAULTS), ROW_INDEXES, VECTORS);
    assertRejected(path, parseOptions("--dataset test"), "row 1, column 1");
    assertRejected(path, parseOptions("--dataset base"), "does not exist");
  }

  @Test
  void namesRowOfFloat64OverflowAndNaN() throws IOException {
    String header = "{'descr': '<f8', 'fortran_order': True, 'shape': (2, 3), }\n";
    ByteBuffer buffer = ByteBuffer.allocate(10 + header.length() + 48).order(LITTLE_ENDIAN);
    buffer.put("\u0093NUMPY\1\0".getBytes(ISO_8859_1)).putShort((short) header.length());
    buffer.put(header.getBytes(ISO_8859_1)).asDoubleBuffer().put(5, 1e39);
    Path path = Files.write(directory.resolve("points.npy"), buffer.array());
    assertRejected(path, DEFAULTS, "row 1, column 2 (counted from 0) is infinite or too large");
    buffer.asDoubleBuffer().put(2, Double.NaN);
    assertRejected(
        Files.write(path, buffer.array()), DEFAULTS, "row 0, column 1 (counted from 0) is NaN");
    assertRejected(path, ReadOptions.createDefault(4), "dimension=4");
  }

  @Test
  void readsAndValidatesIdFiles() throws IOException {
    Path path = writeText("points.csv", "1.5,-2,0.25\n4,5e-3,6");
    assertPoints(read(path, withIds(writeIds(NpyType.UINT64, IDS))), IDS, VECTORS);
    Path textIds = writeText("ids.txt", "id\r\n7\r\n18446744073709551615\r\n\r\n");
    assertPoints(read(path, withIds(textIds)), IDS, VECTORS);
    assertRejected(path, withIds(writeIds(NpyType.INT64, IDS)), "row 1: id=-1 is negative");
    assertRejected(path, withIds(writeIds(NpyType.INT64, 1, 2, 3)), "3 ids for 2 vectors");
    assertRejected(writeText("own.csv", "1,2,3,4.5\n"), withIds(textIds), "omit --ids");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void exportRestoresEveryBit(String name) throws IOException {
    var random = new SplittableRandom(1);
    long[] ids = random.longs(30_000).toArray();
    var vectors = new float[3 * ids.length];
    for (int index = 0; index < vectors.length; index++) {
      float value = Float.intBitsToFloat(random.nextInt());
      vectors[index] = Float.isFinite(value) ? value : -0f;
    }
    assertPoints(read(export(name, ids, vectors), DEFAULTS), ids, vectors);
  }

  @Test
  void emptyExportIsValid() throws IOException {
    assertThat(read(export("backup.npy", new long[0], new float[0]), DEFAULTS).ids()).isEmpty();
  }

  @Test
  void exportNeverLosesItsIdsWithoutError() throws IOException {
    Path path = export("backup.npy", IDS, VECTORS);
    export("other.npy", ROW_INDEXES, VECTORS);
    Path movedIds = Files.move(directory.resolve("backup.ids.npy"), directory.resolve("moved.npy"));
    assertRejected(path, DEFAULTS, "backup.ids.npy is missing");
    assertPoints(read(path, withIds(movedIds)), IDS, VECTORS);
    Files.move(directory.resolve("other.ids.npy"), directory.resolve("backup.ids.npy"));
    assertRejected(path, DEFAULTS, "belongs to another export");
  }

  @Test
  void detectsCorruptExport() throws IOException {
    Path path = export("backup.npy", IDS, VECTORS);
    byte[] bytes = Files.readAllBytes(path);
    bytes[128] ^= 1;
    assertRejected(Files.write(path, bytes), DEFAULTS, "the export is corrupt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void abandonedExportKeepsThePreviousOne(String name) throws IOException {
    Path path = export(name, IDS, VECTORS);
    try (PointWriter writer = PointWriter.create(path, 3, SOURCE, false)) {
      writer.writeBatch(new PointBatch(ROW_INDEXES, VECTORS));
    }
    assertPoints(read(path, DEFAULTS), IDS, VECTORS);
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  private Path export(String name, long[] ids, float[] vectors) throws IOException {
    try (PointWriter writer = PointWriter.create(directory.resolve(name), 3, SOURCE, false)) {
      writer.writeBatch(new PointBatch(ids, vectors));
      return writer.commit().getFirst();
    }
  }

  private static Path compress(Path path) throws IOException {
    Path compressed = Path.of(path + ".gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(path, output);
    }
    Files.delete(path);
    return compressed;
  }

  private Path writeText(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path writeIds(NpyType type, long... ids) throws IOException {
    Path path = Files.createTempFile(directory, "ids", ".npy");
    try (var writer = new NpyWriter(path, type, ids.length)) {
      writer.writeLongs(0, ids);
    }
    return path;
  }

  private static ReadOptions withIds(Path idsFile) {
    return parseOptions("--ids " + idsFile);
  }
}
