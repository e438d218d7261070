package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text and numbers reach the payloads unchanged, or the input is refused. */
class UnchangedValuesTest {
  private static final String POINT_TABLE = "id,x,y,z\n1,1,2,3\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.jsonl", "a.json"})
  void textThatIsNotUtf8IsRefusedWithItsLine(String name) throws IOException {
    boolean isCsv = name.endsWith(".csv");
    String row = isCsv ? "1,1,2,3,%s\r\n" : "{\"id\":1,\"vector\":[1,2,3],\"street\":\"%s\"}\n";
    String text =
        (isCsv ? "id,x,y,z,street\r\n" : "\n")
            + row.formatted("a").repeat(3000)
            + row.formatted("M\u00fcller");
    Path path = Files.writeString(directory.resolve(name), text, ISO_8859_1);
    assertRejected(
        path,
        parseOptions("--payload-columns street"),
        "line 3002: the byte 0xFC is not valid UTF-8");

    String street = "\u00fc\u4e2d\ud83d\ude00\ufffd".repeat(3000);
    Files.writeString(path, text.replace("\u00fc", street));
    assertThat(readPayloads(List.of(path), "--payload-columns street").getLast()).contains(street);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv   | id;x;y;z;count/1;0,5;1;2;7.000              | --payload-columns count | numbers contain both
          a.csv   | id;x;y;z;count/1;0;1;2;7.000                | --payload-columns count | digit grouping
          a.csv   | id;v;count/1;[0.5,1.25,2];7.000             | --vector-column v --store-other-columns | digit grouping
          a.csv   | id,v,count,url/1,"[1,2,3]",12               | --vector-column v --store-other-columns | 3 of 4 fields
          a.csv   | v,count,id,size/"[1,2,3]",12,5              | --vector-column v --ignore-other-columns | 3 of 4 fields
          a.jsonl | {"id":1,"vector":[1,2,3],"a":1}             | --store-other-columns --geo-column at=lat,lon | no row has the top-level key 'lat,lon'
          a.jsonl | {"id":1,"vector":[1,2,3]}                   | --payload-columns url | no row has the top-level key 'url'
          a.jsonl | {"meta":{"id":1,"d":2},"vector":[1,2,3]}    | --id-column meta.id | pass --payload-columns 'meta'
          a.csv   | id,name,color,vector/1,Red chair,red,"[1,2,3]" | --header | pass --payload-columns 'name,color'
          a.csv   | id,name,color,v/1,Red chair,red,"[1,2,3]"   | --header | pass --vector-column NAME
          a.csv   | id,embedding,old/1,,"[1,2,3]"               | --store-other-columns | line 2
          a.csv   | id,old,embedding/1,"[1,2,3]",               | --ignore-other-columns | line 2
          a.csv   | id,text,image/1,NA,"[1,2,3]"                | --store-other-columns | --vector-column
          a.csv   | id,name,u,v/1,Red chair,"[1,2,3]","[1,2,3]" | --header | pass --vector-column NAME
          a.csv   | id,v,Count/1,"[1,2,3]",7                    | --vector-column v --store-other-columns | differs from a declared field only in case
          k=%FC/a.csv | id,x,y,z/1,1,2,3                        | --payload-columns k | is not valid UTF-8
          """)
  void refusesWhatItWouldChange(String name, String lines, String options, String expectedMessage)
      throws IOException {
    assertRejected(
        writeFile(name, lines.replace('/', '\n')), parseOptions(options), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv | id;v;lat;lon/1;[0.5,1,2];48,14;11,580        | --vector-column v --geo-column at=lat,lon | {"at":{"lat":48.14,"lon":11.580}}
          a.csv | id,x,y,z,time/1,1,2,3,2026-03-01 09:30:00+00 | --payload-columns time | {"time":"2026-03-01T09:30:00+00:00"}
          a.csv | id,x,y,z,time/1,1,2,3,2026-03-01T09:30:00.5-0130 | --payload-columns time | {"time":"2026-03-01T09:30:00.5-01:30"}
          k=7/a.jsonl  | {"id":1,"vector":[1,2,3],"k":7}       | --payload-columns k | {"k":7}
          a.csv | id, x, y, z, a, b/1, 1, 2, 3, c, " d, e"       | --payload-columns a,b | {"a":"c","b":" d, e"}
          k=5%/a.jsonl | {"id":1,"vector":[1,2,3]}             | --store-other-columns | {"k":"5%"}
          """)
  void readsValuesAsCommonToolsWriteThem(String name, String lines, String options, String expected)
      throws IOException {
    assertThat(readPayloads(List.of(writeFile(name, lines.replace('/', '\n'))), options))
        .containsExactly(expected);
  }

  @Test
  void aPayloadKeyMustOccurInSomeFile() throws IOException {
    Path first = writeFile("a.jsonl", "{\"id\":1,\"vector\":[1,2,3]}");
    Path second = writeFile("b.jsonl", "{\"id\":2,\"vector\":[1,2,3],\"url\":\"a\"}");
    assertThat(readPayloads(List.of(first, second), "--payload-columns url")).hasSize(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readPayloads(List.of(first, second), "--payload-columns url,uri"))
        .withMessageContaining("'uri'");
  }

  @Test
  void aDirectoryThatAllFilesShareIsAColumn() throws IOException {
    String row = "{\"id\":1,\"vector\":[1,2,3]}";
    Path first = writeFile("count=7/a.jsonl", row);
    Path second = writeFile("count=7/b.jsonl", row);
    Path parent = directory.resolve("count=7");
    for (List<Path> paths :
        List.of(
            List.of(first),
            List.of(first, second),
            List.of(parent),
            List.of(parent.resolve("*.jsonl")))) {
      assertThat(readPayloads(paths, "--store-other-columns")).containsOnly("{\"count\":7}");
      try (PointSource source = PointSource.open(paths, parseOptions(""))) {
        assertThat(source.getSummary().ignoredColumns()).containsExactly("count");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          month=01      | "month":1              | --store-other-columns   | {"month":1}   | month=01
          k=7           | "k":null               | --payload-columns k     | {"k":null}    | k=7
          count=all     | "count":8              | --payload-columns count | {"count":8}   | count=all
          lat=52        | "lat":52.5,"lon":13.25 | --geo-column at=lat,lon | {"at":{"lat":52.5,"lon":13.25}} | lat=52
          payload=full  | "k":1                  | --store-other-columns   | {"k":1}       | payload
          k=1/k=2       | "a":1                  | --store-other-columns   | {"k":"2","a":1} | k=1
          """)
  void sharedDirectoryYieldsToTheColumnsOfTheFile(
      String parent, String members, String options, String expected, String ignoredName)
      throws IOException {
    Path path =
        writeFile(parent + "/a.jsonl", "{\"id\":1,\"vector\":[1,2,3],%s}".formatted(members));
    assertThat(readPayloads(List.of(path), options)).containsExactly(expected);
    try (PointSource source = PointSource.open(path, parseOptions(options))) {
      assertThat(source.getSummary().ignoredColumns()).containsExactly(ignoredName);
    }
  }

  @ParameterizedTest
  @CsvSource({"01, 1", "1, 1.5e0", "1, 1.0", "True, true", "7, 8", "7, null", "7, \"07\""})
  void partitionMustAgreeWithItsColumnByValue(String name, String json) throws IOException {
    writeFile(
        "k=%s/a.jsonl".formatted(name), "{\"id\":1,\"vector\":[1,2,3],\"k\":%s}".formatted(json));
    if (List.of("1", "1.0", "true").contains(json)) {
      assertThat(readPayloads(List.of(directory), "--payload-columns k"))
          .containsExactly("{\"k\":%s}".formatted(json));
    } else {
      assertRefusedPartition();
    }
  }

  @Test
  void partitionThatDiffersFromACsvColumnIsRefused() throws IOException {
    writeFile("k=7/a.csv", "id,x,y,z,k\n1,1,2,3,8");
    assertRefusedPartition();
  }

  private void assertRefusedPartition() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readPayloads(List.of(directory), "--payload-columns k"))
        .withMessageContaining("different values");
  }

  @Test
  void resumedImportReadsSharedDirectoriesAsItsFirstRunDid() throws IOException {
    List<Path> files = List.of(writeFile("run=3/a.jsonl", "{\"id\":1,\"vector\":[1,2,3]}"));
    Path oldPath =
        writeFile(
            "old.json",
            """
            {"version":1,"cluster_id":"1","row_count":1,"input_checksum":5,"stored_row_count":0}
            """);
    Path newPath = directory.resolve("new.json");
    for (Path path : List.of(oldPath, newPath)) {
      Json.writeFile(path, ImportCheckpoint.open(path, 1, 0, 1, 5).withStoredRowCount(1));
      try (PointSource source =
          ImportCheckpoint.openInput(path, files, parseOptions("--store-other-columns"))) {
        var payloads = new ArrayList<String>();
        source.forEachBatch(0, batch -> payloads.add(batch.getPayloadJson(0)));
        assertThat(payloads).containsExactly(path.equals(oldPath) ? "{}" : "{\"run\":\"3\"}");
      }
    }
  }

  @Test
  void exportSourceIsReservedOnlyBesideExportVersion() throws IOException {
    String row = "{\"id\":1,\"vector\":[1,2,3],\"export_source\":\"crm\"}\n";
    String emptyExport = "{\"export_source\":\"0\",\"export_version\":1,\"export_checksum\":0}\n";
    Path path = writeFile("a.jsonl", emptyExport + row);
    for (String options : List.of("--store-other-columns", "--payload-columns export_source")) {
      assertThat(readPayloads(List.of(path), options))
          .containsExactly("{\"export_source\":\"crm\"}");
    }
    assertRejected(path, parseOptions(""), "'export_source' would not be stored");

    writeFile("a.jsonl", row.replace("}", ",\"export_version\":1}"));
    assertThat(readPayloads(List.of(path), "--row-ids --store-other-columns"))
        .containsExactly("{}");
  }

  @Test
  void allFilesNeedTheSameComponents() throws IOException {
    List<Path> paths =
        List.of(
            writeFile("a.csv", "id,lat,lon,alt\n1,1,2,3\n"),
            writeFile("b.csv", "id,lon,lat,alt\n2,2,1,3\n"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readPayloads(paths, ""))
        .withMessageContaining("b.csv has the components 'lon,lat,alt'");
    assertThat(readPayloads(paths, "--component-order file")).hasSize(2);
    writeFile("b.csv", "LAT,Lon,alt,id\n1,2,3,2\n");
    assertThat(readPayloads(paths, "")).hasSize(2);
  }

  @Test
  void noDataFileIsSkippedSilently() throws IOException {
    for (String name : List.of("a/0.csv", "a/_1.csv", "_b/2.csv", "_temporary/3.csv")) {
      writeFile(name, POINT_TABLE);
    }
    writeFile("a/_SUCCESS", "");
    try (PointSource source = PointSource.open(directory.resolve("*/*"), parseOptions(""))) {
      assertThat(source.getRowCount()).isEqualTo(3);
      assertThat(source.getSummary().skippedFiles())
          .containsExactly(directory + "/_temporary/3.csv");
    }
    try (PointSource source = PointSource.open(directory, parseOptions(""))) {
      assertThat(source.getRowCount()).isEqualTo(1);
      assertThat(source.getSummary().skippedFiles()).hasSize(3);
    }
    Files.createSymbolicLink(directory.resolve("a/4.csv"), Path.of("absent.csv"));
    assertThatThrownBy(() -> read(directory, parseOptions(""))).hasMessageContaining("4.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_delta_log/0.json", ".hoodie/0.commit", "metadata/v1.metadata.json"})
  void aTableWithALogIsRefused(String logFile) throws IOException {
    Path file = writeFile("data/0.csv", POINT_TABLE);
    writeFile(logFile, "{}");
    for (String name : List.of("", "data", "*/*.csv")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> read(directory.resolve(name), parseOptions("")))
          .withMessageContaining("is the log of a table");
    }
    assertThat(read(file, parseOptions("")).ids()).containsExactly(1);
  }

  @Test
  void theLongestPayloadKeyIsRead() throws IOException {
    String payload = "{\"%s\":1}".formatted("k".repeat(65_530));
    Path path =
        writeFile("a.jsonl", "{\"id\":1,\"vector\":[1,2,3],\"payload\":%s}".formatted(payload));
    assertThat(readPayloads(List.of(path), "")).containsExactly(payload);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void smallFilesShareTheirMemoryMappings() throws IOException {
    var paths = new ArrayList<Path>();
    var expected = new ArrayList<String>();
    for (int id = 0; id < 1000; id++) {
      paths.add(writeFile(id + ".csv", "id,x,y,z,count\n%1$d,1,2,3,%1$d\n".formatted(id)));
      expected.add("{\"count\":%d}".formatted(id));
    }
    long initialCount = countTemporaryMappings();
    try (var _ = PointSource.open(paths, parseOptions("--payload-columns count"))) {
      assertThat(countTemporaryMappings()).isLessThan(initialCount + 100);
    }
    assertThat(readPayloads(paths, "--payload-columns count")).isEqualTo(expected);
  }

  private static long countTemporaryMappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1).stream()
        .filter(line -> line.matches(".*/coppice-\\d+\\.tmp.*"))
        .count();
  }

  private static List<String> readPayloads(List<Path> paths, String options) throws IOException {
    var payloads = new ArrayList<String>();
    try (PointSource source = PointSource.open(paths, parseOptions(options))) {
      source.forEachBatch(
          0,
          (PointBatch batch) ->
              IntStream.range(0, batch.ids().length)
                  .mapToObj(batch::getPayloadJson)
                  .forEach(payloads::add));
    }
    return payloads;
  }

  private Path writeFile(String name, String text) throws IOException {
    Path path = directory.resolve(name);
    Files.createDirectories(path.getParent());
    return Files.writeString(path, text);
  }
}
