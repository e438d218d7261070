package dev.coppice.cli.format;

import static dev.coppice.cli.format.PointAssertions.assertPoints;
import static dev.coppice.cli.format.PointAssertions.assertRejected;
import static dev.coppice.cli.format.PointAssertions.parseOptions;
import static dev.coppice.cli.format.PointAssertions.read;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ambiguous or unreadable input is refused with its cause. */
class InputErrorTest {
  private static final ReadOptions DEFAULTS = parseOptions("");

  @TempDir Path directory;

  @Test
  void nestedJsonIdNeedsAnOption() throws IOException {
    Path path = directory.resolve("points.jsonl");
    Files.writeString(path, "{\"meta\": {\"id\": 7}, \"vector\": [1, 2, 3]}");
    assertRejected(path, DEFAULTS, "'meta.id' could hold the ids");
    assertThat(read(path, parseOptions("--id-column meta.id")).ids()).containsExactly(7);
    assertThat(read(path, parseOptions("--row-ids")).ids()).containsExactly(0);

    Files.writeString(path, "{\"vector\": [1, 2, 3], \"a\": {\"b\": {\"id\": \"x\"}}}");
    assertRejected(path, DEFAULTS, "'a.b.id' could hold the ids");
    Files.writeString(
        path, "{\"a\": {\"id\": 7, \"vector\": [4]}, \"id\": 8, \"vector\": [1, 2, 3]}");
    assertThat(read(path, DEFAULTS).ids()).containsExactly(8);
  }

  @Test
  void rejectsDigitGroupingInEveryValue() throws IOException {
    Path path = Files.writeString(directory.resolve("points.csv"), "1.200;3.400;2.000\n");
    assertRejected(path, DEFAULTS, "could be a fraction or an integer");

    Files.writeString(path, "1,200;3,400;2,000\n");
    assertThat(read(path, DEFAULTS).vectors()).containsExactly(1.2f, 3.4f, 2);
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
}
