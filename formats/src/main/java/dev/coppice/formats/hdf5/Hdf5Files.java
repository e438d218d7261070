package dev.coppice.formats.hdf5;

import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.FileContent;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.IntegerRounding;
import dev.coppice.formats.input.Matrix;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.SpoolFile;
import dev.coppice.formats.input.TextValues;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import io.jhdf.HdfFile;
import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.api.Group;
import io.jhdf.dataset.CompactDataset;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.dataset.DatasetReader;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.message.DataTypeMessage;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads points from HDF5 files, such as those of ann-benchmarks. */
public final class Hdf5Files {
  private static final Logger LOGGER = LoggerFactory.getLogger(Hdf5Files.class);
  private static final int IDS_PER_READ = 1 << 16;

  private Hdf5Files() {}

  public static HdfFile openFile(Path path) {
    return callLibrary(() -> new HdfFile(path));
  }

  public static FileContent openContent(HdfFile file, Columns columns) throws IOException {
    ReadOptions options = columns.getOptions();
    checkComplete(file);
    String name = callLibrary(() -> findVectorName(file, columns));
    Dataset vectors = callLibrary(() -> openVectors(file, name, options));
    Dataset ids = callLibrary(() -> findIds(file, name, vectors, columns));
    // The ids may be beside the target of an external link.
    List<HdfFile> files = columns.hasIds() ? List.of(file) : List.of(file, vectors.getHdfFile());
    columns.ignoreDatasets(
        callLibrary(() -> Hdf5Inventory.listUnusedNames(files, vectors, ids)), name);
    long[] shape = vectors.getDimensionsAsLong();
    BiFunction<Long, Integer, Object> reader = createReader(vectors);
    return new FileContent(
        new Matrix(
            shape[0],
            (int) shape[1],
            (firstRow, count, target) ->
                copyFloats(reader.apply(firstRow, count), target, options)),
        ids == null ? null : readIds(ids, shape[0]));
  }

  /** jhdf fills a read past the end of a file with copies of its last bytes. */
  private static void checkComplete(HdfFile file) {
    long expectedBytes = file.getHdfBackingStorage().getSuperblock().getEndOfFileAddress();
    if (file.size() < expectedBytes) {
      throw new IllegalArgumentException(
          "%s is truncated: it has %d of %d bytes"
              .formatted(file.getName(), file.size(), expectedBytes));
    }
  }

  /** Compares {@code metric} with the attribute distance of ann-benchmarks. */
  public static void warnAboutMetric(HdfFile file, Metric metric) {
    String metricName = metric.name().toLowerCase(Locale.ROOT);
    try {
      Attribute attribute = file.getAttribute("distance");
      if (attribute != null
          && attribute.getData() instanceof String distance
          && !metricName.equalsIgnoreCase(distance.equals("angular") ? "cosine" : distance)) {
        LOGGER.warn(
            "{} is meant for distance={}, but the collection has metric={}",
            file.getName(),
            distance,
            metricName);
      }
    } catch (RuntimeException e) {
      LOGGER.warn(
          "Cannot read the attributes of {}; the collection has metric={}: {}",
          file.getName(),
          metricName,
          TextValues.describeRootCause(e));
    }
  }

  private static String findVectorName(HdfFile file, Columns columns) {
    String name = columns.getOptions().dataset();
    return name != null && name.contains("/")
        ? name
        : columns.findDataset(List.copyOf(file.getChildren().keySet()));
  }

  private static Dataset openVectors(HdfFile file, String name, ReadOptions options) {
    Dataset dataset = file.getDatasetByPath(name);
    checkInlineType(dataset);
    long[] shape = dataset.getDimensionsAsLong();
    if (shape.length != 2 || !(isInteger(dataset) || isIeeeFloat(dataset))) {
      throw new IllegalArgumentException(
          "--dataset=%s has shape=%s and type=%s; it must be a matrix of integers or IEEE floats"
              .formatted(name, Arrays.toString(shape), dataset.getJavaType().getSimpleName()));
    }
    options.checkDimension(shape[1]);
    return dataset;
  }

  /** Looks for the ids in the group of {@code vectorName}, which may be a link. */
  private static @Nullable Dataset findIds(
      HdfFile file, String vectorName, Dataset vectors, Columns columns) {
    ReadOptions options = columns.getOptions();
    if (options.ignoresIds()) {
      return null;
    }
    long rowCount = vectors.getDimensionsAsLong()[0];
    String idName = options.idColumn();
    if (idName != null && idName.contains("/")) {
      columns.selectId(idName, IdColumn.Origin.DECLARED);
      return checkIds(file.getDatasetByPath(idName), rowCount);
    }
    String groupPath = vectorName.substring(0, Math.max(0, vectorName.lastIndexOf('/')));
    String datasetName = vectorName.substring(vectorName.lastIndexOf('/') + 1);
    Group group = groupPath.isEmpty() ? file : (Group) file.getByPath(groupPath);
    List<String> otherNames =
        group.getChildren().keySet().stream().filter(name -> !name.equals(datasetName)).toList();
    int index = columns.selectDeclaredId(otherNames, "ids");
    return index == Columns.NONE
        ? null
        : checkIds(group.getDatasetByPath(otherNames.get(index)), rowCount);
  }

  private static Dataset checkIds(Dataset ids, long rowCount) {
    checkInlineType(ids);
    if (!hasOneIntegerPerRow(ids, rowCount)) {
      throw new IllegalArgumentException(
          "%s does not hold one integer for each of the %d vectors; pass --ignore-columns %s"
              .formatted(ids.getPath(), rowCount, Columns.quoteArgument(ids.getName())));
    }
    return ids;
  }

  private static boolean hasOneIntegerPerRow(Dataset dataset, long rowCount) {
    long[] shape = dataset.getDimensionsAsLong();
    return (Arrays.equals(shape, new long[] {rowCount})
            || Arrays.equals(shape, new long[] {rowCount, 1}))
        && isInteger(dataset);
  }

  /** jhdf parses the reference to such a type as if it were the type. */
  private static boolean hasSharedType(Dataset dataset) {
    return ((DatasetBase) dataset)
        .getHeader()
        .getMessageOfType(DataTypeMessage.class)
        .isMessageShared();
  }

  private static void checkInlineType(Dataset dataset) {
    if (hasSharedType(dataset)) {
      throw new IllegalArgumentException(
          "%s has a committed or shared datatype, which is not supported; copy it to a dataset with a plain dtype"
              .formatted(dataset.getPath()));
    }
  }

  private static boolean isInteger(Dataset dataset) {
    return dataset.getDataType() instanceof FixedPoint type
        && type.getBitPrecision() == Byte.SIZE * type.getSize();
  }

  /** jhdf would decode any 16-bit float, bfloat16 included, as float16. */
  private static boolean isIeeeFloat(Dataset dataset) {
    return dataset.getDataType() instanceof FloatingPoint type
        && type.getMantissaSize()
            == switch (type.getSize()) {
              case 2 -> 10;
              case 4 -> 23;
              case 8 -> 52;
              default -> -1;
            };
  }

  private static LongUnaryOperator readIds(Dataset dataset, long rowCount) throws IOException {
    BiFunction<Long, Integer, Object> reader = createReader(dataset);
    try (var spool = new SpoolFile()) {
      for (long firstRow = 0; firstRow < rowCount; firstRow += IDS_PER_READ) {
        Object ids = reader.apply(firstRow, (int) Math.min(IDS_PER_READ, rowCount - firstRow));
        for (int index = 0; index < Array.getLength(ids); index++) {
          spool.appendLong(TextValues.parseId(Array.get(ids, index).toString()));
        }
      }
      return spool.mapLongs();
    }
  }

  /** Returns the function from a first row and a row count to a flat array of their elements. */
  private static BiFunction<Long, Integer, Object> createReader(Dataset dataset) {
    long[] shape = dataset.getDimensionsAsLong();
    // A link may lead to another file.
    checkComplete(dataset.getHdfFile());
    int columnCount = shape.length == 2 ? (int) shape[1] : 1;
    BiFunction<Long, Integer, ByteBuffer> readBytes;
    if (dataset instanceof ChunkedDatasetBase chunked) {
      readBytes = callLibrary(() -> new Hdf5Chunks(chunked))::readRows;
    } else if (dataset instanceof CompactDataset compact) {
      ByteBuffer content = callLibrary(compact::getDataBuffer).slice();
      int rowBytes = columnCount * dataset.getDataType().getSize();
      readBytes =
          (firstRow, count) ->
              content.slice(Math.toIntExact(firstRow * rowBytes), count * rowBytes);
    } else if (dataset.isEmpty() && shape[0] > 0) {
      throw new IllegalArgumentException(dataset.getPath() + " was never written");
    } else {
      readBytes =
          (firstRow, count) ->
              ((DatasetBase) dataset)
                  .getSliceDataBuffer(
                      Arrays.copyOf(new long[] {firstRow}, shape.length),
                      Arrays.copyOf(new int[] {count, columnCount}, shape.length));
    }
    return (firstRow, count) ->
        callLibrary(
            () ->
                DatasetReader.readDataset(
                    dataset.getDataType(),
                    readBytes.apply(firstRow, count),
                    count * columnCount,
                    dataset.getHdfFile().getHdfBackingStorage()));
  }

  private static void copyFloats(Object elements, float[] target, ReadOptions options) {
    if (elements instanceof float[] values) {
      System.arraycopy(values, 0, target, 0, values.length);
      return;
    }
    for (int index = 0; index < Array.getLength(elements); index++) {
      var element = (Number) Array.get(elements, index);
      target[index] = IntegerRounding.checkComponent(element.floatValue(), element, options);
    }
  }

  /** jhdf reports a structure that it cannot parse with any kind of unchecked exception. */
  private static <T extends @Nullable Object> T callLibrary(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      if (e.getClass() == IllegalArgumentException.class && e.getCause() == null) {
        throw e;
      }
      throw new IllegalArgumentException(
          ("cannot read HDF5: %s. If h5py reads the file, copy the data to a file with its default"
                  + " libver and storage, no attributes and no filter but gzip or lzf, or to .npy")
              .formatted(TextValues.describeRootCause(e)),
          e);
    }
  }
}
