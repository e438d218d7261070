package dev.coppice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
  sealed interface Tree {}

  record Leaf(
      ErrorCode code,
      String text,
      float @Nullable [] vector,
      List<long[]> groups,
      double weight,
      boolean[] flags)
      implements Tree {}

  record Branch(List<Tree> children, @Nullable Long label) implements Tree {}

  record Version1(int count) {}

  record Version2(int count, long[] ids, @Nullable Leaf leaf) {}

  record Empty() {}

  private record Primitives(
      boolean flag,
      byte tiny,
      short small,
      char letter,
      int count,
      long id,
      float ratio,
      double weight) {}

  record Positive(int count) {
    Positive {
      if (count <= 0) {
        throw new IllegalArgumentException("count=%d is not positive".formatted(count));
      }
    }
  }

  sealed interface Colliding {}

  record Aa() implements Colliding {}

  record BB() implements Colliding {}

  private static final RecordCodec<Tree> CODEC = RecordCodec.of(Tree.class);
  private static final Tree TREE =
      new Branch(
          List.of(
              new Branch(List.of(), -1L),
              new Leaf(
                  ErrorCode.NOT_FOUND,
                  "größe",
                  new float[] {1e38f, Float.MIN_VALUE},
                  List.of(new long[200], new long[] {-1}),
                  0.5,
                  new boolean[] {true})),
          null);

  @Test
  void decodesWhatItEncodes() {
    assertThat(CODEC.decode(CODEC.encode(TREE))).usingRecursiveComparison().isEqualTo(TREE);
  }

  @Test
  void givesAppendedComponentsTheirDefaults() {
    byte[] bytes = RecordCodec.of(Version1.class).encode(new Version1(7));
    assertThat(RecordCodec.of(Version2.class).decode(bytes))
        .usingRecursiveComparison()
        .isEqualTo(new Version2(7, new long[0], null));
  }

  @Test
  void encodesPrimitivesAtFullWidthInLittleEndianOrder() {
    var codec = RecordCodec.of(Primitives.class);
    var value = new Primitives(true, (byte) -2, (short) 3, 'a', 5, 6, 1f, -2d);
    assertThat(codec.encode(value))
        .asHexString()
        .isEqualTo("0801FE030061000500000006000000000000000000803F00000000000000C0");
    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }

  @Test
  void givesAppendedPrimitivesZero() {
    byte[] bytes = RecordCodec.of(Empty.class).encode(new Empty());
    assertThat(RecordCodec.of(Primitives.class).decode(bytes))
        .isEqualTo(new Primitives(false, (byte) 0, (short) 0, (char) 0, 0, 0, 0, 0));
  }

  @Test
  void reportsAFailedConstructorAsMalformed() {
    byte[] bytes = RecordCodec.of(Version1.class).encode(new Version1(-1));
    assertThatThrownBy(() -> RecordCodec.of(Positive.class).decode(bytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("invalid Positive: count=-1 is not positive");
  }

  @Test
  void refusesCollidingTags() {
    assertThatThrownBy(() -> RecordCodec.of(Colliding.class)).hasMessageContaining("same tag");
  }

  @Test
  void refusesDeepNesting() {
    ByteBuf bytes = Unpooled.buffer();
    for (int depth = 0; depth < 100_000; depth++) {
      bytes.writeIntLE("Branch".hashCode()).writeByte(2).writeByte(1);
    }
    assertThatThrownBy(() -> CODEC.read(bytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("nested");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mutatedInputDecodesOrIsMalformed(long seed) {
    var random = new Random(seed);
    byte[] valid = CODEC.encode(TREE);
    int malformedCount = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] bytes =
          Arrays.copyOf(
              valid, random.nextBoolean() ? valid.length : random.nextInt(1, valid.length));
      bytes[random.nextInt(Math.min(bytes.length, 64))] = (byte) random.nextInt();
      try {
        assertThat(CODEC.decode(bytes)).isNotNull();
      } catch (MalformedDataException _) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isBetween(2500, 4999);
  }
}
