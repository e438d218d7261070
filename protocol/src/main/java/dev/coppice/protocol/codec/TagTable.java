package dev.coppice.protocol.codec;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/**
 * The alternatives of an enum or a sealed interface by tag. A tag is {@link String#hashCode} of the
 * name, which the Java SE specification fixes, so adding or reordering alternatives changes no tag.
 */
final class TagTable<V> {
  private final String typeName;
  private final IntObjectMap<V> alternatives = new IntObjectHashMap<>();

  TagTable(String typeName) {
    this.typeName = typeName;
  }

  static int computeTag(String name) {
    return name.hashCode();
  }

  void add(String name, V alternative) {
    V previous = alternatives.put(computeTag(name), alternative);
    if (previous != null) {
      throw new IllegalArgumentException(
          "%s: %s and %s have the same tag; rename one".formatted(typeName, previous, alternative));
    }
  }

  V read(Input input) {
    return get(input.readInt());
  }

  boolean contains(int tag) {
    return alternatives.containsKey(tag);
  }

  V get(int tag) {
    V alternative = alternatives.get(tag);
    if (alternative == null) {
      throw new UnknownTagException(tag, typeName);
    }
    return alternative;
  }
}
