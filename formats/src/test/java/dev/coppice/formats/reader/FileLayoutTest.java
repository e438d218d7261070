package dev.coppice.formats.reader;

import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The layouts that other systems write, and inputs of several files. */
final class FileLayoutTest {
  private static final ReadOptions OPTIONS = ReadOptions.createDefault(3);
  private static final float[] VECTORS = {1, 2, 3, 4, 5, 6};

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"base.u8bin, 255", "base.i8bin, -1"})
  void readsByteMatrices(String name, float expectedLast) throws IOException {
    byte[] content = {2, 0, 0, 0, 3, 0, 0, 0, 1, 2, 3, 4, 5, -1};
    Path path = Files.write(directory.resolve(name), content);
    assertPoints(read(path, OPTIONS), new long[] {0, 1}, new float[] {1, 2, 3, 4, 5, expectedLast});

    Files.write(path, Arrays.copyOf(content, content.length - 3));
    assertRejected(path, OPTIONS, "truncated");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[[1, 2, 3], [4, 5, 6]]",
        "[1, 2, 3]\n[4, 5, 6]\n",
        "[\r\n {\"id\": 0,\r\n \"vector\": [1, 2, 3]},\r\n {\"id\": 1, \"vector\": [4, 5, 6]}\r\n]",
        "{\"id\": 0, \"vector\": [1, 2, 3]}\n{\"id\": 1,\n \"vector\": [4, 5, 6]}"
      })
  void readsJsonDocuments(String content) throws IOException {
    assertPoints(read(writeFile("points.json", content), OPTIONS), new long[] {0, 1}, VECTORS);
  }

  @Test
  void jsonDocumentKeepsTheDigitsOfAPayloadAndRefusesTruncation() throws IOException {
    String payload = "{\"a\":[9007199254740993,{\"b\":\"x\"}]}";
    String row = "{\"id\": 5, \"vector\": [1, 2, 3], \"payload\":\n" + payload + "}";
    PointBatch points = read(writeFile("points.json", "[" + row + "]"), OPTIONS);
    assertThat(new String(points.getPayload(0), UTF_8)).isEqualTo(payload);

    assertRejected(writeFile("points.json", "[" + row), OPTIONS, "line 2: malformed JSON");
    assertRejected(writeFile("points.json", "[]"), OPTIONS, "no data rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,embedding\n7,\"{1,2,3}\"\n8,\"{4,5,6}\"\n",
        "7,\"{1,2,3}\"\n8,\"{4,5,6}\"\n",
        "7\t{1,2,3}\n8\t{4,5,6}\n"
      })
  void readsPostgresArrays(String content) throws IOException {
    assertPoints(read(writeFile("points.csv", content), OPTIONS), new long[] {7, 8}, VECTORS);
  }

  @Test
  void globReadsItsMatchesAndTheirPartitionColumns() throws IOException {
    writeFile("city=a/0.csv", "id,x,y,z\n7,1,2,3\n");
    writeFile("city=a/1.csv", "id,x,y,z\n");
    writeFile("city=b/0.csv", "id,x,y,z\n8,4,5,6\n");
    writeFile("city=b/notes.md", "not a table");

    PointBatch points = read(directory.resolve("*/*.csv"), parseOptions("--payload-columns city"));

    assertPoints(points, new long[] {7, 8}, VECTORS);
    assertThat(new String(points.getPayload(1), UTF_8)).isEqualTo("{\"city\":\"b\"}");
    assertThatThrownBy(() -> read(directory.resolve("*.csv"), OPTIONS))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listedFilesWithoutIdsAreNumberedOnlyOnRequest() throws IOException {
    List<Path> paths =
        List.of(writeFile("b.jsonl", "[1,2,3]\n[4,5,6]\n"), writeFile("a.jsonl", "[7,8,9]\n"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PointSource.open(paths, OPTIONS))
        .withMessageContaining("--row-ids");

    var batches = new ArrayList<PointBatch>();
    try (PointSource source = PointSource.open(paths, parseOptions("--row-ids"))) {
      source.forEachBatch(1, batches::add);
      assertThat(source.getSummary().distinctIdCount()).isEqualTo(3);
    }

    assertPoints(batches.getFirst(), new long[] {1}, new float[] {4, 5, 6});
    assertPoints(batches.getLast(), new long[] {2}, new float[] {7, 8, 9});
  }

  private Path writeFile(String name, String content) throws IOException {
    Path path = directory.resolve(name);
    Files.createDirectories(path.getParent());
    return Files.writeString(path, content);
  }
}
