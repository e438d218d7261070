package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ambiguous or unreadable input is refused with its cause. */
class InputErrorTest {
  private static final ReadOptions DEFAULTS = parseOptions("");

  @TempDir Path directory;

  @Test
  void nestedJsonIdNeedsAnOption() throws IOException {
    Path path = directory.resolve("points.jsonl");
    Files.writeString(path, "{\"meta\": {\"id\": 7}, \"vector\": [1, 2, 3]}");
    assertRejected(path, DEFAULTS, "'meta' could hold the ids");
    assertThat(read(path, parseOptions("--id-column meta.id")).ids()).containsExactly(7);
    assertThat(read(path, parseOptions("--ignore-columns meta")).ids()).containsExactly(0);

    Files.writeString(path, "{\"vector\": [1, 2, 3], \"a\": {\"b\": {\"id\": \"x\"}}}");
    assertRejected(path, DEFAULTS, "'a' could hold the ids");
    Files.writeString(
        path, "{\"a\": {\"id\": 7, \"vector\": [4]}, \"id\": 8, \"vector\": [1, 2, 3]}");
    assertThat(read(path, parseOptions("--ignore-columns a")).ids()).containsExactly(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.200;3.400;2.000", "1,200;3,400;2,000", "1.200\t3.400\t2.000"})
  void rejectsDigitGroupingInEveryValue(String row) throws IOException {
    assertRejected(writeCsv(row), DEFAULTS, "could be a fraction or an integer");

    assertThat(read(writeCsv(row + "0"), DEFAULTS).vectors()).containsExactly(1.2f, 3.4f, 2);
  }

  @Test
  void listElementsHaveNoDigitGrouping() throws IOException {
    Path path = writeCsv("id\tvector\n7\t[1.200, 3.400, 2.000]\n");
    assertPoints(read(path, DEFAULTS), new long[] {7}, new float[] {1.2f, 3.4f, 2});
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"0.5\",\"2.5\",\"1.5\"",
        "\"0.5\",\"2.5\",\"1.5\",",
        "0.5,\"2.5\",1.5",
        "0.25,0.5,0.75",
        "400.3,400.2,400.1"
      })
  void numericFirstRowThatDiffersFromAllOthersNeedsAnOption(String firstRow) throws IOException {
    Path path = writeCsv(firstRow + "\n" + "3.25,-4.75,1\n".repeat(16));

    assertRejected(path, DEFAULTS, "line 1: only this row is");
    assertThat(read(path, parseOptions("--header --component-order file")).ids()).hasSize(16);
    assertThat(read(path, parseOptions("--no-header")).ids()).hasSize(17);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"0.5\",\"2.5\",\"1.5\"", "0.25,0.5,0.75"})
  void numericFirstRowThatResemblesAnotherIsAPoint(String row) throws IOException {
    Path path = writeCsv(row + "\n" + "3.25,-4.75,1\n".repeat(16) + row);
    assertThat(read(path, DEFAULTS).ids()).hasSize(18);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,0.5,NA,2.5", "1,0.5,,2.5", "1,2,,3"})
  void invalidFirstRowIsNoHeader(String firstRow) throws IOException {
    Path path = writeCsv(firstRow + "\n2,1.5,1,2.5\n");
    assertRejected(path, parseOptions("--id-column 1"), "line 1");
    assertRejected(path, DEFAULTS, "line 1");
  }

  @Test
  void columnNumbersSelectFieldsBesideText() throws IOException {
    Path path = writeCsv("1,\"[0.5,1,2]\",cat\n");
    assertThat(read(path, parseOptions("--id-column 1 --vector-column 2 --ignore-columns 3")).ids())
        .containsExactly(1);
  }

  @Test
  void rejectsAMissingFirstVectorBetweenSpaces() throws IOException {
    assertRejected(writeCsv("  \n1.5 0.0 0.0\n"), DEFAULTS, "the row index is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "700 0.5 -1.25 ",
        "700.0,0.5,-1.25,",
        "7e2,0.5,-1.25,",
        "0.5,-1.25,700,",
        "700,5,1,",
        "tile,x,y,\n700,0.5,-1.25,",
        "x,y,tile,\n0.5,-1.25,700,",
        "# tile,x,y,\n700,0.5,-1.25,",
        ",tile,x,y,\n0,700,0.5,-1.25,"
      })
  void rejectsAPossibleIdBeforeAnEmptyColumn(String row) throws IOException {
    assertRejected(writeCsv(row), DEFAULTS, "every row ends with an empty field");
  }

  @Test
  void headerOrOptionResolvesTrailingDelimiters() throws IOException {
    long[] ids = {7};
    float[] vector = {0, 0.5f, 0.25f};
    assertPoints(read(writeCsv("id,x,y,z,\n7,0,0.5,0.25,\n"), DEFAULTS), ids, vector);
    assertPoints(read(writeCsv("# id,x,y,z,\n7,0,0.5,0.25,\n"), DEFAULTS), ids, vector);
    assertPoints(read(writeCsv("7,0,0.5,0.25,\n"), parseOptions("--id-column 1")), ids, vector);
    assertThat(read(writeCsv("700,5,1,\n"), parseOptions("--row-ids")).vectors())
        .containsExactly(700, 5, 1);
  }

  @Test
  void readsTsvWithAnUnnamedIndexAndOneListColumn() throws IOException {
    for (String name : List.of("vector", "0")) {
      Path path =
          Files.writeString(directory.resolve("points.tsv"), "\t" + name + "\n7\t[1.5, 2, 3]\n");
      assertPoints(read(path, DEFAULTS), new long[] {7}, new float[] {1.5f, 2, 3});
    }
  }

  /** A page beyond the end of a mapped file faults as one on a failed disk does. */
  @Test
  void readErrorOfAMappedFileNamesTheFile() throws IOException {
    int rowCount = 10_000;
    ByteBuffer content = ByteBuffer.allocate(8 + 12 * rowCount).order(LITTLE_ENDIAN);
    Path path =
        Files.write(directory.resolve("points.fbin"), content.putInt(rowCount).putInt(3).array());
    try (PointSource source = PointSource.open(path, DEFAULTS)) {
      Files.write(Files.move(path, directory.resolve("moved")), new byte[0]);

      assertThatThrownBy(() -> source.forEachBatch(0, _ -> {}))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageStartingWith(path + ": a read failed");
    }
  }

  private Path writeCsv(String text) throws IOException {
    return Files.writeString(directory.resolve("points.csv"), text);
  }
}
