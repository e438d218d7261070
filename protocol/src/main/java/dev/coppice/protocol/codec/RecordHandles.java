package dev.coppice.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/**
 * One composed method handle per direction for a record type, which the JIT compiler inlines as a
 * whole.
 *
 * @param writer {@code (Object value, Output output, int depth) -> void}
 * @param reader {@code (Input input, int depth, int componentCount) -> Object}
 */
record RecordHandles(MethodHandle writer, MethodHandle reader) {
  /** The methods of {@link Member} by result. The most frequent primitives are not boxed. */
  private static final Map<Class<?>, String> READER_NAMES =
      Map.of(
          Object.class, "readComponent",
          boolean.class, "readBoolean",
          int.class, "readInt",
          long.class, "readLong",
          double.class, "readDouble");

  static RecordHandles compose(Class<?> type, Member[] members)
      throws ReflectiveOperationException {
    Lookup lookup = MethodHandles.lookup();
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);

    MethodHandle writer =
        MethodHandles.empty(methodType(void.class, Object.class, Output.class, int.class));
    MethodHandle reader = lookup.unreflectConstructor(constructor);
    reader = reader.asType(reader.type().changeReturnType(Object.class));
    reader = MethodHandles.dropArguments(reader, members.length, Input.class, int.class, int.class);
    // The handle that is folded last runs first.
    for (int index = members.length - 1; index >= 0; index--) {
      Method accessor = components[index].getAccessor();
      accessor.setAccessible(true);
      Class<?> valueType = components[index].getType();
      MethodHandle getter = lookup.unreflect(accessor).asType(methodType(valueType, Object.class));
      writer =
          MethodHandles.foldArguments(
              writer,
              MethodHandles.filterArguments(createWriter(members[index], valueType), 0, getter));
      reader =
          MethodHandles.foldArguments(
              reader, index, createReader(members[index], index, valueType));
    }
    return new RecordHandles(writer, reader);
  }

  /** Returns {@code (valueType value, Output output, int depth) -> void}. */
  private static MethodHandle createWriter(Member member, Class<?> valueType)
      throws ReflectiveOperationException {
    Class<?> passedType = getPassedType(valueType);
    return MethodHandles.lookup()
        .findVirtual(
            Member.class, "write", methodType(void.class, passedType, Output.class, int.class))
        .bindTo(member)
        .asType(methodType(void.class, valueType, Output.class, int.class));
  }

  /** Returns {@code (Input input, int depth, int componentCount) -> valueType}. */
  private static MethodHandle createReader(Member member, int index, Class<?> valueType)
      throws ReflectiveOperationException {
    Class<?> passedType = getPassedType(valueType);
    MethodHandle reader =
        MethodHandles.lookup()
            .findVirtual(
                Member.class,
                READER_NAMES.get(passedType),
                methodType(passedType, int.class, Input.class, int.class, int.class));
    return MethodHandles.insertArguments(reader, 0, member, index)
        .asType(methodType(valueType, Input.class, int.class, int.class));
  }

  private static Class<?> getPassedType(Class<?> valueType) {
    return READER_NAMES.containsKey(valueType) ? valueType : Object.class;
  }
}
