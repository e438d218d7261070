package dev.coppice.formats.hdf5;

import io.jhdf.HdfFile;
import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.api.Group;
import io.jhdf.api.Link;
import io.jhdf.api.Node;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the data in HDF5 files that is neither the vectors nor their ids. */
final class Hdf5Inventory {
  /** Identifies an object, which links may give any number of paths. */
  private record ObjectKey(Path file, long address) {
    ObjectKey(Node node) {
      this(node.getFileAsPath().toAbsolutePath().normalize(), node.getAddress());
    }
  }

  private record Entry(String path, Node node) {}

  private final Set<ObjectKey> usedObjects;
  private final long rowCount;
  private final Deque<Entry> pending = new ArrayDeque<>();
  private final Set<ObjectKey> visited = new HashSet<>();
  private final List<String> names = new ArrayList<>();

  private Hdf5Inventory(Dataset vectors, @Nullable Dataset ids) {
    usedObjects =
        Stream.concat(Stream.of(vectors), Stream.ofNullable(ids))
            .map(ObjectKey::new)
            .collect(Collectors.toSet());
    rowCount = vectors.getDimensionsAsLong()[0];
  }

  /**
   * Returns the paths of all other datasets, and {@code path@name} for each attribute that has a
   * value per row. Other attributes describe the file, and no point.
   */
  static List<String> listUnusedNames(List<HdfFile> files, Dataset vectors, @Nullable Dataset ids) {
    var inventory = new Hdf5Inventory(vectors, ids);
    files.forEach(file -> inventory.pending.add(new Entry("", file)));
    while (!inventory.pending.isEmpty()) {
      inventory.visitEntry(inventory.pending.remove());
    }
    return inventory.names;
  }

  private void visitEntry(Entry entry) {
    Node node = resolveLink(entry.node());
    if (node == null || !visited.add(new ObjectKey(node))) {
      return;
    }
    if (node instanceof Dataset && !usedObjects.contains(new ObjectKey(node))) {
      names.add(entry.path());
      return;
    }
    String attributePrefix = (entry.path().isEmpty() ? "/" : entry.path()) + "@";
    try {
      for (Attribute attribute : node.getAttributes().values()) {
        if (hasOneElementPerRow(attribute.getDimensionsAsLong())) {
          names.add(attributePrefix + attribute.getName());
        }
      }
    } catch (RuntimeException _) {
      // jhdf cannot list some valid attributes.
      names.add(attributePrefix + "*");
    }
    if (node instanceof Group group) {
      String prefix = entry.path().isEmpty() ? "" : entry.path() + "/";
      try {
        group.getChildren().forEach((name, child) -> pending.add(new Entry(prefix + name, child)));
      } catch (RuntimeException _) {
        // jhdf cannot list some valid groups.
        names.add(prefix + "*");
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

  private boolean hasOneElementPerRow(long[] shape) {
    return rowCount > 0
        && Arrays.stream(shape).anyMatch(length -> length == rowCount)
        && Arrays.stream(shape).filter(length -> length != 1).count() == (rowCount == 1 ? 0 : 1);
  }
}
