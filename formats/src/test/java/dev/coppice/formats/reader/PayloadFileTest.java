package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.SOURCE;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.writer.PartWriter;
import dev.coppice.formats.writer.PointWriter;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadFileTest {
  private static final List<String> PAYLOADS =
      List.of(
          "{}",
          "{\"t\":1800000000000000001,\"min\":-9223372036854775808,\"f\":1.10}",
          "{\"text\":\"=1+1,\\\"a\\\";\\t|\\r"
              + "\\n"
              + "# \u00e9\u4e2d\",\"none\":null,\"id\":[{\"vector\":true}]}",
          "{\"long\":\"" + "x".repeat(65_525) + "\"}",
          "{}");
  private static final PointBatch POINTS =
      PointBatch.create(
          new long[] {1, 2, -1, Long.MIN_VALUE, 5},
          createVectors(5),
          PAYLOADS.stream().map(json -> json.equals("{}") ? "" : json).toList());

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a.npy", "a.jsonl", "a.parquet", "a.csv", "a.tsv"})
  void anExportImportsWithEqualPayloads(String name) throws IOException {
    PointBatch actual = read(exportPoints(name, POINTS), parseOptions(""));
    PointAssertions.assertPoints(actual, POINTS.ids(), POINTS.vectors());
    assertThat(listPayloads(actual)).isEqualTo(PAYLOADS);
  }

  @Test
  void anExportInPartsImportsWithEqualPayloads() throws IOException {
    Path path = directory.resolve("parts");
    Fields fields = Fields.of(new Field("t", FieldType.INTEGER));
    try (var writer = new PartWriter(path, 1, 3, 2, fields, false)) {
      writer.writePart(0, sink -> sink.accept(new PointBatch(new long[] {9}, new float[3])));
      writer.writePart(1, sink -> sink.accept(POINTS));
    }
    assertThat(listPayloads(read(path, parseOptions(""))))
        .startsWith("{}")
        .endsWith(PAYLOADS.toArray(String[]::new));
    try (PointSource source = PointSource.open(path, parseOptions(""))) {
      assertThat(source.getFields()).isEqualTo(fields);
    }
  }

  @Test
  void theNamesOfADirectoryOfTablesAreColumns() throws IOException {
    Files.createDirectories(directory.resolve("count=7/tag=a%2Fb+c"));
    Files.createDirectories(directory.resolve("count=__HIVE_DEFAULT_PARTITION__/tag=007"));
    writeFile("count=7/tag=a%2Fb+c/0.csv", "id,x,y,z,url\n1,1,2,3,a\n2,1,2,3,b\n");
    writeFile("count=7/tag=a%2Fb+c/1.csv", "id,x,y,z,url\n");
    writeFile(
        "count=__HIVE_DEFAULT_PARTITION__/tag=007/0.jsonl", "{\"id\": 2, \"vector\": [1, 2, 3]}");
    writeFile("_SUCCESS", "");
    assertRejected(
        directory, parseOptions("--payload-columns url,tag"), "'count' would not be stored");

    var options = parseOptions("--payload-columns url,tag,count");
    PointBatch points = PointAssertions.readFrom(directory, options, 1);
    assertThat(points.ids()).containsExactly(2, 2);
    assertThat(listPayloads(points))
        .containsExactly(
            "{\"tag\":\"a/b+c\",\"count\":7,\"url\":\"b\"}", "{\"tag\":\"007\",\"count\":null}");
    try (PointSource source = PointSource.open(directory, options)) {
      assertThat(source.getSummary().distinctIdCount()).isEqualTo(2);
    }

    writeFile("rows.jsonl", "{\"vector\": [1, 2, 3]}");
    assertRejected(directory, options, "need ids");
    Files.move(directory.resolve("rows.jsonl"), directory.resolve("rows.npy"));
    assertRejected(directory, options, "is not a CSV, JSON Lines or Parquet file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.npy", "a.jsonl"})
  void aChangedPayloadFailsTheChecksumOfAnExport(String name) throws IOException {
    Path path = exportPoints(name, POINTS);
    String bytes = Files.readString(path, StandardCharsets.ISO_8859_1);
    Files.writeString(path, bytes.replace("0001,", "0002,"), StandardCharsets.ISO_8859_1);
    assertRejected(path, parseOptions(""), "its checksum does not match");
  }

  @Test
  void onlyAnExportWithPayloadsHasTheVersionThatEarlierReleasesRefuse() throws IOException {
    Path plainPath = exportPoints("a.jsonl", new PointBatch(POINTS.ids(), POINTS.vectors()));
    assertThat(Files.readString(plainPath)).startsWith("{\"export_version\":1,");
    Path path = exportPoints("b.jsonl", POINTS);
    assertThat(Files.readString(path)).startsWith("{\"export_version\":2,");
    assertThat(listPayloads(read(path, parseOptions("--ignore-columns payload"))))
        .containsOnly("{}");
  }

  @Test
  void aColumnThatContradictsTheWholePayloadIsRefused() throws IOException {
    String row = "{\"id\": 1, \"vector\": [1, 2, 3], \"payload\": {\"a\": 1}, \"a\": %d}";
    var options = parseOptions("--store-other-columns");
    assertThat(listPayloads(read(writeFile("same.jsonl", row.formatted(1)), options)))
        .containsExactly("{\"a\":1}");
    assertRejected(writeFile("other.jsonl", row.formatted(2)), options, "different values");
  }

  @Test
  void aTableReplacesAFileOnlyOnRequest() throws IOException {
    Path path = writeFile("a.csv", "mine");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PointWriter.create(path, 3, SOURCE, false))
        .withMessageContaining("--overwrite");
    assertThat(path).hasContent("mine");
  }

  @Test
  void largePayloadsMakeSmallerBatches() throws IOException {
    PointBatch points =
        PointBatch.create(
            LongStream.range(0, 400).toArray(),
            createVectors(400),
            Collections.nCopies(400, PAYLOADS.get(3)));
    try (PointSource source = PointSource.open(exportPoints("a.npy", points), parseOptions(""))) {
      source.forEachBatch(0, batch -> assertThat(batch.ids()).hasSize(200));
    }
  }

  @Test
  void csvFieldsStayTextUnlessTheirKeyIsDeclared() throws IOException {
    Path path =
        writeFile(
            "a.csv",
            "id,zip,x,y,z,count,is_new,time,lat,lon,note\r\n"
                + "1,00123,1,2,3,1800000000000000001,True,2026-03-01 09:30:00+02:00,48.5,-11,\""
                + " a,\r\n"
                + "# b \"\r\n"
                + "2,NA,1,2,3,\"[1,2]\",,,,, \r\n");
    String options = "--payload-columns zip,count,is_new,time,note --geo-column location=lat,lon";
    assertThat(listPayloads(read(path, parseOptions(options))))
        .containsExactly(
            "{\"zip\":\"00123\",\"count\":1800000000000000001,\"is_new\":true,\"time\":\"2026-03-01T09:30:00+02:00\",\"note\":\""
                + " a,\\r"
                + "\\n"
                + "# b \",\"location\":{\"lat\":48.5,\"lon\":-11}}",
            "{\"zip\":\"NA\",\"count\":[1,2],\"note\":\" \"}");
  }

  @Test
  void jsonLinesKeysJoinTheWholePayload() throws IOException {
    Path path =
        writeFile(
            "a.jsonl",
            """
            {"payload": {"a": 1}, "b": [1e400, {"c": "}"}], "id": 1, "vector": [1, 2, 3], "lat": 1, "lon": 2}
            {"id": 2, "vector": [1, 2, 3], "count": 1800000000000000001, "score": NaN, "payload": null}
            {"id": 3, "vector": [1, 2, 3]}
            """);
    assertThat(
            listPayloads(read(path, parseOptions("--store-other-columns --geo-column at=lat,lon"))))
        .containsExactly(
            "{\"a\":1,\"at\":{\"lat\":1,\"lon\":2},\"b\":[1e400,{\"c\":\"}\"}]}",
            "{\"count\":1800000000000000001,\"score\":null}",
            "{}");
  }

  @Test
  void theIdMayLieInThePayload() throws IOException {
    Path path = writeFile("a.jsonl", "{\"payload\": {\"id\": 7, \"a\": 1}, \"vector\": [1, 2, 3]}");
    PointBatch points = read(path, parseOptions("--id-column payload.id"));
    assertThat(points.ids()).containsExactly(7);
    assertThat(listPayloads(points)).containsExactly("{\"id\":7,\"a\":1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv   | id,x,y,z,url/1,1,2,3,a                    | --payload-columns uri,url  | --payload-columns=uri matches 0
          a.csv   | id,x,y,z,count/1,1,2,3,many               | --payload-columns count    | line 2: column 'count': 'many' is not a number
          a.csv   | id,x,y,z,count/1,1,2,3,"[1],""b"":[2]"    | --payload-columns count    | is not valid JSON
          a.csv   | id,x,y,z,lat,lon/1,1,2,3,91,0             | --geo-column at=lat,lon    | are not a latitude
          a.csv   | id,x,y,z,lat,lon/1,1,2,3,1,               | --geo-column at=lat,lon    | are not a latitude
          a.csv   | id,x,y,z,url/1,1,2,3,a                    | --store-other-columns      | needs the vectors in one column
          a.csv   | id,x,y,z,payload/1,1,2,3,text             | --header                   | pass --payload-columns payload
          a.jsonl | {"id":1,"vector":[1,2,3],"payload":[1]}   | --header                   | pass --payload-columns payload
          a.jsonl | {"id":1,"vector":[1,2,3],"url":"a"}       | --header                   | pass --payload-columns 'url'
          a.jsonl | {"id":1,"vector":[1,2,3],"lat":1}         | --geo-column at=lat,lon    | --geo-column=lon matches 0
          a.fvecs | x                                         | --payload-columns url      | have columns for payloads
          """)
  void refusesWhatItCannotStore(String name, String lines, String options, String expectedMessage)
      throws IOException {
    assertRejected(
        writeFile(name, lines.replace('/', '\n')), parseOptions(options), expectedMessage);
  }

  private Path exportPoints(String name, PointBatch points) throws IOException {
    try (PointWriter writer = PointWriter.create(directory.resolve(name), 3, SOURCE, false)) {
      writer.writeBatch(points);
      return writer.commit().getFirst();
    }
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static float[] createVectors(int rowCount) {
    float[] vectors = new float[3 * rowCount];
    IntStream.range(0, vectors.length).forEach(index -> vectors[index] = index / 7f);
    return vectors;
  }

  private static List<String> listPayloads(PointBatch points) {
    return IntStream.range(0, points.ids().length).mapToObj(points::getPayloadJson).toList();
  }
}
