package dev.coppice.cli.format;

import dev.coppice.client.PointBatch;
import io.jhdf.HdfFile;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The points of a file in any {@link FileFormat}, which can be read repeatedly in bounded memory.
 * Text is converted to temporary binary files when it is opened.
 */
public final class PointReader implements Closeable {
  private static final int COMPONENTS_PER_BATCH = 1 << 20;

  private final Path path;
  private final ReadOptions options;
  private final Matrix matrix;
  private LongUnaryOperator ids = LongUnaryOperator.identity();
  private String idSource = "the row index";
  private @Nullable HdfFile hdfFile;

  /** Opens a file and checks its structure, its dimension and its ids. */
  public PointReader(Path path, ReadOptions options) throws IOException {
    this.path = path;
    this.options = options;
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    try {
      matrix = openMatrix();
      if (matrix.columnCount() != options.dimension()) {
        throw new IllegalArgumentException(
            "the vectors have %d components, but the cluster has dimension=%d"
                .formatted(matrix.columnCount(), options.dimension()));
      }
      if (options.idsFile() != null) {
        useIdFile(options.idsFile(), matrix.rowCount());
      }
    } catch (IllegalArgumentException e) {
      close();
      throw addPath(e);
    }
  }

  public long getRowCount() {
    return matrix.rowCount();
  }

  /** Describes where the ids come from. */
  public String getIdSource() {
    return idSource;
  }

  /** Passes all rows to {@code consumer} in order, and stops at a component that is not finite. */
  public void forEachBatch(Consumer<PointBatch> consumer) {
    int dimension = matrix.columnCount();
    int rowsPerBatch = COMPONENTS_PER_BATCH / dimension;
    for (long firstRow = 0; firstRow < matrix.rowCount(); firstRow += rowsPerBatch) {
      int count = (int) Math.min(rowsPerBatch, matrix.rowCount() - firstRow);
      var vectors = new float[count * dimension];
      try {
        matrix.reader().readRows(firstRow, count, vectors);
        checkFinite(firstRow, vectors);
      } catch (IllegalArgumentException e) {
        throw addPath(e);
      }
      consumer.accept(
          new PointBatch(LongStream.range(firstRow, firstRow + count).map(ids).toArray(), vectors));
    }
  }

  @Override
  public void close() {
    if (hdfFile != null) {
      hdfFile.close();
    }
  }

  private Matrix openMatrix() throws IOException {
    if (Files.isDirectory(path)) {
      throw new IllegalArgumentException("expected a file, found a directory");
    }
    FileFormat format =
        Optional.ofNullable(options.format())
            .or(() -> FileFormat.findByExtension(path))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the extension is unknown; pass --format " + FileFormat.NAMES));
    if (options.hasColumnNames() && !format.isText()) {
      throw new IllegalArgumentException(
          "--id-column and --vector-column apply to CSV and JSON Lines; give the ids with --ids");
    }
    if (!format.isText() && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException("only CSV and JSON Lines can be read from a pipe");
    }
    return switch (format) {
      case NPY -> openNpy();
      case FVECS -> BinaryMatrices.openFvecs(path);
      case FBIN -> BinaryMatrices.openFbin(path);
      case HDF5 -> {
        hdfFile = Hdf5Matrices.openFile(path);
        yield Hdf5Matrices.openDataset(hdfFile, options.dataset());
      }
      case CSV, JSONL -> convertText(format);
    };
  }

  private Matrix openNpy() throws IOException {
    Matrix vectors = BinaryMatrices.openNpy(path, options.dimension());
    Optional<ExportTrailer> trailer = ExportTrailer.read(path);
    Path idPath = ExportTrailer.getIdPath(path);
    Path explicitIdPath = options.idsFile();
    if (trailer.isPresent()
        && (explicitIdPath == null
            || (Files.exists(idPath) && Files.isSameFile(idPath, explicitIdPath)))) {
      trailer.get().checkIds(idPath);
      useIdFile(idPath, vectors.rowCount());
    }
    return vectors;
  }

  /** The temporary files are unlinked once they are mapped. */
  private Matrix convertText(FileFormat format) throws IOException {
    Path vectorPath = Files.createTempFile("coppice-vectors-", ".npy");
    Path idPath = Files.createTempFile("coppice-ids-", ".npy");
    vectorPath.toFile().deleteOnExit();
    idPath.toFile().deleteOnExit();
    try (BufferedReader input = TextValues.openReader(path)) {
      var spool = new RowSpool(vectorPath, idPath, options.dimension());
      try (spool) {
        if (format == FileFormat.CSV) {
          CsvParser.parseRows(input, options, spool);
        } else {
          JsonLinesParser.parseRows(input, options, spool);
        }
      }
      Matrix vectors = BinaryMatrices.openNpy(vectorPath, options.dimension());
      if (vectors.rowCount() == 0) {
        throw new IllegalArgumentException("the file has no data rows");
      }
      if (spool.hasIds()) {
        if (options.idsFile() != null) {
          throw new IllegalArgumentException("the file has its own ids; omit --ids");
        }
        ids = IdFiles.openIds(idPath, vectors.rowCount());
        idSource = "the file";
      }
      return vectors;
    } finally {
      Files.delete(vectorPath);
      Files.delete(idPath);
    }
  }

  private void useIdFile(Path idPath, long rowCount) throws IOException {
    ids = IdFiles.openIds(idPath, rowCount);
    idSource = idPath.toString();
  }

  private void checkFinite(long firstRow, float[] vectors) {
    int dimension = matrix.columnCount();
    for (int index = 0; index < vectors.length; index++) {
      if (!Float.isFinite(vectors[index])) {
        throw new IllegalArgumentException(
            "row %d, column %d (counted from 0) is %s"
                .formatted(
                    firstRow + index / dimension,
                    index % dimension,
                    Float.isNaN(vectors[index]) ? "NaN" : "infinite or too large for float32"));
      }
    }
  }

  private IllegalArgumentException addPath(IllegalArgumentException failure) {
    return new IllegalArgumentException(path + ": " + failure.getMessage(), failure);
  }
}
