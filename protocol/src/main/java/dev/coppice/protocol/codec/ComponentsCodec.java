package dev.coppice.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records: the component count, then the components in declaration order. */
final class ComponentsCodec implements ValueCodec {
  private record Handles(MethodHandle constructor, MethodHandle[] accessors) {}

  private final Class<?> type;
  private final Member[] members;

  /**
   * Created on first use, because most processes use few of the types. A race is benign: the fields
   * of {@link Handles} are final.
   */
  private @Nullable Handles handles;

  /** The caller fills {@code members} afterwards, so that they can refer to this codec. */
  ComponentsCodec(Class<?> type, Member[] members) {
    this.type = type;
    this.members = members;
  }

  @Override
  public void write(Object value, ByteBuf output, int depth) {
    if (depth >= MAX_DEPTH) {
      throw new IllegalArgumentException(describeExcessDepth());
    }
    MethodHandle[] accessors = getHandles().accessors();
    Lengths.write(members.length, output);
    for (int index = 0; index < members.length; index++) {
      members[index].write(getComponent(accessors[index], value), output, depth + 1);
    }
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
    @Nullable Object[] components = new Object[members.length];
    for (int index = 0; index < members.length; index++) {
      components[index] =
          index < componentCount
              ? members[index].read(input, depth + 1)
              : members[index].getDefault();
    }
    MethodHandle constructor = getHandles().constructor();
    try {
      return (Object) constructor.invokeExact(components);
    } catch (Error error) {
      throw error;
    } catch (Throwable cause) {
      throw new MalformedDataException(
          "invalid %s: %s".formatted(type.getSimpleName(), cause.getMessage()), cause);
    }
  }

  private @Nullable Object getComponent(MethodHandle accessor, Object value) {
    try {
      return (Object) accessor.invokeExact(value);
    } catch (Error error) {
      throw error;
    } catch (Throwable cause) {
      throw new IllegalStateException("an accessor of %s failed".formatted(type.getName()), cause);
    }
  }

  private String describeExcessDepth() {
    return "%s is nested in more than %d records".formatted(type.getSimpleName(), MAX_DEPTH);
  }

  private Handles getHandles() {
    Handles current = handles;
    if (current == null) {
      current = createHandles();
      handles = current;
    }
    return current;
  }

  private Handles createHandles() {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    try {
      var accessors = new MethodHandle[components.length];
      for (int index = 0; index < components.length; index++) {
        Method accessor = components[index].getAccessor();
        accessor.setAccessible(true);
        accessors[index] = lookup.unreflect(accessor).asType(MethodType.genericMethodType(1));
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      MethodHandle spreader =
          lookup
              .unreflectConstructor(constructor)
              .asType(MethodType.genericMethodType(components.length))
              .asSpreader(Object[].class, components.length);
      return new Handles(spreader, accessors);
    } catch (ReflectiveOperationException cause) {
      throw new IllegalStateException("cannot access the components of " + type.getName(), cause);
    }
  }
}
