package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.npy.NpyType;
import dev.coppice.formats.npy.NpyWriter;
import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader drops, merges, permutes or rounds data only on request. */
class InputLossTest {
  private static final ReadOptions DEFAULTS = parseOptions("");
  private static final float[] VECTORS = {1.5f, 2, 3, 4.5f, 5, 6};
  private static final long[] IDS = {7, 8};

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          drive_id,x,y,z   | 'drive_id'
          index,x,y,z      | 'index'
          ,x,y,z           | ''
          "# no header"    | '1'
          """)
  void inferredIdsMustBeDistinct(String header, String name) throws IOException {
    Path path = writeText("a.csv", header + "\n7,1.5,2,3.5\n9,0,0,0\n7,4.5,5,6\n");
    assertRejected(
        path, DEFAULTS, "repeats id=7, so 3 rows would become 2 points; pass --id-column " + name);

    assertThat(readSummary(path, "--id-column " + name).distinctIdCount()).isEqualTo(2);
    assertThat(read(path, parseOptions("--ignore-columns " + name)).ids()).containsExactly(0, 1, 2);
  }

  @Test
  void declaredIdsMayRepeatAndAreCounted() throws IOException {
    Path csv = writeText("a.csv", "id,x,y,z\n7,1,2,3\n7,4,5,6\n");
    assertThat(readSummary(csv, "").distinctIdCount()).isEqualTo(1);
    Path vectors = writeText("a.jsonl", "[1,2,3]\n[4,5,6]\n[7,8,9]\n");
    assertThat(readSummary(vectors, "--ids " + writeText("ids.txt", "5\n4\n5\n")).distinctIdCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ,x,y,z\\n3,1.5,2,3.5      | --id-column ''
          index,x,y,z\\n0,1.5,2,3.5 | --id-column 'index'
          0,1.5,2,3.5               | --id-column '1'
          x,y,z\\n1.5,2,3.5         | --row-ids
          7,1.5,2,3.5               |
          tile_id,x,y,z\\n0,1,2,3   |
          """)
  void rowNumbersOverwriteOnlyWithAnOption(String text, String expectedOption) throws IOException {
    Path path = writeText("a.csv", text.translateEscapes());
    assertThat(readSummary(path, "").overwriteOption()).isEqualTo(expectedOption);
    assertThat(readSummary(path, Objects.toString(expectedOption, "")).overwriteOption()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "z,y,x",
        "Z,y,X",
        "pos_z,pos_y,pos_x",
        "max_z,max_y,max_x",
        "vz,vy,vx",
        "zMax,yMax,xMax",
        "v2,v1,v0",
        "e_10,e_2,e_1",
        "v[9],v[4],v[0]",
        "2,1,0",
        "0.5,0.25,-1"
      })
  void componentsOutOfOrderNeedAnOption(String names) throws IOException {
    Path path = writeText("a.csv", names + ",id\n3,2,1.5,7\n6,5,4.5,8\n");
    assertRejected(path, parseOptions("--header"), "pass --component-order name");

    assertPoints(read(path, parseOptions("--header --component-order name")), IDS, VECTORS);
    assertThat(read(path, parseOptions("--header --component-order file")).vectors())
        .startsWith(3, 2, 1.5f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x1,x9,x10",
        "w,x,y",
        "x,y,w",
        "r,g,b",
        "lat,lon,altitude",
        "a1,b0,a2",
        "x1,y1,x2",
        "max,energy,size"
      })
  void otherNamesKeepTheirPositions(String names) throws IOException {
    assertPoints(
        read(writeText("a.csv", "id," + names + "\n7,1.5,2,3\n8,4.5,5,6\n"), DEFAULTS),
        IDS,
        VECTORS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv   | --vector-column v | url     | id,url,v\\n7,a,"[1.5,2,3]"\\n8,,"[4.5,5,6]"
          a.csv   | --vector-column v | a,b     | id,"a,b",v\\n7,a,"[1.5,2,3]"\\n8,,"[4.5,5,6]"
          a.csv   | --id-column 1 --vector-column 2 | 3 | 7,"[1.5,2,3]",a\\n8,"[4.5,5,6]",
          a.jsonl | ``                | details | {"id":7,"vector":[1.5,2,3]}\\n{"id":8,"vector":[4.5,5,6],"details":{"a":1}}
          a.jsonl | --id-column m.id  | m.url   | {"m":{"id":7,"url":""},"vector":[1.5,2,3]}\\n{"m":{"id":8},"vector":[4.5,5,6]}
          """)
  void otherColumnsNeedAnOption(String fileName, String options, String name, String text)
      throws IOException {
    Path path = writeText(fileName, text.translateEscapes());
    assertRejected(path, parseOptions(options), "pass --ignore-columns '%s'".formatted(name));

    for (String option : List.of(" --ignore-columns " + name, " --ignore-other-columns")) {
      assertPoints(read(path, parseOptions(options + option)), IDS, VECTORS);
      assertThat(readSummary(path, options + option).ignoredColumns()).containsExactly(name);
    }
  }

  @Test
  void commentedHeaderBetweenSpacesIsCheckedForOrder() throws IOException {
    Path path = writeText("a.txt", "# z y x\n3 2 1.5\n6 5 4.5\n");
    assertRejected(path, DEFAULTS, "--component-order");
    assertThat(read(path, parseOptions("--component-order name")).vectors()).isEqualTo(VECTORS);
  }

  @Test
  void withoutIdsEachIgnoredColumnMustBeNamed() throws IOException {
    Path path = writeText("a.jsonl", "{\"tile\": 7.5, \"vector\": [1,2,3]}");
    assertRejected(path, parseOptions("--ignore-other-columns"), "'tile' could hold the ids");
    assertThat(readSummary(path, "--ignore-columns tile").overwriteOption()).isEqualTo("--row-ids");
  }

  @Test
  void ignoredColumnsMayStandAmongComponents() throws IOException {
    ReadOptions options = parseOptions("--ignore-columns note,score");
    String text = "note,x,id,y,z,score\n# a,1.5,7,2,3,\n\"b\n# c\",4.5,8,5,6,0.9\n";
    assertRejected(
        writeText("a.csv", "note,x,id,y,z\na,1,7,2,3\n"), DEFAULTS, "--ignore-columns NAME");
    assertPoints(read(writeText("a.csv", text), options), IDS, VECTORS);

    assertRejected(writeText("a.csv", text + "d,1,9,3,0.9\n"), options, "5 of 6 fields");
    assertRejected(writeText("a.csv", text + "d,1,9,2,3,0.9,4\n"), options, "7 fields");
  }

  @Test
  void rowWithoutAHeaderCannotAddAColumn() throws IOException {
    assertRejected(
        writeText("a.csv", "7,\"[1,2,3]\"\n8,\"[4,5,6]\",note\n"),
        parseOptions("--id-column 1 --vector-column 2"),
        "the row has 3 fields, but the first row has 2");
  }

  @Test
  void unnamedIndexBesideTheIdsIsOnlyReported() throws IOException {
    Path path = writeText("a.csv", ",id,x,y,z\n0,7,1.5,2,3\n5,8,4.5,5,6\n");
    assertPoints(read(path, DEFAULTS), IDS, VECTORS);
    assertThat(readSummary(path, "").ignoredColumns()).containsExactly("");

    assertRejected(
        writeText("a.csv", ",id,x,y\n0,7,1,2\n"),
        parseOptions("--id-column id"),
        "2 like components");
    assertRejected(
        writeText("a.csv", ",id,x,y,z\na,7,1,2,3\n# b,8,4,5,6\n"), DEFAULTS, "a comment or a row");
  }

  @Test
  void queriesOfABenchmarkFileAreOnlyReported() throws IOException {
    Path path = writeHdf5("train", "test", "neighbors", "distances");
    assertThat(readSummary(path, "").ignoredColumns())
        .containsExactlyInAnyOrder("test", "neighbors", "distances");

    assertRejected(writeHdf5("train", "test", "train_2"), DEFAULTS, "--ignore-columns 'train_2'");
    assertRejected(writeHdf5("train", "distances"), DEFAULTS, "--ignore-columns 'distances'");
  }

  @Test
  void otherArraysNeedAnOption() throws IOException {
    Path path = directory.resolve("a.npz");
    try (var archive = new ZipOutputStream(Files.newOutputStream(path))) {
      for (String name : List.of("train", "ids", "labels")) {
        archive.putNextEntry(new ZipEntry(name + ".npy"));
        Files.copy(name.equals("train") ? writeIntegers(1, 3) : writeIntegers(1, 1), archive);
      }
    }
    assertRejected(path, DEFAULTS, "--ignore-columns 'labels'");
    assertThat(read(path, parseOptions("--ignore-columns labels")).ids()).containsExactly(1);
  }

  @Test
  void integerThatFloat32WouldChangeNeedsAnOption() throws IOException {
    Path hdf5 = directory.resolve("a.h5");
    try (WritableHdfFile file = HdfFile.write(hdf5)) {
      file.putDataset("train", new long[][] {{16_777_217, 16_777_217, 16_777_217}});
    }
    for (Path path :
        List.of(
            hdf5,
            writeIntegers(16_777_217, 3),
            writeText("a.csv", "x,y,z\n16777217,0,0"),
            writeText("a.jsonl", "[16777217,0,0]"))) {
      assertRejected(path, DEFAULTS, "16777217 as 16777216; pass --round-integers");
      assertThat(read(path, parseOptions("--round-integers")).vectors()).startsWith(1 << 24);
    }
    assertThat(read(writeIntegers(1L << 40, 3), DEFAULTS).vectors()).containsOnly(0x1p40f);
    assertThat(read(writeText("a.jsonl", "[16777217.0,1e30,0]"), DEFAULTS).ids()).hasSize(1);
  }

  @Test
  void missingHeaderIsReportedUnlessAnOptionStatesIt() throws IOException {
    Path path = writeText("a.csv", "0.25,0.5,1.5\n" + "3.25,-4.75,1\n".repeat(16));
    assertThat(readSummary(path, "").isHeaderMissing()).isTrue();
    assertThat(readSummary(path, "--no-header").isHeaderMissing()).isFalse();
    assertThat(readSummary(path, "--header").distinctIdCount()).isEqualTo(16);
  }

  private static SourceSummary readSummary(Path path, String options) throws IOException {
    try (PointSource source = PointSource.open(path, parseOptions(options))) {
      return source.getSummary();
    }
  }

  private Path writeText(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  /** Writes one row that repeats {@code value}. */
  private Path writeIntegers(long value, int columnCount) throws IOException {
    Path path = Files.createTempFile(directory, "", ".npy");
    try (var writer = new NpyWriter(path, NpyType.INT64, 1, columnCount)) {
      writer.writeLongs(0, LongStream.generate(() -> value).limit(columnCount).toArray());
    }
    return path;
  }

  private Path writeHdf5(String... names) throws IOException {
    Path path = Files.createTempFile(directory, "", ".h5");
    try (WritableHdfFile file = HdfFile.write(path)) {
      for (String name : names) {
        file.putDataset(name, new float[][] {{1, 2, 3}, {4, 5, 6}});
      }
    }
    return path;
  }
}
