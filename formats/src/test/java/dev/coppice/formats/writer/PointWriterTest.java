package dev.coppice.formats.writer;

import static dev.coppice.formats.reader.PointAssertions.SOURCE;
import static dev.coppice.formats.reader.PointAssertions.assertPoints;
import static dev.coppice.formats.reader.PointAssertions.assertRejected;
import static dev.coppice.formats.reader.PointAssertions.parseOptions;
import static dev.coppice.formats.reader.PointAssertions.read;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.payload.Filter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a file export is never destroyed, and that damage to it is detected. */
class PointWriterTest {
  private static final ReadOptions OPTIONS = ReadOptions.createDefault(3);

  @TempDir Path directory;

  @Test
  void exportSurvivesTwoCrashesAtAnyRename() throws IOException {
    Path path = directory.resolve("backup.npy");
    for (int firstCount = 1; firstCount <= 3; firstCount++) {
      for (int secondCount = 1; secondCount <= 3; secondCount++) {
        exportPoints(path, 1);
        assertThat(directory).isDirectoryNotContaining("glob:**.pending");
        exportAndCrash(path, 2, firstCount);
        int generation = firstCount == 1 ? 1 : 2;
        assertRestores(path, generation);
        exportAndCrash(path, 3, secondCount);
        assertRestores(path, secondCount == 1 ? generation : 3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void overlappingExportIsRefused(String name) throws IOException {
    Path path = directory.resolve(name);
    try (PointWriter writer = PointWriter.create(path, 3, SOURCE, false)) {
      writer.writeBatch(createPoints(1));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> exportPoints(path, 2))
          .withMessageContaining("another export is writing");
      writer.commit();
    }
    assertRestores(path, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void exportReplacesOnlyOneOfTheSameSource(String name) throws IOException {
    Path path = exportPoints(directory.resolve(name), 1);
    for (ExportSource other :
        List.of(ExportSource.create(2, null), ExportSource.create(1, Filter.hasId(1)))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> PointWriter.create(path, 3, other, false))
          .withMessageContaining("--overwrite");
      assertRestores(path, 1);
      try (PointWriter writer = PointWriter.create(path, 3, other, true)) {
        writer.commit();
      }
      PointWriter.create(path, 3, other, false).close();
      assertThatIllegalArgumentException().isThrownBy(() -> exportPoints(path, 1));
      Files.write(path, new byte[0]);
      Files.deleteIfExists(directory.resolve("backup.ids.npy"));
      exportPoints(path, 1);
    }
  }

  @Test
  void exportThatNamesNoSourceIsKept() throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("old.jsonl"), "{\"export_version\":1,\"export_checksum\":0}\n");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> exportPoints(path, 1))
        .withMessageContaining("does not name its collection");
    assertRestores(path, 0);
  }

  @Test
  void lockFileIsWritableForThoseWhoMayWriteTheDirectory() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwx---"));
    exportPoints(directory.resolve("backup.npy"), 1);

    assertThat(Files.getPosixFilePermissions(directory.resolve(".backup.npy.lock")))
        .isEqualTo(PosixFilePermissions.fromString("rw-rw-rw-"));
  }

  /** The group's bits are also the mask of an ACL that the lock file has inherited. */
  @Test
  void lockFileKeepsThePermissionsOfANewFile() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    exportPoints(directory.resolve("backup.npy"), 1);

    assertThat(Files.getPosixFilePermissions(directory.resolve(".backup.npy.lock")))
        .isEqualTo(Files.getPosixFilePermissions(Files.createFile(directory.resolve("new"))));
  }

  @Test
  void changedTemporaryFileIsNotCommitted() throws IOException {
    Path path = exportPoints(directory.resolve("backup.npy"), 1);
    try (PointWriter writer = PointWriter.create(path, 3, SOURCE, false)) {
      writer.writeBatch(createPoints(2));
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "backup.npy.*.tmp")) {
        Files.write(files.iterator().next(), new byte[150], WRITE);
      }
      assertThatIOException().isThrownBy(writer::commit);
    }
    assertRestores(path, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void exportReplacesTheTargetOfALinkAndKeepsItsMode(String name) throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Path target = archive.resolve("nightly-" + name);
    Path link = Files.createSymbolicLink(directory.resolve(name), directory.relativize(target));
    exportPoints(link, 1);
    var permissions = PosixFilePermissions.fromString("r--r-----");
    Files.setPosixFilePermissions(target, permissions);
    exportPoints(link, 2);
    assertThat(link).isSymbolicLink();
    assertRestores(link, 2);
    assertRestores(target, 2);
    assertThat(Files.getPosixFilePermissions(target)).isEqualTo(permissions);
  }

  @Test
  void exportRefusesALinkWithTwoIdFiles() throws IOException {
    Path target = exportPoints(directory.resolve("target.npy"), 1);
    Path link = Files.createSymbolicLink(directory.resolve("link.npy"), target);
    Files.copy(directory.resolve("target.ids.npy"), directory.resolve("link.ids.npy"));
    assertThatIllegalArgumentException().isThrownBy(() -> exportPoints(link, 2));
    assertRestores(target, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.npy", "backup.jsonl"})
  void truncationsAndFlippedBitsAreDetectedOrHarmless(String name) throws IOException {
    Path path = exportPoints(directory.resolve(name), 1);
    byte[] bytes = Files.readAllBytes(path);
    for (int index = 0; index < bytes.length; index++) {
      assertRestoresOrFails(Files.write(path, Arrays.copyOf(bytes, index)));
      assertRestoresOrFails(
          Files.write(path, Arrays.copyOf(Arrays.copyOf(bytes, index), bytes.length)));
      byte[] flipped = bytes.clone();
      flipped[index] ^= 1;
      assertRestoresOrFails(Files.write(path, flipped));
    }
  }

  @Test
  void bytesAfterANpyArrayAreRefused() throws IOException {
    exportPoints(directory.resolve("backup.npy"), 1);
    Path path = Files.copy(directory.resolve("backup.ids.npy"), directory.resolve("arrays.npy"));
    Files.write(path, Files.readAllBytes(path), APPEND);
    assertRejected(path, parseOptions("--row-ids"), "bytes follow the array");
  }

  @Test
  void emptyAndConcatenatedJsonLinesExportsAreValid() throws IOException {
    Path path = exportPoints(directory.resolve("all.jsonl"), 0);
    assertRestores(path, 0);
    for (int generation = 1; generation <= 2; generation++) {
      Path part = exportPoints(directory.resolve("part.jsonl"), generation);
      assertThat(Files.readAllLines(part)).hasSize(3 * generation);
      Files.write(path, Files.readAllBytes(part), APPEND);
    }
    assertThat(read(path, OPTIONS).ids()).hasSize(9);
  }

  private static void exportAndCrash(Path path, int generation, int renameCount)
      throws IOException {
    var remainingCount = new AtomicInteger(renameCount);
    try (var writer = new NpyPointWriter(path, 3, SOURCE)) {
      writer.writeBatch(createPoints(generation));
      assertThatIllegalStateException()
          .isThrownBy(
              () ->
                  writer.commit(
                      () -> {
                        if (remainingCount.decrementAndGet() == 0) {
                          throw new IllegalStateException();
                        }
                      }));
    }
  }

  private static Path exportPoints(Path path, int generation) throws IOException {
    try (PointWriter writer = PointWriter.create(path, 3, SOURCE, false)) {
      writer.writeBatch(createPoints(generation));
      writer.commit();
    }
    return path;
  }

  private static void assertRestores(Path path, int generation) throws IOException {
    PointBatch expected = createPoints(generation);
    assertPoints(read(path, OPTIONS), expected.ids(), expected.vectors());
  }

  private static void assertRestoresOrFails(Path path) throws IOException {
    try {
      assertRestores(path, 1);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith(path.toString());
    }
  }

  private static PointBatch createPoints(int generation) {
    long[] ids = LongStream.range(100L * generation, 103L * generation).toArray();
    var vectors = new float[3 * ids.length];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = generation + index;
    }
    return new PointBatch(ids, vectors);
  }
}
