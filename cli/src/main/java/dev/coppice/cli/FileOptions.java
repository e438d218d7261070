package dev.coppice.cli;

import dev.coppice.cli.format.FileFormat;
import dev.coppice.cli.format.ReadOptions;
import java.nio.file.Path;
import java.util.Objects;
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
      description = "The HDF5 dataset (default: train for import, test for query).")
  private @Nullable String dataset;

  @Option(
      names = "--header",
      negatable = true,
      description = "Whether the first CSV row has column names (default: detected).")
  private @Nullable Boolean hasHeader;

  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The CSV column or JSON Lines key with the ids (default: detected; id).")
  private @Nullable String idColumn;

  @Option(
      names = "--vector-column",
      paramLabel = "NAME",
      description =
          "The CSV column or JSON Lines key that holds each vector as a list (default: all other"
              + " columns; vector).")
  private @Nullable String vectorColumn;

  ReadOptions toReadOptions(int dimension, @Nullable Path idsFile, String defaultDataset) {
    return new ReadOptions(
        dimension,
        format,
        idsFile,
        Objects.requireNonNullElse(dataset, defaultDataset),
        hasHeader,
        idColumn,
        vectorColumn);
  }
}
