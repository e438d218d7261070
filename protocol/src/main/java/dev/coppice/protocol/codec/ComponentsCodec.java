package dev.coppice.protocol.codec;

import org.jspecify.annotations.Nullable;

/** Records: the component count, then the components in declaration order. */
final class ComponentsCodec implements ValueCodec {
  private final Class<?> type;
  private final Member[] members;

  /** Composed on first use, because most processes use few of the types. A race is benign. */
  private @Nullable RecordHandles handles;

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
    try {
      getHandles().writer().invokeExact(value, output, depth + 1);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable cause) {
      throw createAccessFailure(cause);
    }
  }

  @Override
  public Object read(Input input, int depth) {
    if (depth >= MAX_DEPTH) {
      throw new MalformedDataException(describeExcessDepth());
    }
    int componentCount = input.readLength();
    Object value;
    try {
      value = (Object) getHandles().reader().invokeExact(input, depth + 1, componentCount);
    } catch (MalformedDataException | Error unchecked) {
      throw unchecked;
    } catch (RuntimeException cause) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(type.getSimpleName(), cause.getMessage()), cause);
    } catch (Throwable cause) {
      throw createAccessFailure(cause);
    }
    if (componentCount > members.length) {
      input.skipAddedComponents(componentCount - members.length, type.getSimpleName());
    }
    return value;
  }

  private String describeExcessDepth() {
    return "%s is nested in more than %d records".formatted(type.getSimpleName(), MAX_DEPTH);
  }

  private IllegalStateException createAccessFailure(Throwable cause) {
    return new IllegalStateException("cannot access the components of " + type.getName(), cause);
  }

  private RecordHandles getHandles() throws ReflectiveOperationException {
    RecordHandles current = handles;
    if (current == null) {
      current = RecordHandles.compose(type, members);
      handles = current;
    }
    return current;
  }
}
