package dev.coppice.protocol.codec;

import org.jspecify.annotations.Nullable;

/** Records: the component count, then the components in declaration order. */
final class ComponentsCodec implements ValueCodec {
  private final Class<?> type;
  private final Member[] members;

  /**
   * Generated on first use, because most processes use few of the types. A race is benign: the
   * object has no state.
   */
  private @Nullable ComponentAccessor accessor;

  /** The caller fills {@code members} afterwards, so that they can refer to this codec. */
  ComponentsCodec(Class<?> type, Member[] members) {
    this.type = type;
    this.members = members;
  }

  @Override
  public void write(Object value, Output output, int depth) {
    if (depth >= MAX_DEPTH) {
      throw new IllegalArgumentException(describeExcessDepth());
    }
    output.writeLength(members.length);
    getAccessor().writeComponents(value, members, output, depth + 1);
  }

  @Override
  public Object read(Input input, int depth) {
    if (depth >= MAX_DEPTH) {
      throw new MalformedDataException(describeExcessDepth());
    }
    int componentCount = input.readLength();
    if (componentCount > members.length) {
      throw new MalformedDataException(
          "%s has componentCount=%d, but this version knows %d components"
              .formatted(type.getSimpleName(), componentCount, members.length));
    }
    ComponentAccessor current = getAccessor();
    try {
      return current.readRecord(componentCount, members, input, depth + 1);
    } catch (MalformedDataException malformed) {
      throw malformed;
    } catch (RuntimeException cause) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(type.getSimpleName(), cause.getMessage()), cause);
    }
  }

  private String describeExcessDepth() {
    return "%s is nested in more than %d records".formatted(type.getSimpleName(), MAX_DEPTH);
  }

  private ComponentAccessor getAccessor() {
    ComponentAccessor current = accessor;
    if (current == null) {
      current = AccessorGenerator.generateAccessor(type);
      accessor = current;
    }
    return current;
  }
}
