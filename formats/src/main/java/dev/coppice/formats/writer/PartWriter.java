package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.export.ExportManifest;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.reader.PartReader;
import dev.coppice.payload.Fields;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the directory of an export in parts. Threads may write different parts concurrently. A
 * part is written under its final name, since only the {@link ExportManifest} makes it count.
 */
public final class PartWriter implements Closeable {
  private static final String LOCK_FILE_NAME = ".lock";

  private final Path directory;
  private final ExportLock lockFile;
  private volatile ExportManifest manifest;

  /**
   * Starts an export in a new or empty directory, or with {@code isResumed} continues an unfinished
   * one, whose damaged parts then count as missing.
   */
  public PartWriter(
      Path directory,
      long clusterId,
      int dimension,
      int partCount,
      Fields fields,
      boolean isResumed)
      throws IOException {
    this.directory = directory;
    if (!Files.isDirectory(directory)) {
      Files.createDirectory(directory);
    }
    // Whoever created the directory may not have made it durable.
    if (Files.isReadable(directory.resolve(".."))) {
      AtomicFile.syncPath(directory.resolve(".."));
    }
    if (!hasManifest()) {
      checkEmpty();
    }
    lockFile = new ExportLock(directory.resolve(LOCK_FILE_NAME), directory);
    try {
      manifest = openManifest(Long.toHexString(clusterId), dimension, partCount, fields, isResumed);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  public long getPointCount() {
    return manifest.countPoints();
  }

  /** Returns the time before which every acknowledged write is in the export. */
  public String getStartTime() {
    return manifest.startedAt();
  }

  public List<Integer> findMissingParts() {
    Set<Integer> indexes =
        manifest.parts().stream().map(ExportManifest.Part::index).collect(Collectors.toSet());
    return IntStream.range(0, manifest.partCount())
        .filter(index -> !indexes.contains(index))
        .boxed()
        .toList();
  }

  /** Writes the batches that {@code source} passes to its argument, as the part {@code index}. */
  public void writePart(int index, Consumer<Consumer<PointBatch>> source) throws IOException {
    Path vectorPath = ExportManifest.getPartPath(directory, index);
    Path idPath = ExportTrailer.getIdPath(vectorPath);
    long pointCount;
    ExportTrailer trailer;
    try (var arrays = new NpyArrayPair(vectorPath, vectorPath, idPath, manifest.dimension())) {
      source.accept(
          batch -> {
            try {
              arrays.appendBatch(batch);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      pointCount = arrays.getRowCount();
      trailer = arrays.finishFiles(null);
    }
    for (Path path : List.of(vectorPath, idPath, directory)) {
      AtomicFile.syncPath(path);
    }
    commitPart(ExportManifest.Part.create(index, pointCount, trailer));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private synchronized void commitPart(ExportManifest.Part part) throws IOException {
    ExportManifest updated = manifest.withPart(part);
    updated.write(directory);
    manifest = updated;
  }

  private boolean hasManifest() {
    return Files.exists(directory.resolve(ExportManifest.FILE_NAME));
  }

  private void checkEmpty() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      // An export that was killed before its first manifest leaves the first two.
      if (paths
          .map(path -> String.valueOf(path.getFileName()))
          .anyMatch(
              name ->
                  !name.equals(LOCK_FILE_NAME)
                      && !name.startsWith(ExportManifest.FILE_NAME)
                      && !name.equals("lost+found"))) {
        throw new IllegalArgumentException(directory + ": the directory is not empty");
      }
    }
  }

  private ExportManifest openManifest(
      String clusterId, int dimension, int partCount, Fields fields, boolean isResumed)
      throws IOException {
    if (!hasManifest()) {
      var created =
          new ExportManifest(
              ExportManifest.VERSION,
              clusterId,
              Instant.now().toString(),
              dimension,
              partCount,
              List.of(),
              ExportManifest.formatFields(fields));
      created.write(directory);
      return created;
    }
    ExportManifest existing = ExportManifest.read(directory);
    if (existing.parts().size() == existing.partCount()) {
      // The earlier export may have been killed before it synced its last manifest.
      AtomicFile.syncPath(directory);
      throw new IllegalArgumentException(
          ("%s holds a finished export that started at %s, so nothing was exported; choose another"
                  + " directory")
              .formatted(directory, existing.startedAt()));
    }
    if (!isResumed) {
      throw new IllegalArgumentException(
          "%s has %d of %d parts of an export that started at %s; pass --resume to continue it, or choose another directory"
              .formatted(
                  directory, existing.parts().size(), existing.partCount(), existing.startedAt()));
    }
    if (!existing.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "%s is an export of cluster_id=%s, but the seeds and --collection give cluster_id=%s"
              .formatted(directory, existing.clusterId(), clusterId));
    }
    ExportManifest verified =
        existing.withParts(
            existing.parts().parallelStream().filter(part -> isIntact(part, dimension)).toList());
    verified.write(directory);
    return verified;
  }

  private boolean isIntact(ExportManifest.Part part, int dimension) {
    try (var _ = PartReader.openPart(directory, part, ReadOptions.createDefault(dimension))) {
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return false;
      }
      throw e;
    }
  }
}
