package dev.coppice.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * One composed method handle per direction for a record type, which the JIT compiler inlines as a
 * whole; see journal/record-codec.md.
 *
 * @param writer {@code (Object value, Output output, int depth) -> void}
 * @param reader {@code (Input input, int depth, int componentCount) -> Object}
 */
record RecordHandles(MethodHandle writer, MethodHandle reader) {
  static RecordHandles compose(Class<?> type, Member[] members)
      throws ReflectiveOperationException {
    Lookup lookup = MethodHandles.lookup();
    MethodHandle writeMember =
        lookup.findVirtual(
            Member.class, "write", methodType(void.class, Object.class, Output.class, int.class));
    MethodHandle readMember =
        lookup.findVirtual(
            Member.class,
            "readComponent",
            methodType(Object.class, int.class, Input.class, int.class, int.class));
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);

    MethodHandle writer = MethodHandles.empty(writeMember.type().dropParameterTypes(0, 1));
    MethodHandle reader = lookup.unreflectConstructor(constructor);
    reader = reader.asType(reader.type().generic());
    reader = MethodHandles.dropArguments(reader, members.length, Input.class, int.class, int.class);
    // The handle that is folded last runs first.
    for (int index = members.length - 1; index >= 0; index--) {
      Method accessor = components[index].getAccessor();
      accessor.setAccessible(true);
      MethodHandle getter =
          lookup.unreflect(accessor).asType(methodType(Object.class, Object.class));
      writer =
          MethodHandles.foldArguments(
              writer, MethodHandles.filterArguments(writeMember.bindTo(members[index]), 0, getter));
      reader =
          MethodHandles.foldArguments(
              reader, index, MethodHandles.insertArguments(readMember, 0, members[index], index));
    }
    return new RecordHandles(writer, reader);
  }
}
