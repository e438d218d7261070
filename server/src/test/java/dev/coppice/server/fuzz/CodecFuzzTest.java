package dev.coppice.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.coppice.protocol.codec.MalformedDataException;
import dev.coppice.protocol.codec.RecordCodec;
import java.lang.management.ManagementFactory;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fuzzes the record codec with random values of everything that a node sends or logs. */
class CodecFuzzTest {
  private static final int MUTATIONS_PER_VALUE = 10;

  /** Far more than any small input needs, and far less than a trusted length would allocate. */
  private static final long MAX_ALLOCATED_BYTES = 4 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private SplittableRandom random;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "protocol.message.ClientMessage",
        "server.message.NodeMessage",
        "server.persistence.WalRecord",
        "server.cell.CellCommand",
        "server.idshard.ShardBatch",
        "server.directory.DirectoryUpdate"
      })
  void damagedInputIsMalformedOrAValidValue(String typeName) throws ReflectiveOperationException {
    fuzzType(Class.forName("dev.coppice." + typeName));
  }

  private <T> void fuzzType(Class<T> type) throws ReflectiveOperationException {
    RecordCodec<T> codec = RecordCodec.of(type);
    int decodedCount = 0;
    int malformedCount = 0;
    for (int seed = 0; seed < ByteMutator.SEED_COUNT; seed++) {
      random = new SplittableRandom(seed);
      byte[] valid;
      try {
        valid = codec.encode(type.cast(generateValue(type)));
      } catch (InvocationTargetException _) {
        // A constructor refused the random components.
        continue;
      }
      assertThat(codec.encode(codec.decode(valid))).as("seed %d", seed).isEqualTo(valid);
      for (int count = 0; count < MUTATIONS_PER_VALUE; count++) {
        byte[] damaged = ByteMutator.mutateBytes(valid, random);
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        try {
          byte[] canonical = codec.encode(codec.decode(damaged));
          assertThat(codec.encode(codec.decode(canonical)))
              .as("seed %d", seed)
              .isEqualTo(canonical);
          decodedCount++;
        } catch (MalformedDataException _) {
          malformedCount++;
        }
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
            .as("allocated bytes, seed %d", seed)
            .isLessThan(MAX_ALLOCATED_BYTES);
      }
    }
    assertThat(decodedCount).isGreaterThan(ByteMutator.SEED_COUNT / 10);
    assertThat(malformedCount).isGreaterThan(ByteMutator.SEED_COUNT);
  }

  private Object generateComponent(AnnotatedType type) throws ReflectiveOperationException {
    if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
      return null;
    }
    if (type instanceof AnnotatedParameterizedType list) {
      var elements = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        elements.add(generateComponent(list.getAnnotatedActualTypeArguments()[0]));
      }
      return elements;
    }
    return generateValue((Class<?>) type.getType());
  }

  private Object generateValue(Class<?> type) throws ReflectiveOperationException {
    if (type.isEnum()) {
      return pickElement(type.getEnumConstants());
    }
    if (type.isInterface()) {
      return generateValue(pickElement(type.getPermittedSubclasses()));
    }
    if (type.isArray()) {
      Object array = Array.newInstance(type.getComponentType(), random.nextInt(4));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, generateValue(type.getComponentType()));
      }
      return array;
    }
    if (type.isRecord()) {
      RecordComponent[] components = type.getRecordComponents();
      var arguments = new Object[components.length];
      for (int index = 0; index < arguments.length; index++) {
        arguments[index] = generateComponent(components[index].getAnnotatedType());
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    }
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    List<Object> scalars =
        List.of(
            bits,
            (int) bits,
            (short) bits,
            (byte) bits,
            (float) bits,
            (double) bits,
            bits < 0,
            "größe" + bits);
    Class<?> boxedType =
        type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0).getClass() : type;
    return scalars.stream().filter(boxedType::isInstance).findFirst().orElseThrow();
  }

  private <T> T pickElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
