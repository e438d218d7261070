package dev.coppice.formats.reader;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportManifest;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.payload.Fields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The points of an export in parts. The parts are interleaved, because each goes to one ID shard,
 * which takes one batch at a time. Import checkpoints count rows in this order.
 */
public final class PartReader implements PointSource {
  private static final int ROWS_PER_BATCH = 1024;

  private final ExportManifest manifest;
  private final List<PointReader> parts;

  /** Verifies the checksums of all parts, in parallel. */
  PartReader(Path directory, ReadOptions options) throws IOException {
    manifest = ExportManifest.read(directory);
    if (!options.isDefault()) {
      throw new IllegalArgumentException(
          directory + ": an export takes no options for ids, payloads or formats");
    }
    if (manifest.parts().size() != manifest.partCount()) {
      throw new IllegalArgumentException(
          "%s: the export has %d of %d parts; complete it with 'coppice export --resume'"
              .formatted(directory, manifest.parts().size(), manifest.partCount()));
    }
    parts =
        manifest.parts().parallelStream().map(part -> openPart(directory, part, options)).toList();
  }

  @Override
  public long getRowCount() {
    return manifest.countPoints();
  }

  @Override
  public SourceSummary getSummary() {
    return new SourceSummary(getRowCount(), "the export", List.of(), List.of(), false, null);
  }

  @Override
  public Fields getFields() {
    return manifest.parseFields();
  }

  @Override
  public void forEachBatch(long firstRow, Consumer<PointBatch> consumer) {
    long rowCount = getRowCount();
    long position = 0;
    for (long rowInPart = 0; position < rowCount; rowInPart += ROWS_PER_BATCH) {
      for (PointReader part : parts) {
        int count = Math.clamp(part.getRowCount() - rowInPart, 0, ROWS_PER_BATCH);
        int skippedCount = Math.clamp(firstRow - position, 0, count);
        if (skippedCount < count) {
          consumer.accept(part.readBatch(rowInPart + skippedCount, count - skippedCount));
        }
        position += count;
      }
    }
  }

  @Override
  public void close() {
    parts.forEach(PointReader::close);
  }

  /** Verifies the files of {@code part} against their checksums and the manifest. */
  public static PointReader openPart(
      Path directory, ExportManifest.Part part, ReadOptions options) {
    Path path = ExportManifest.getPartPath(directory, part.index());
    try {
      var reader = new PointReader(path, options);
      ExportTrailer trailer = reader.getTrailer();
      if (trailer == null
          || !part.equals(
              ExportManifest.Part.create(part.index(), reader.getRowCount(), trailer))) {
        throw new IllegalArgumentException(
            "%s is corrupt or belongs to another export: it differs from %s"
                .formatted(path, ExportManifest.FILE_NAME));
      }
      return reader;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
