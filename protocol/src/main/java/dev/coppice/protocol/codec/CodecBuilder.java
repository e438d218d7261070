package dev.coppice.protocol.codec;

import static java.util.Map.entry;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the codecs of a type, and of every type that it reaches, from their declarations. */
final class CodecBuilder {
  private static final Map<Class<?>, ValueCodec> BUILT_IN_CODECS =
      Map.ofEntries(
          entry(boolean.class, ScalarCodec.BOOLEAN),
          entry(byte.class, ScalarCodec.BYTE),
          entry(short.class, ScalarCodec.SHORT),
          entry(char.class, ScalarCodec.CHAR),
          entry(int.class, ScalarCodec.INT),
          entry(long.class, ScalarCodec.LONG),
          entry(float.class, ScalarCodec.FLOAT),
          entry(double.class, ScalarCodec.DOUBLE),
          entry(String.class, ScalarCodec.STRING),
          entry(boolean[].class, ArrayCodec.BOOLEANS),
          entry(byte[].class, ArrayCodec.BYTES),
          entry(short[].class, ArrayCodec.SHORTS),
          entry(char[].class, ArrayCodec.CHARS),
          entry(int[].class, ArrayCodec.INTS),
          entry(long[].class, ArrayCodec.LONGS),
          entry(float[].class, ArrayCodec.FLOATS),
          entry(double[].class, ArrayCodec.DOUBLES));

  /** A codec is entered before its members are built, which ends the recursion on a cycle. */
  private final Map<Class<?>, ValueCodec> codecs = new HashMap<>(BUILT_IN_CODECS);

  /** Returns the codec of {@code type}; {@code usage} names the declaration in an error message. */
  ValueCodec getCodec(Class<?> type, String usage) {
    ValueCodec known = codecs.get(MethodType.methodType(type).unwrap().returnType());
    if (known != null) {
      return known;
    }
    if (type.isEnum()) {
      return register(type, new EnumCodec(type));
    }
    if (type.isRecord()) {
      return buildRecord(type);
    }
    if (isSealedInterface(type)) {
      UnionCodec union = register(type, new UnionCodec(type.getSimpleName()));
      addAlternatives(union, type);
      return union;
    }
    throw createUnsupportedType(usage, type.getTypeName());
  }

  /** Adds {@code type}, or the records below it if it is a sealed interface, to {@code union}. */
  void addAlternatives(UnionCodec union, Class<?> type) {
    if (type.isRecord()) {
      union.add(type, getCodec(type, type.getName()));
    } else if (isSealedInterface(type)) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        addAlternatives(union, subtype);
      }
    } else {
      throw new IllegalArgumentException(
          type.getName() + " is neither a record nor a sealed interface");
    }
  }

  private ValueCodec buildRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    var members = new Member[components.length];
    ValueCodec codec = register(type, new ComponentsCodec(type, members));
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      members[index] =
          buildMember(
              type.getSimpleName() + "." + component.getName(),
              component.getAnnotatedType(),
              RecordCodec.isAdded(component));
    }
    return codec;
  }

  private Member buildMember(String name, AnnotatedType type, boolean isAdded) {
    boolean isNullable = type.isAnnotationPresent(Nullable.class);
    if (type.getType() instanceof Class<?> plainType) {
      return new Member(name, getCodec(plainType, name), isNullable, isAdded);
    }
    if (type.getType() instanceof ParameterizedType genericType
        && genericType.getRawType().equals(List.class)) {
      AnnotatedType elementType =
          ((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments()[0];
      return new Member(
          name, new ListCodec(buildMember(name + "[]", elementType, false)), isNullable, isAdded);
    }
    throw createUnsupportedType(name, type.getType().getTypeName());
  }

  private <C extends ValueCodec> C register(Class<?> type, C codec) {
    codecs.put(type, codec);
    return codec;
  }

  private static boolean isSealedInterface(Class<?> type) {
    return type.isInterface() && type.isSealed();
  }

  private static IllegalArgumentException createUnsupportedType(String usage, String typeName) {
    return new IllegalArgumentException(
        "%s has the unsupported type %s".formatted(usage, typeName));
  }
}
