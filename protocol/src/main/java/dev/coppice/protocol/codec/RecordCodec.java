package dev.coppice.protocol.codec;

import dev.coppice.protocol.schema.Added;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * Encodes a record, or a sealed interface of records, as its declaration describes it. Thread-safe.
 *
 * <p>A component may be a primitive or its wrapper, a string, an enum, a primitive array, a record,
 * a sealed interface of records or a {@code List} of any of these, and may be {@code @Nullable}.
 * Types may be recursive. The layout is in {@code docs/formats.md}.
 *
 * <p>Old data stays readable after adding or reordering enum constants and permitted records,
 * renaming components, and appending a component that has a default: null, zero, false or empty.
 * Renaming an enum constant or a permitted record changes its tag.
 *
 * <p>An earlier release reads new data as long as each {@link Added} component has its default.
 */
public final class RecordCodec<T> {
  /** Growing a new buffer for each log entry costs more than encoding the entry. */
  private static final ThreadLocal<ByteBuf> SCRATCH_BUFFER =
      ThreadLocal.withInitial(Unpooled::buffer);

  private static final int MAX_SCRATCH_BYTES = 256 << 10;

  private final Class<T> type;
  private final ValueCodec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    codec = new CodecBuilder().getCodec(type, "the root");
  }

  /**
   * Derives a codec by reflection; keep the result in a constant.
   *
   * @throws IllegalArgumentException if {@code type} reaches an unsupported type or two tags
   *     collide
   */
  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  public byte[] encode(T value) {
    ByteBuf output = SCRATCH_BUFFER.get().clear();
    try {
      write(value, output);
      return ByteBufUtil.getBytes(output);
    } finally {
      if (output.capacity() > MAX_SCRATCH_BYTES) {
        SCRATCH_BUFFER.remove();
      }
    }
  }

  /**
   * Decodes all of {@code bytes}.
   *
   * @throws MalformedDataException unless they are exactly one valid value
   */
  public T decode(byte[] bytes) {
    var input = new Input(Unpooled.wrappedBuffer(bytes), Integer.MAX_VALUE, false);
    T value = type.cast(codec.read(input, 0));
    input.checkConsumed();
    return value;
  }

  /** Appends {@code value} to {@code buffer}, which must not be a composite buffer. */
  public void write(T value, ByteBuf buffer) {
    var output = new Output(buffer);
    codec.write(value, output, 0);
    output.finish();
  }

  /**
   * Consumes one value from {@code buffer}.
   *
   * @throws MalformedDataException unless the readable bytes start with a valid value
   */
  public T read(ByteBuf buffer) {
    var input = new Input(buffer, Integer.MAX_VALUE, false);
    T value = type.cast(codec.read(input, 0));
    buffer.skipBytes(input.getPosition());
    return value;
  }

  /**
   * Returns whether {@code component} or its record is {@link Added}. A module that does not depend
   * on this one declares its own annotation of that name.
   */
  public static boolean isAdded(RecordComponent component) {
    return component.getDeclaringRecord().isAnnotationPresent(Added.class)
        || Arrays.stream(component.getAnnotations())
            .anyMatch(
                annotation ->
                    annotation
                        .annotationType()
                        .getSimpleName()
                        .equals(Added.class.getSimpleName()));
  }
}
