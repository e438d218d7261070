package dev.coppice.cli.format;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.io.FilenameUtils;

/** The formats of vector files. */
public enum FileFormat {
  NPY,
  FVECS,
  FBIN,
  HDF5,
  CSV,
  JSONL;

  /** The values of {@code --format}. */
  public static final String NAMES = "npy, fvecs, fbin, hdf5, csv or jsonl";

  boolean isText() {
    return this == CSV || this == JSONL;
  }

  /** Returns the format that the extension of {@code path} denotes. */
  public static Optional<FileFormat> findByExtension(Path path) {
    return Optional.ofNullable(
        switch (FilenameUtils.getExtension(path.toString()).toLowerCase(Locale.ROOT)) {
          case "npy" -> NPY;
          case "fvecs" -> FVECS;
          case "fbin" -> FBIN;
          case "hdf5", "h5" -> HDF5;
          case "csv", "tsv", "txt" -> CSV;
          case "jsonl", "ndjson" -> JSONL;
          default -> null;
        });
  }
}
