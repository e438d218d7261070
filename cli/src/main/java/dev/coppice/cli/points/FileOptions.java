package dev.coppice.cli.points;

import dev.coppice.formats.input.ComponentOrder;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.PayloadOptions;
import dev.coppice.formats.input.ReadOptions;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that read a vector file. */
final class FileOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = FileFormat.NAMES + " (default: from the file's extension).")
  private @Nullable FileFormat format;

  @Option(
      names = "--dataset",
      paramLabel = "NAME",
      description =
          "The vectors in an HDF5 or .npz file (default: train for import, test for query, or the"
              + " only array).")
  private @Nullable String dataset;

  @Option(
      names = "--header",
      negatable = true,
      description = "Whether the first CSV row has column names (default: detected).")
  private @Nullable Boolean hasHeader;

  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description =
          "The column, key or array with the ids; in a CSV file without names, its number from 1.")
  private @Nullable String idColumn;

  @Option(
      names = "--vector-column",
      paramLabel = "NAME",
      description = "The column or key that holds each vector as a list.")
  private @Nullable String vectorColumn;

  @Option(
      names = "--ignore-columns",
      paramLabel = "NAME",
      split = ",",
      description = "The columns, keys, datasets or arrays that are not read.")
  private List<String> ignoredColumns = List.of();

  @Option(
      names = "--component-order",
      paramLabel = "name|file",
      description =
          "Sort columns such as z,y,x or v2,v1 by name, or keep the order of the file (default:"
              + " refuse them if the two differ).")
  private @Nullable ComponentOrder componentOrder;

  /** A command that stores nothing may drop ids and columns, and round integers. */
  ReadOptions toVectorOptions(int dimension, String defaultDataset) {
    return toReadOptions(dimension, null, true, defaultDataset, true, true, PayloadOptions.DEFAULT);
  }

  ReadOptions toReadOptions(
      int dimension,
      @Nullable Path idsFile,
      boolean ignoresIds,
      String defaultDataset,
      boolean ignoresOtherColumns,
      boolean roundsIntegers,
      PayloadOptions payloads) {
    return new ReadOptions(
        dimension,
        format,
        idsFile,
        ignoresIds,
        dataset,
        defaultDataset,
        hasHeader,
        idColumn,
        vectorColumn,
        ignoredColumns,
        ignoresOtherColumns,
        componentOrder,
        roundsIntegers,
        payloads);
  }
}
