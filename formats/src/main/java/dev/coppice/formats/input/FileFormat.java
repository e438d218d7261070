package dev.coppice.formats.input;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.io.FilenameUtils;

/** The formats of vector files. */
public enum FileFormat {
  NPY,
  NPZ,
  FVECS,
  BVECS,
  FBIN,
  U8BIN,
  I8BIN,
  HDF5,
  PARQUET,
  CSV,
  JSON,
  JSONL;

  /** The values of {@code --format}. */
  public static final String NAMES =
      "npy, npz, fvecs, bvecs, fbin, u8bin, i8bin, hdf5, parquet, csv, json or jsonl";

  public boolean isText() {
    return this == CSV || this == JSON || this == JSONL;
  }

  public boolean hasColumns() {
    return isText() || this == PARQUET;
  }

  /** Returns whether rows are read from the file on demand, instead of from a temporary copy. */
  public boolean isReadInPlace() {
    return !hasColumns() && this != NPZ;
  }

  public boolean hasNamedArrays() {
    return this == NPZ || this == HDF5;
  }

  /** Returns the format that the extension of {@code path} denotes, without a final ".gz". */
  public static Optional<FileFormat> findByExtension(Path path) {
    String name = InputFiles.removeGzipExtension(path).toString();
    return Optional.ofNullable(
        switch (FilenameUtils.getExtension(name).toLowerCase(Locale.ROOT)) {
          case "npy" -> NPY;
          case "npz" -> NPZ;
          case "fvecs" -> FVECS;
          case "bvecs" -> BVECS;
          case "fbin" -> FBIN;
          case "u8bin" -> U8BIN;
          case "i8bin" -> I8BIN;
          case "json" -> JSON;
          case "hdf5", "h5" -> HDF5;
          case "parquet" -> PARQUET;
          case "csv", "tsv", "txt" -> CSV;
          case "jsonl", "ndjson" -> JSONL;
          default -> null;
        });
  }
}
