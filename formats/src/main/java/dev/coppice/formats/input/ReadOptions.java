package dev.coppice.formats.input;

import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

/**
 * How to read a vector file. A null component is inferred from the file.
 *
 * @param dimension the dimension that the vectors must have
 * @param ignoresIds whether ids are the row indexes, whatever the file contains
 * @param dataset the name of the vectors in an HDF5 or .npz file
 * @param defaultDataset the name that is tried without {@code dataset}
 * @param hasHeader whether a CSV file starts with column names
 * @param idColumn the column, key or array with the ids
 * @param vectorColumn the column or key that holds each vector as a list
 * @param ignoredColumns the columns, keys, datasets or arrays that need not be read
 * @param ignoresOtherColumns whether that holds for all but the ids and the vectors
 * @param componentOrder decides if the names of the components contradict their positions
 * @param roundsIntegers whether a component may be an integer that float32 cannot represent
 * @param payloads the columns that are stored as payloads
 */
public record ReadOptions(
    int dimension,
    @Nullable FileFormat format,
    @Nullable Path idsFile,
    boolean ignoresIds,
    @Nullable String dataset,
    String defaultDataset,
    @Nullable Boolean hasHeader,
    @Nullable String idColumn,
    @Nullable String vectorColumn,
    List<String> ignoredColumns,
    boolean ignoresOtherColumns,
    @Nullable ComponentOrder componentOrder,
    boolean roundsIntegers,
    PayloadOptions payloads) {

  public ReadOptions {
    if (ignoresIds && idsFile != null) {
      throw new IllegalArgumentException("--ids and --row-ids exclude each other");
    }
    if (ignoresOtherColumns && payloads.storesOtherColumns()) {
      throw new IllegalArgumentException(
          "--ignore-other-columns and --store-other-columns exclude each other");
    }
  }

  public static ReadOptions createDefault(int dimension) {
    return new ReadOptions(
        dimension,
        null,
        null,
        false,
        null,
        "train",
        null,
        null,
        null,
        List.of(),
        false,
        null,
        false,
        PayloadOptions.DEFAULT);
  }

  public ReadOptions withPayloads(PayloadOptions newPayloads) {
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
        newPayloads);
  }

  /** Returns whether no option says how to read the file. */
  public boolean isDefault() {
    return !payloads.selectsColumns() && equals(createDefault(dimension).withPayloads(payloads));
  }

  public boolean hasColumnNames() {
    return idColumn != null || vectorColumn != null || payloads.selectsColumns();
  }

  /** Returns whether --ignore-columns has {@code name}, which may itself contain commas. */
  public boolean isIgnored(String name) {
    return !ignoredColumns.isEmpty()
        && Strings.CI.contains("," + String.join(",", ignoredColumns) + ",", "," + name + ",");
  }

  public void checkDimension(long componentCount) {
    if (componentCount != dimension) {
      throw new IllegalArgumentException(
          "the vector has %d components, but the collection has dimension=%d"
              .formatted(componentCount, dimension));
    }
  }
}
