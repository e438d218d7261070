package dev.coppice.formats;

import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.api.Group;
import io.jhdf.api.Link;
import io.jhdf.api.Node;
import io.jhdf.object.datatype.ArrayDataType;
import io.jhdf.object.datatype.CompoundDataType;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches all datasets and attributes of HDF5 files for values that could be the rows' ids. */
final class Hdf5IdSearch {
  private static final int SAMPLE_ROW_COUNT = 256;
  private static final Pattern DECIMAL_INTEGER = Pattern.compile("[+-]?\\d+(\\.0*)?");

  /** Identifies an object, which links may give any number of paths. */
  private record ObjectKey(Path file, long address) {}

  private Hdf5IdSearch() {}

  /** Throws if an object that is reachable from {@code roots} could hold {@code rowCount} ids. */
  static void checkNoCandidates(List<Node> roots, long rowCount) {
    var pending = new ArrayDeque<>(roots);
    var visited = new HashSet<ObjectKey>();
    while (!pending.isEmpty()) {
      Node source = pending.remove();
      Node node = resolveLink(source);
      if (node == null) {
        continue;
      }
      // The name of a link counts even if its target was visited under another name.
      if (node instanceof Dataset dataset && isCandidate(source.getName(), dataset, rowCount)) {
        throw createAmbiguityError(source.getPath(), source);
      }
      Path file = node.getFileAsPath().toAbsolutePath().normalize();
      if (visited.add(new ObjectKey(file, node.getAddress()))) {
        checkAttributes(node, rowCount);
        if (node instanceof Group group) {
          pending.addAll(listChildren(group));
        }
      }
    }
  }

  private static @Nullable Node resolveLink(Node node) {
    try {
      Node target = node;
      while (target instanceof Link link) {
        if (link.isBrokenLink()) {
          return null;
        }
        target = link.getTarget();
      }
      return target;
    } catch (StackOverflowError _) {
      // jhdf follows a cycle of links without a limit.
      return null;
    }
  }

  /** jhdf cannot list some valid groups, which may hold ids. */
  private static Collection<Node> listChildren(Group group) {
    try {
      return group.getChildren().values();
    } catch (RuntimeException e) {
      throw createAmbiguityError(
          "the unreadable group %s (%s)"
              .formatted(group.getPath(), TextValues.describeRootCause(e)),
          group);
    }
  }

  private static void checkAttributes(Node node, long rowCount) {
    for (Attribute attribute : listAttributes(node)) {
      if (hasOneElementPerRow(attribute.getDimensionsAsLong(), rowCount)
          && couldHoldIds(attribute.getName(), attribute.getDataType(), attribute::getData)) {
        throw createAmbiguityError(
            "the attribute %s of %s"
                .formatted(TextValues.quote(attribute.getName()), node.getPath()),
            node);
      }
    }
  }

  private static Collection<Attribute> listAttributes(Node node) {
    try {
      return node.getAttributes().values();
    } catch (RuntimeException e) {
      throw createAmbiguityError(
          "an unreadable attribute of %s (%s)"
              .formatted(node.getPath(), TextValues.describeRootCause(e)),
          node);
    }
  }

  private static boolean isCandidate(String name, Dataset dataset, long rowCount) {
    long[] shape = dataset.getDimensionsAsLong();
    if (!hasOneElementPerRow(shape, rowCount)) {
      return false;
    }
    int sampleRowCount = (int) Math.min(SAMPLE_ROW_COUNT, shape[0]);
    return Hdf5Files.hasSharedType(dataset)
        || couldHoldIds(
            name,
            dataset.getDataType(),
            () -> Hdf5Files.createReader(dataset).apply(0L, sampleRowCount));
  }

  private static boolean hasOneElementPerRow(long[] shape, long rowCount) {
    return rowCount > 0
        && Arrays.stream(shape).anyMatch(length -> length == rowCount)
        && Arrays.stream(shape).filter(length -> length != 1).count() == (rowCount == 1 ? 0 : 1);
  }

  private static boolean couldHoldIds(String name, DataType type, Supplier<Object> readSample) {
    return Columns.IS_ID_NAME.test(name)
        || switch (type) {
          case FixedPoint _ -> true;
          case ArrayDataType array -> couldHoldIds(name, array.getBaseType(), readSample);
          case CompoundDataType compound ->
              compound.getMembers().stream()
                  .anyMatch(
                      member ->
                          couldHoldIds(
                              member.getName(),
                              member.getDataType(),
                              () -> ((Map<?, ?>) readSample.get()).get(member.getName())));
          default -> type.getJavaType() == String.class && couldBeDecimal(readSample);
        };
  }

  /** One string that is neither blank nor an integer, such as a caption, rules out ids. */
  private static boolean couldBeDecimal(Supplier<Object> readSample) {
    try {
      return flattenStrings(readSample.get())
          .map(String::strip)
          .allMatch(text -> text.isEmpty() || DECIMAL_INTEGER.matcher(text).matches());
    } catch (RuntimeException _) {
      // Strings that jhdf cannot read may be integers.
      return true;
    }
  }

  private static Stream<String> flattenStrings(Object values) {
    return values instanceof Object[] array
        ? Arrays.stream(array).flatMap(Hdf5IdSearch::flattenStrings)
        : Stream.of((String) values);
  }

  private static IllegalArgumentException createAmbiguityError(String description, Node node) {
    return new IllegalArgumentException(
        ("%s in %s could hold the ids; pass --id-column with the path of an integer dataset, or"
                + " --ids, or --row-ids to use the row index")
            .formatted(description, node.getHdfFile().getName()));
  }
}
