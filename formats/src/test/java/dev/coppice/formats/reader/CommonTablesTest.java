package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads tables as databases, data frames and spreadsheets write them. */
class CommonTablesTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv   | id,name,color,vector/1,Red chair,red,"[1,2,3]"  | --store-other-columns  | {"name":"Red chair","color":"red"}
          a.csv   | id,name,Embedding/1,Red chair,"[1,2,3]"            | --ignore-other-columns | {}
          a.csv   | ,id,vector,tags/0,1,[1. 2. 3.],"[a, b]"         | --store-other-columns  | {"tags":"[a, b]"}
          a.csv   | id,v,box/1,"[1,2,3]","[4,5,6]"             | --payload-columns box  | {"box":"[4,5,6]"}
          a.csv   | id,is_new,vector/1,t,"{1,2,3}"                  | --store-other-columns  | {"is_new":true}
          a.csv   | id;is_new;vector/1;0;[1, 2, 3]                  | --store-other-columns  | {"is_new":false}
          a.jsonl | {"id":1,"vector":[1,2,3],"time":"2026-03-01 08:30:01.5+00"} | --store-other-columns | {"time":"2026-03-01T08:30:01.5+00:00"}
          a.jsonl | {"id":1,"vector":[1,2,3],"time":["2026-03-01 08:30:01-0330"]} | --store-other-columns | {"time":["2026-03-01T08:30:01-03:30"]}
          a.jsonl | {"id":1,"vector":[1,2,3],"note":"2026-03-01 08:30:01+00"} | --store-other-columns | {"note":"2026-03-01 08:30:01+00"}
          """)
  void readsTheRow(String name, String text, String options, String expectedPayload)
      throws IOException {
    Path path = Files.writeString(directory.resolve(name), text.replace('/', '\n'));

    var points = read(path, parseOptions(options));

    assertPoints(points, new long[] {1}, new float[] {1, 2, 3});
    assertThat(points.getPayloadJson(0)).isEqualTo(expectedPayload);
  }

  @Test
  void refusalOfATitleNamesIt() throws IOException {
    Path path = Files.writeString(directory.resolve("a.csv"), "Chairs,\nid,v\n1,\"[1,2,3]\"\n");
    assertRejected(path, parseOptions("--store-other-columns"), "'Chairs'; remove any title");
  }

  @Test
  void emptyTablesNeedAHeaderWithIds() throws IOException {
    Path path = Files.writeString(directory.resolve("a.csv"), "id,vector,payload\n");
    assertThat(read(path, parseOptions("")).ids()).isEmpty();
    assertThat(read(path, parseOptions("--store-other-columns")).ids()).isEmpty();
    assertThat(read(directory, parseOptions("")).ids()).isEmpty();

    Files.writeString(directory.resolve("b.csv"), "");
    assertRejected(directory, parseOptions(""), "no data rows");
  }
}
