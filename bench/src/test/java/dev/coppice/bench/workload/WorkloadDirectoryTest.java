package dev.coppice.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.coppice.bench.data.Family;
import dev.coppice.formats.npy.NpyType;
import dev.coppice.formats.npy.NpyWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadDirectoryTest {
  private static final int POINT_COUNT = 1000;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void readsWrittenScenario(Scenario scenario) throws IOException {
    Workload expected = createWorkload(scenario);
    WorkloadWriter.writeWorkload(expected, directory);
    Workload actual = WorkloadReader.readWorkload(directory);

    int count = (int) expected.base().getCount();
    assertThat(actual.base().vectors().readRows(0, count))
        .isEqualTo(expected.base().vectors().readRows(0, count));
    assertThat(actual.base().readIds(0, count)).isEqualTo(expected.base().readIds(0, count));
    assertThat(actual.staleClientCount()).isEqualTo(expected.staleClientCount());
    assertThat(actual.phases())
        .isNotEmpty()
        .zipSatisfy(
            expected.phases(),
            (phase, expectedPhase) -> {
              assertThat(phase.getRunSeconds()).isEqualTo(expectedPhase.getRunSeconds());
              assertThat(phase.queries().readRows(0, 100))
                  .isEqualTo(expectedPhase.queries().readRows(0, 100));
              assertThat(phase.movesWrittenCell()).isEqualTo(expectedPhase.movesWrittenCell());
              assertThat(phase.writes().count()).isEqualTo(expectedPhase.writes().count());
              for (long row = 0; row < phase.writes().count(); row++) {
                assertThat(phase.writes().getMutation(row).id())
                    .isEqualTo(expectedPhase.writes().getMutation(row).id());
                assertThat(phase.writes().getMutation(row).readVector())
                    .isEqualTo(expectedPhase.writes().getMutation(row).readVector());
              }
            });
  }

  @Test
  void growthInsertsEveryPointAndShrinkKeepsOneTenth() throws IOException {
    Workload growth = createWorkload(Scenario.GROWTH);
    assertThat(new WrittenIds(growth).streamIds().sorted().toArray())
        .isEqualTo(LongStream.range(growth.base().getCount(), POINT_COUNT).toArray());
    assertThat(new WrittenIds(createWorkload(Scenario.SHRINK)).streamIds().sorted().toArray())
        .isEqualTo(LongStream.range(0, POINT_COUNT).filter(id -> id % 10 != 0).toArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "dimension" : 2    | "dimension" : 3      | base.vectors has 2 columns, but dimension=3
          "k" : 5            | "k" : 0              | k=0 is outside
          "k" : 5            | "k" : }              | manifest.json
          "duration_s"       | "seconds"            | phases[0].duration_s is missing
          "write_rate"       | "rate"               | phases[0].write_rate is missing
          "query_rate" : 100 | "query_rate" : -100  | phases[0].query_rate=-100
          base.npy           | absent.npy           | absent.npy: no such file
          base_ids.npy       | p0_write_ids.npy     | base.ids has 200 rows; expected 1000
          base_ids.npy       | base.npy             | base.ids has dtype=float32
          base_ids.npy       | zeros.npy            | base.ids repeats id=0
          p0_write_ops.npy   | p0_write_ids.npy     | is not 0 (upsert) or 1 (delete)
          p0_queries.npy     | nan.npy              | phases[0].queries has NaN or infinity in row=1
          """)
  void refusesInvalidDirectory(String original, String replacement, String expectedMessage)
      throws IOException {
    WorkloadWriter.writeWorkload(createWorkload(Scenario.STEADY), directory);
    try (var zeros = new NpyWriter(directory.resolve("zeros.npy"), NpyType.INT64, POINT_COUNT);
        var nan = new NpyWriter(directory.resolve("nan.npy"), NpyType.FLOAT32, 2, 2)) {
      zeros.writeLongs(0, new long[POINT_COUNT]);
      nan.writeFloats(0, new float[] {0, 0, 0, Float.NaN});
    }
    Path manifest = directory.resolve(Manifest.FILE_NAME);
    Files.writeString(manifest, Files.readString(manifest).replace(original, replacement));
    assertThatIOException()
        .isThrownBy(() -> WorkloadReader.readWorkload(directory))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void keepsArraysThatBelongToNoWorkload() throws IOException {
    Path file = Files.writeString(directory.resolve("base.npy"), "user data");
    assertThatIOException()
        .isThrownBy(() -> WorkloadWriter.writeWorkload(createWorkload(Scenario.STEADY), directory));
    assertThat(file).hasContent("user data");
  }

  @Test
  void replacesOnlyTheManifestOfAWorkload() throws IOException {
    WorkloadWriter.writeWorkload(createWorkload(Scenario.STEADY), directory);
    WorkloadWriter.writeWorkload(createWorkload(Scenario.HOTSPOT), directory);

    String exportManifest = "{\"version\": 1, \"dimension\": 2, \"parts\": []}";
    Path file = Files.writeString(directory.resolve(Manifest.FILE_NAME), exportManifest);
    assertThatIOException()
        .isThrownBy(() -> WorkloadWriter.writeWorkload(createWorkload(Scenario.STEADY), directory));
    assertThat(file).hasContent(exportManifest);
  }

  private static Workload createWorkload(Scenario scenario) throws IOException {
    return new WorkloadSpec(
            scenario, Family.BLOBS, null, POINT_COUNT, 1, 2, 100, 5, 2, 100, 100, 0.4, 50, true)
        .openWorkload();
  }
}
