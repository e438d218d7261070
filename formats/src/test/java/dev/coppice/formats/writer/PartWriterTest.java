package dev.coppice.formats.writer;

import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.read;
import static dev.coppice.formats.reader.PointAssertions.readFrom;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.Json;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.reader.ImportCheckpoint;
import dev.coppice.payload.Fields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartWriterTest {
  private static final ReadOptions OPTIONS = ReadOptions.createDefault(3);
  private static final long[] PART_BOUNDS = {0, 2500, 2500, 4000};

  @TempDir Path directory;

  @Test
  void resumedExportHasEveryPointOnce() throws IOException {
    try (PartWriter writer = openWriter(1, false)) {
      writer.writePart(2, sink -> sink.accept(createPart(2)));
      assertThatIllegalStateException()
          .isThrownBy(
              () ->
                  writer.writePart(
                      0,
                      sink -> {
                        sink.accept(createPart(2));
                        throw new IllegalStateException();
                      }));
    }
    assertRejected(directory, OPTIONS, "has 1 of 3 parts");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openWriter(1, false))
        .withMessageContaining("pass --resume");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openWriter(2, true))
        .withMessageContaining("cluster_id=1");
    completeExport();
    PointBatch points = read(directory, OPTIONS);
    assertThat(Arrays.stream(points.ids()).sorted().toArray())
        .isEqualTo(LongStream.range(0, 4000).toArray());
    for (int row = 0; row < points.ids().length; row++) {
      assertThat(points.vectors()[3 * row]).isEqualTo((float) points.ids()[row]);
    }
  }

  @Test
  void resumeRemovesTheSpoolFileOfAKilledExport() throws IOException {
    openWriter(1, false).close();
    Files.createFile(directory.resolve(".part-00001.npy.payloads.tmp"));

    completeExport();

    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void resumeRefusesAFinishedExport() throws IOException {
    completeExport();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openWriter(1, true))
        .withMessageContaining("finished export that started at");
    assertThat(read(directory, OPTIONS).ids()).hasSize(4000);
  }

  @ParameterizedTest
  @CsvSource({
    "part-00000.npy, -1",
    "part-00000.npy, 1000",
    "part-00000.ids.npy, -1",
    "part-00000.ids.npy, 0"
  })
  void resumeRewritesADamagedPart(String name, int remainingBytes) throws IOException {
    try (PartWriter writer = openWriter(1, false)) {
      writer.writePart(0, sink -> sink.accept(createPart(0)));
      writer.writePart(2, sink -> sink.accept(createPart(2)));
    }
    Path path = directory.resolve(name);
    if (remainingBytes < 0) {
      Files.delete(path);
    } else {
      Files.write(path, Arrays.copyOf(Files.readAllBytes(path), remainingBytes));
    }
    try (PartWriter writer = openWriter(1, true)) {
      assertThat(writer.findMissingParts()).containsExactly(0, 1);
    }
    completeExport();
    assertThat(read(directory, OPTIONS).ids()).hasSize(4000);
  }

  @Test
  void readingContinuesAtAnyRow() throws IOException {
    completeExport();
    long[] ids = read(directory, OPTIONS).ids();
    for (int firstRow : new int[] {1, 1024, 2047, 3500, 4000}) {
      assertThat(readFrom(directory, OPTIONS, firstRow).ids())
          .isEqualTo(Arrays.copyOfRange(ids, firstRow, ids.length));
    }
  }

  @Test
  void rejectsReplacedPartAndDamagedManifest() throws IOException {
    completeExport();
    for (String extension : new String[] {".npy", ".ids.npy"}) {
      Files.copy(
          directory.resolve("part-00000" + extension),
          directory.resolve("part-00002" + extension),
          REPLACE_EXISTING);
    }
    assertRejected(directory, OPTIONS, "part-00002.npy is corrupt or belongs to another export");
    Files.writeString(directory.resolve("manifest.json"), "{\"version\": 1}");
    assertRejected(directory, OPTIONS, "is malformed");
    Files.writeString(directory.resolve("manifest.json"), "{\"version\": 2}");
    assertRejected(directory, OPTIONS, "has version=2");
  }

  @Test
  void refusesDirectoryWithOtherFiles() throws IOException {
    Files.writeString(directory.resolve("part-00000.npy"), "");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openWriter(1, true))
        .withMessageContaining("not empty");
  }

  @Test
  void checkpointBelongsToOneClusterAndOneInput() throws IOException {
    Path path = directory.resolve("checkpoint.json");
    Json.writeFile(path, ImportCheckpoint.open(path, 1, 0, 10, 5).withStoredRowCount(4));
    assertThat(ImportCheckpoint.open(path, 1, 0, 10, 5).storedRowCount()).isEqualTo(4);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ImportCheckpoint.open(path, 2, 0, 10, 5))
        .withMessageContaining("another cluster");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ImportCheckpoint.open(path, 1, 0, 10, 6))
        .withMessageContaining("other input");
  }

  @Test
  void checkpointWithoutARecoveryIdIsValidUntilTheFirstRecovery() throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("checkpoint.json"),
            """
            {"version":1,"cluster_id":"1","row_count":10,"input_checksum":5,"stored_row_count":4}
            """);
    assertThat(ImportCheckpoint.open(path, 1, 0, 10, 5).storedRowCount()).isEqualTo(4);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ImportCheckpoint.open(path, 1, 7, 10, 5))
        .withMessageContaining("precedes a recovery");
  }

  private void completeExport() throws IOException {
    try (PartWriter writer = openWriter(1, true)) {
      for (int index : writer.findMissingParts()) {
        writer.writePart(index, sink -> sink.accept(createPart(index)));
      }
    }
  }

  private PartWriter openWriter(long clusterId, boolean isResumed) throws IOException {
    return new PartWriter(directory, clusterId, 3, PART_BOUNDS.length - 1, Fields.NONE, isResumed);
  }

  private static PointBatch createPart(int index) {
    long[] ids = LongStream.range(PART_BOUNDS[index], PART_BOUNDS[index + 1]).toArray();
    var vectors = new float[3 * ids.length];
    for (int row = 0; row < ids.length; row++) {
      vectors[3 * row] = (float) ids[row];
    }
    return new PointBatch(ids, vectors);
  }
}
