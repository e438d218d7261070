package dev.coppice.protocol.codec;

import dev.coppice.protocol.message.Extensible;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sealed interfaces: the tag of the record's simple name, then the record. */
final class UnionCodec implements ValueCodec {
  private static final String EXTENDED_SUFFIX = "+4";

  private record Alternative(Class<?> type, int tag, int extendedTag, ValueCodec codec) {
    @Override
    public String toString() {
      return type.getName();
    }
  }

  private final String typeName;
  private final Map<Class<?>, Alternative> alternativesByType = new HashMap<>();
  private final TagTable<Alternative> alternativesByTag;

  UnionCodec(String typeName) {
    this.typeName = typeName;
    alternativesByTag = new TagTable<>(typeName);
  }

  /** Adds a record, unless another branch of the hierarchy has already added it. */
  void add(Class<?> type, ValueCodec codec) {
    String extendedName = type.getSimpleName() + EXTENDED_SUFFIX;
    var alternative =
        new Alternative(
            type,
            TagTable.computeTag(type.getSimpleName()),
            TagTable.computeTag(extendedName),
            codec);
    if (alternativesByType.putIfAbsent(type, alternative) == null) {
      alternativesByTag.add(type.getSimpleName(), alternative);
      if (Extensible.class.isAssignableFrom(type)) {
        alternativesByTag.add(extendedName, alternative);
      }
    }
  }

  @Nullable Class<?> findType(int tag) {
    return alternativesByTag.contains(tag) ? alternativesByTag.get(tag).type() : null;
  }

  @Override
  public void write(Object value, Output output, int depth) {
    Alternative alternative = alternativesByType.get(value.getClass());
    if (alternative == null) {
      throw new IllegalArgumentException(
          "%s is not a known %s".formatted(value.getClass().getName(), typeName));
    }
    output.writeInt(
        value instanceof Extensible extensible && extensible.isExtended()
            ? alternative.extendedTag()
            : alternative.tag());
    alternative.codec().write(value, output, depth);
  }

  @Override
  public boolean skipUnknownValue(Input input) {
    if (!input.isMessage() || alternativesByTag.contains(input.peekInt())) {
      return false;
    }
    input.readInt();
    input.skipAddedComponents(input.readLength(), typeName);
    return true;
  }

  @Override
  public Object read(Input input, int depth) {
    return alternativesByTag.read(input).codec().read(input, depth);
  }
}
