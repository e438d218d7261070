package dev.coppice.formats.reader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.Counts;
import dev.coppice.formats.csv.CsvParser;
import dev.coppice.formats.export.ExportIdFiles;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.hdf5.Hdf5Files;
import dev.coppice.formats.input.BinaryMatrices;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.FileContent;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.IdFiles;
import dev.coppice.formats.input.InputFiles;
import dev.coppice.formats.input.Matrix;
import dev.coppice.formats.input.NpzFiles;
import dev.coppice.formats.input.PayloadLines;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.RowSpool;
import dev.coppice.formats.input.TextValues;
import dev.coppice.formats.json.JsonLinesParser;
import dev.coppice.formats.npy.NpyArray;
import dev.coppice.formats.npy.NpyFileException;
import dev.coppice.formats.parquet.ParquetParser;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import io.jhdf.HdfFile;
import java.io.BufferedReader;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The points of a file in any {@link FileFormat}. A format without random access is converted to
 * temporary binary files when it is opened.
 */
public final class PointReader implements PointSource {
  private static final int COMPONENTS_PER_BATCH = 1 << 20;
  private static final int PAYLOAD_BYTES_PER_BATCH = 16 << 20;

  private final Path path;
  private final ReadOptions options;
  private final boolean allowsEmpty;
  private final PathColumns pathColumns;
  private final Columns columns;
  private final Matrix matrix;
  private final @Nullable PayloadLines payloads;
  private final SourceSummary summary;
  private final ChangeDetector changeDetector = new ChangeDetector();
  private LongUnaryOperator ids = LongUnaryOperator.identity();
  private @Nullable String idSource;
  private @Nullable HdfFile hdfFile;
  private @Nullable ExportTrailer trailer;
  private boolean lacksRows;

  /** Opens a file and checks its structure, its dimension and its ids. */
  public PointReader(Path path, ReadOptions options) throws IOException {
    this(path, new PathColumns(options), /* allowsEmpty= */ false);
  }

  /**
   * With {@code allowsEmpty}, a table is one of several: it may have no rows, and JSON may lack a
   * payload key.
   */
  PointReader(Path path, PathColumns pathColumns, boolean allowsEmpty) throws IOException {
    this.allowsEmpty = allowsEmpty;
    this.path = path;
    this.pathColumns = pathColumns;
    columns = pathColumns.createFileColumns();
    options = columns.getOptions();
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    try {
      changeDetector.addFile(path);
      FileFormat format = findFormat();
      FileContent content = openContent(format);
      matrix = content.vectors();
      payloads = content.payloads();
      pathColumns.readValues(columns);
      options.checkDimension(matrix.columnCount());
      selectIds(content.ids(), format);
      if (!allowsEmpty && matrix.rowCount() > 0) {
        options.payloads().checkNamesOccur(this::hasPayloadName);
      }
      summary = createSummary();
      changeDetector.checkUnchanged();
      if (!format.isReadInPlace() || InputFiles.isGzip(path)) {
        changeDetector.removeFile(path);
      }
    } catch (IllegalArgumentException | NpyFileException | CharConversionException e) {
      close();
      throw addPath(String.valueOf(e.getMessage()), e);
    } catch (ZipException | EOFException e) {
      throw addPath(
          "the compressed data is corrupt or truncated: " + TextValues.describeRootCause(e), e);
    } catch (InternalError e) {
      throw createReadError(e);
    }
  }

  @Override
  public long getRowCount() {
    return matrix.rowCount();
  }

  @Override
  public SourceSummary getSummary() {
    return summary;
  }

  @Override
  public void forEachBatch(long firstRow, Consumer<PointBatch> consumer) {
    int rowsPerBatch = COMPONENTS_PER_BATCH / matrix.columnCount();
    for (long row = firstRow; row < matrix.rowCount(); ) {
      int maxCount = (int) Math.min(rowsPerBatch, matrix.rowCount() - row);
      int count =
          payloads == null
              ? maxCount
              : payloads.countFittingRows(row, maxCount, PAYLOAD_BYTES_PER_BATCH);
      consumer.accept(readBatch(row, count));
      row += count;
    }
  }

  @Override
  public void warnAboutMetric(Metric metric) {
    if (hdfFile != null) {
      Hdf5Files.warnAboutMetric(hdfFile, metric);
    }
  }

  @Override
  public void close() {
    if (hdfFile != null) {
      hdfFile.close();
    }
  }

  long getId(long row) {
    return ids.applyAsLong(row);
  }

  boolean hasDeclaredIds() {
    return columns.hasDeclaredIds();
  }

  /** See {@link RowSpool#lacksRows}. */
  boolean lacksRows() {
    return lacksRows;
  }

  boolean hasPayloadName(String name) {
    return columns.hasPayloadName(name) || pathColumns.hasPayloadName(name);
  }

  Path getPath() {
    return path;
  }

  /** Returns the names of the components, or none unless a header gives them. */
  List<String> getComponentNames() {
    return columns.isHeaderMissing() || Boolean.FALSE.equals(options.hasHeader())
        ? List.of()
        : columns.getComponentNames();
  }

  /** Returns the verified trailer, if the file is an export. */
  @Nullable ExportTrailer getTrailer() {
    return trailer;
  }

  PointBatch readBatch(long firstRow, int count) {
    var vectors = new float[count * matrix.columnCount()];
    try {
      long[] batchIds;
      List<byte[]> batchPayloads;
      try {
        matrix.reader().readRows(firstRow, count, vectors);
        batchIds = LongStream.range(firstRow, firstRow + count).map(ids).toArray();
        batchPayloads = payloads == null ? List.of() : payloads.readPayloads(firstRow, count);
      } finally {
        // This also explains the InternalError from a mapped file that has been truncated.
        changeDetector.checkUnchanged();
      }
      checkFinite(firstRow, vectors);
      var batch = new PointBatch(batchIds, vectors, batchPayloads);
      return pathColumns.hasPayload()
          ? new PointBatch(
              batchIds,
              vectors,
              IntStream.range(0, count)
                  .mapToObj(batch::getPayload)
                  .map(pathColumns::addKeys)
                  .toList())
          : batch;
    } catch (IllegalArgumentException e) {
      throw addPath(String.valueOf(e.getMessage()), e);
    } catch (InternalError e) {
      throw createReadError(e);
    }
  }

  /** The JVM reports a failed read of a mapped page as an {@link InternalError}, with no path. */
  private UncheckedIOException createReadError(InternalError cause) {
    return new UncheckedIOException(
        path + ": a read failed in the file, its ids file or a temporary copy; check their disks",
        new IOException(cause));
  }

  private FileFormat findFormat() {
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
    if (options.vectorColumn() != null && !format.hasColumns()) {
      throw new IllegalArgumentException("--vector-column applies to CSV, JSON Lines and Parquet");
    }
    if (options.payloads().selectsColumns() && !format.hasColumns()) {
      throw new IllegalArgumentException(
          "only CSV, JSON Lines and Parquet have columns for payloads");
    }
    if (options.idColumn() != null && !format.hasColumns() && !format.hasNamedArrays()) {
      throw new IllegalArgumentException("the format has no column for --id-column; pass --ids");
    }
    if (!format.isText() && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException("only CSV, JSON and JSON Lines can be read from a pipe");
    }
    if (InputFiles.isGzip(path) && format.hasNamedArrays()) {
      throw new IllegalArgumentException(
          "HDF5 and .npz files must be decompressed with gunzip first");
    }
    return format;
  }

  private FileContent openContent(FileFormat format) throws IOException {
    return switch (format) {
      case NPY -> {
        MemorySegment file = InputFiles.mapContent(path);
        trailer = ExportTrailer.read(file).orElse(null);
        NpyArray array = InputFiles.parseNpy(trailer == null ? file : trailer.getArray(file));
        Matrix vectors = BinaryMatrices.openNpy(array, options);
        yield new FileContent(
            vectors,
            null,
            trailer != null && trailer.getPayloadLines(file).byteSize() > 0
                ? new PayloadLines(trailer.getPayloadLines(file), vectors.rowCount())
                : null);
      }
      case NPZ -> NpzFiles.openContent(path, columns);
      case FVECS -> new FileContent(BinaryMatrices.openFvecs(InputFiles.mapContent(path)), null);
      case BVECS -> new FileContent(BinaryMatrices.openBvecs(InputFiles.mapContent(path)), null);
      case FBIN -> new FileContent(BinaryMatrices.openFbin(InputFiles.mapContent(path)), null);
      case U8BIN, I8BIN ->
          new FileContent(
              BinaryMatrices.openByteBin(
                  InputFiles.mapContent(path), /* isSigned= */ format == FileFormat.I8BIN),
              null);
      case HDF5 -> {
        hdfFile = Hdf5Files.openFile(path);
        yield Hdf5Files.openContent(hdfFile, columns);
      }
      case CSV, JSON, JSONL, PARQUET -> parseRows(format);
    };
  }

  private FileContent parseRows(FileFormat format) throws IOException {
    try (var spool = new RowSpool(options)) {
      if (format == FileFormat.PARQUET) {
        // By convention NAME.parquet.gz is a plain Parquet file with compressed pages.
        ParquetParser.parseRows(path, columns, spool);
      } else {
        parseText(format, spool);
      }
      lacksRows = spool.lacksRows();
      if (lacksRows && !allowsEmpty) {
        throw new IllegalArgumentException("the file has no data rows");
      }
      return spool.mapContent();
    }
  }

  private void parseText(FileFormat format, RowSpool spool) throws IOException {
    try (BufferedReader input = TextValues.openReader(path)) {
      if (format == FileFormat.CSV) {
        CsvParser.parseRows(input, columns, spool);
      } else if (format == FileFormat.JSON) {
        JsonLinesParser.parseDocument(input, columns, spool);
      } else {
        JsonLinesParser.parseRows(input, columns, spool);
      }
    }
  }

  private void selectIds(@Nullable LongUnaryOperator ownIds, FileFormat format) throws IOException {
    Path idPath = options.idsFile();
    if (ownIds != null) {
      IdColumn idColumn = requireNonNull(columns.getIdColumn());
      if (idPath != null) {
        throw new IllegalArgumentException(
            "the file has its own ids; omit --ids, or pass --ignore-columns "
                + Columns.quoteArgument(idColumn.name()));
      }
      ids = ownIds;
      idSource = "column " + Columns.quoteArgument(idColumn.name());
      return;
    }
    if (trailer != null && !options.ignoresIds()) {
      List<Path> candidates = ExportIdFiles.findCandidates(path, trailer);
      if (idPath == null || containsFile(candidates, idPath)) {
        selectExportedIds(trailer, candidates);
        return;
      }
    }
    if (idPath != null) {
      changeDetector.addFile(idPath);
      ids = IdFiles.openIds(idPath, matrix.rowCount());
      idSource = idPath.toString();
    } else if (!options.ignoresIds() && format == FileFormat.NPY) {
      List<Path> idPaths = ExportIdFiles.findExistingPaths(path);
      if (!idPaths.isEmpty()) {
        throw new IllegalArgumentException(
            ("%s could hold the ids, but the file does not end in the checksum of an export; pass"
                    + " --ids, or --row-ids to use the row index and overwrite")
                .formatted(idPaths.getFirst()));
      }
    }
  }

  /** Counts the ids, and refuses inferred ones that would make several rows one point. */
  private SourceSummary createSummary() throws IOException {
    long rowCount = matrix.rowCount();
    if (idSource == null) {
      return createSummary(rowCount, options.ignoresIds() ? null : "--row-ids");
    }
    // An export has each point once.
    if (trailer != null && options.idsFile() == null) {
      return createSummary(rowCount, null);
    }
    IdCounts counts = IdCounts.countIds(ids, rowCount);
    IdColumn column = columns.getIdColumn();
    if (column == null || column.origin() == IdColumn.Origin.DECLARED) {
      return createSummary(counts.distinctCount(), null);
    }
    if (counts.repeatedId().isPresent()) {
      throw new IllegalArgumentException(
          ("%s looks like the ids, but repeats id=%s, so %s would become %s; pass %s to store the"
                  + " last row of each id, or --ignore-columns %s to use the row index as the id")
              .formatted(
                  idSource,
                  Long.toUnsignedString(counts.repeatedId().getAsLong()),
                  Counts.formatCount(rowCount, "row"),
                  Counts.formatCount(counts.distinctCount(), "point"),
                  column.formatOption(),
                  Columns.quoteArgument(column.name())));
    }
    boolean hasRowNumbers =
        column.origin() == IdColumn.Origin.FRAME_INDEX
            || (column.origin() == IdColumn.Origin.POSITION && counts.areRowIndexes());
    return createSummary(rowCount, hasRowNumbers ? column.formatOption() : null);
  }

  private SourceSummary createSummary(long distinctIdCount, @Nullable String overwriteOption) {
    return new SourceSummary(
        distinctIdCount,
        requireNonNullElse(idSource, "the row index"),
        Stream.concat(pathColumns.streamIgnoredNames(), columns.getIgnoredNames().stream())
            .toList(),
        List.of(),
        columns.isHeaderMissing(),
        overwriteOption);
  }

  private void selectExportedIds(ExportTrailer exportTrailer, List<Path> candidates)
      throws IOException {
    for (Path candidate : candidates) {
      changeDetector.addFile(candidate);
      MemorySegment file = InputFiles.mapContent(candidate);
      if (exportTrailer.matchesIds(file)) {
        ids = IdFiles.openArray(NpyArray.parse(file), matrix.rowCount());
        idSource = candidate.toString();
        return;
      }
    }
    throw new IllegalArgumentException(
        candidates.isEmpty()
            ? "the file is an export, but its ids file %s is missing; pass --ids"
                .formatted(ExportTrailer.getIdPath(InputFiles.removeGzipExtension(path)))
            : "ids file %s is corrupt or belongs to another export"
                .formatted(candidates.getFirst()));
  }

  private static boolean containsFile(List<Path> paths, Path file) throws IOException {
    for (Path other : paths) {
      if (Files.isSameFile(other, file)) {
        return true;
      }
    }
    return false;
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

  private IllegalArgumentException addPath(String message, Exception cause) {
    return new IllegalArgumentException(path + ": " + message, cause);
  }
}
