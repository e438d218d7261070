package dev.coppice.cli;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.schema.Added;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What determines the encoding of a set of records. A type is referred to by its name, with the
 * prefix {@code ?} if it is nullable, {@code *} for a list of it and {@code +} if it is {@link
 * Added}. A name without an entry is built in.
 *
 * @param records the types of the components
 * @param alternatives the type of each tag of a sealed interface; an enum constant has none
 * @param componentNames the names of each record's components, or null for a release before 0.5.0.
 *     They are not encoded, but reveal a swap of two components of one type.
 */
record Schema(
    List<String> roots,
    Map<String, List<String>> records,
    Map<String, Map<String, String>> alternatives,
    @Nullable Map<String, List<String>> componentNames) {

  static Schema describeTypes(List<Class<?>> rootTypes) {
    var schema = new Schema(new ArrayList<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    rootTypes.stream().map(schema::addType).sorted().forEach(schema.roots::add);
    return schema;
  }

  /** Returns the reasons why this schema cannot read all that {@code writer} can write. */
  List<String> findUnreadableValues(Schema writer) {
    return compare(writer, false);
  }

  /** The same for a later {@code writer}, whose {@link Added} values this schema need only skip. */
  List<String> findUnskippableValues(Schema writer) {
    return compare(writer, true);
  }

  private List<String> compare(Schema writer, boolean isWriterLater) {
    var comparison =
        new Comparison(writer, this, isWriterLater, new HashSet<>(), new ArrayList<>());
    for (String root : writer.roots) {
      if (roots.contains(root)) {
        comparison.compareTypes(root, root, root);
      } else if (!isWriterLater) {
        comparison.problems.add(root + " is missing");
      }
    }
    return comparison.problems;
  }

  private String addType(Class<?> type) {
    if (!type.isRecord() && !type.isEnum() && !type.isInterface()) {
      return type.getSimpleName();
    }
    String name = type.getName().substring("dev.coppice.".length());
    if (records.containsKey(name) || alternatives.containsKey(name)) {
      return name;
    }
    if (type.isRecord()) {
      records.put(name, new ArrayList<>());
      requireNonNull(componentNames)
          .put(
              name,
              Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList());
      for (RecordComponent component : type.getRecordComponents()) {
        boolean isAdded = RecordCodec.isAdded(component);
        records.get(name).add((isAdded ? "+" : "") + addMember(component.getAnnotatedType()));
      }
      return name;
    }
    Map<String, String> tags = new TreeMap<>();
    alternatives.put(name, tags);
    if (type.isEnum()) {
      Arrays.stream(type.getEnumConstants())
          .forEach(value -> tags.put(((Enum<?>) value).name(), ""));
    } else {
      streamRecords(type).forEach(member -> tags.put(member.getSimpleName(), addType(member)));
    }
    return name;
  }

  private String addMember(AnnotatedType type) {
    return (type.isAnnotationPresent(Nullable.class) ? "?" : "")
        + (type instanceof AnnotatedParameterizedType list
            ? "*" + addMember(list.getAnnotatedActualTypeArguments()[0])
            : addType((Class<?>) type.getType()));
  }

  private static Stream<Class<?>> streamRecords(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(Schema::streamRecords);
  }

  private record Comparison(
      Schema writer,
      Schema reader,
      boolean isWriterLater,
      Set<List<String>> visitedPairs,
      List<String> problems) {

    void compareTypes(String usage, String written, String read) {
      if (written.matches("[+?*].*") && read.startsWith(written.substring(0, 1))) {
        compareTypes(usage, written.substring(1), read.substring(1));
      } else if (writer.records.containsKey(written) && reader.records.containsKey(read)) {
        if (visitedPairs.add(List.of(written, read))) {
          compareRecords(read, writer.records.get(written), reader.records.get(read));
          compareOrder(read, writer.getComponentNames(written), reader.getComponentNames(read));
        }
      } else if (writer.alternatives.containsKey(written)
          && reader.alternatives.containsKey(read)) {
        compareAlternatives(read, writer.alternatives.get(written), reader.alternatives.get(read));
      } else if (!written.equals(read) || reader.isDeclared(read) || writer.isDeclared(written)) {
        problems.add("%s is written as %s, but read as %s".formatted(usage, written, read));
      }
    }

    private void compareRecords(String name, List<String> written, List<String> read) {
      if (written.size() > read.size() && !canSkip(written.subList(read.size(), written.size()))) {
        problems.add("%s has %d of %d components".formatted(name, read.size(), written.size()));
      }
      for (int index = 0; index < read.size(); index++) {
        String usage = "%s[%d]".formatted(name, index);
        if (index < written.size()) {
          compareTypes(usage, written.get(index), read.get(index));
        } else if (reader.isDeclared(read.get(index).replace("+", ""))) {
          problems.add(usage + " is not written and has no default");
        }
      }
    }

    /** A component may be renamed, but not take the name of one at another index. */
    private void compareOrder(String name, List<String> written, List<String> read) {
      for (int index = 0; index < written.size(); index++) {
        int readIndex = read.indexOf(written.get(index));
        if (readIndex >= 0 && readIndex != index) {
          problems.add(
              "%s.%s is written at index=%d, but read at index=%d"
                  .formatted(name, written.get(index), index, readIndex));
        }
      }
    }

    private void compareAlternatives(
        String name, Map<String, String> written, Map<String, String> read) {
      written.forEach(
          (tag, type) -> {
            if (read.containsKey(tag)) {
              compareTypes(tag, type, read.get(tag));
            } else if (!canSkip(writer.records.getOrDefault(type, List.of()))) {
              problems.add("%s lacks %s".formatted(name, tag));
            }
          });
    }

    private boolean canSkip(List<String> components) {
      return isWriterLater && components.stream().allMatch(component -> component.startsWith("+"));
    }
  }

  private List<String> getComponentNames(String recordName) {
    return componentNames == null ? List.of() : requireNonNull(componentNames.get(recordName));
  }

  private boolean isDeclared(String name) {
    return records.containsKey(name) || alternatives.containsKey(name);
  }
}
