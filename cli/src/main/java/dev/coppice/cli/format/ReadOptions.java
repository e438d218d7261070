package dev.coppice.cli.format;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to read a vector file. A null component is inferred from the file.
 *
 * @param dimension the dimension that the vectors must have
 * @param dataset the name of the dataset in an HDF5 file
 * @param hasHeader whether a CSV file starts with column names
 * @param idColumn the CSV column or JSON Lines key with the ids
 * @param vectorColumn the CSV column or JSON Lines key that holds each vector as a list
 */
public record ReadOptions(
    int dimension,
    @Nullable FileFormat format,
    @Nullable Path idsFile,
    String dataset,
    @Nullable Boolean hasHeader,
    @Nullable String idColumn,
    @Nullable String vectorColumn) {

  boolean hasColumnNames() {
    return idColumn != null || vectorColumn != null;
  }
}
