package dev.coppice.cli.format;

import io.jhdf.HdfFile;
import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.exceptions.HdfException;
import java.lang.reflect.Array;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads vectors from HDF5 files, such as those of ann-benchmarks. */
final class Hdf5Matrices {
  private static final Logger LOGGER = LoggerFactory.getLogger(Hdf5Matrices.class);
  private static final Set<Class<?>> NUMERIC_TYPES =
      Set.of(float.class, double.class, byte.class, short.class, int.class, long.class);

  private Hdf5Matrices() {}

  static HdfFile openFile(Path path) {
    return callLibrary(() -> new HdfFile(path));
  }

  static Matrix openDataset(HdfFile file, String name) {
    Dataset dataset = callLibrary(() -> findDataset(file, name));
    int[] shape = dataset.getDimensions();
    if (shape.length != 2 || !NUMERIC_TYPES.contains(dataset.getJavaType())) {
      throw new IllegalArgumentException(
          "--dataset=%s has shape=%s and type=%s; it must be a numeric matrix"
              .formatted(name, Arrays.toString(shape), dataset.getJavaType().getSimpleName()));
    }
    Attribute distance = file.getAttribute("distance");
    if (distance != null && !"euclidean".equals(distance.getData())) {
      LOGGER.warn(
          "{} is meant for distance={}, but Coppice uses Euclidean distance",
          file.getName(),
          distance.getData());
    }
    return new Matrix(
        shape[0],
        shape[1],
        (firstRow, count, target) -> {
          var rows =
              (Object[])
                  callLibrary(
                      () -> dataset.getData(new long[] {firstRow, 0}, new int[] {count, shape[1]}));
          for (int row = 0; row < count; row++) {
            copyRow(rows[row], target, row * shape[1]);
          }
        });
  }

  private static Dataset findDataset(HdfFile file, String name) {
    if (!name.contains("/") && !file.getChildren().containsKey(name)) {
      throw new IllegalArgumentException(
          "--dataset=%s does not exist; the file has %s"
              .formatted(name, file.getChildren().keySet()));
    }
    return file.getDatasetByPath(name);
  }

  private static void copyRow(Object row, float[] target, int offset) {
    if (row instanceof float[] values) {
      System.arraycopy(values, 0, target, offset, values.length);
      return;
    }
    for (int column = 0; column < Array.getLength(row); column++) {
      target[offset + column] = (float) Array.getDouble(row, column);
    }
  }

  private static <T> T callLibrary(Supplier<T> call) {
    try {
      return call.get();
    } catch (HdfException e) {
      throw new IllegalArgumentException("cannot read HDF5: " + e.getMessage(), e);
    }
  }
}
