package dev.coppice.formats.npy;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes a little-endian, row-major .npy file of a known shape. Threads may write disjoint ranges
 * concurrently; the caller writes every element before it closes the writer.
 */
public final class NpyWriter implements Closeable {
  private final FileChannel channel;
  private final NpyType type;
  private final long elementCount;
  private final int dataOffset;

  /** Creates or replaces the file at {@code path}. */
  public NpyWriter(Path path, NpyType type, long... shape) throws IOException {
    byte[] header = NpyHeader.encode(type, shape);
    this.type = type;
    this.elementCount = Arrays.stream(shape).reduce(1, Math::multiplyExact);
    this.dataOffset = header.length;
    this.channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
    writeFully(ByteBuffer.wrap(header), 0);
  }

  /** Writes {@code values} to a float32 array, starting at the flat index {@code firstIndex}. */
  public void writeFloats(long firstIndex, float[] values) throws IOException {
    ByteBuffer buffer = allocateBuffer(firstIndex, values.length, type == NpyType.FLOAT32);
    buffer.asFloatBuffer().put(values);
    writeElements(buffer, firstIndex);
  }

  /** Writes {@code values} to an int64 or uint64 array, starting at {@code firstIndex}. */
  public void writeLongs(long firstIndex, long[] values) throws IOException {
    ByteBuffer buffer =
        allocateBuffer(firstIndex, values.length, type == NpyType.INT64 || type == NpyType.UINT64);
    buffer.asLongBuffer().put(values);
    writeElements(buffer, firstIndex);
  }

  /** Writes {@code values} to a uint8 array, starting at {@code firstIndex}. */
  public void writeBytes(long firstIndex, byte[] values) throws IOException {
    writeElements(
        allocateBuffer(firstIndex, values.length, type == NpyType.UINT8).put(0, values),
        firstIndex);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteBuffer allocateBuffer(long firstIndex, int count, boolean isTypeCompatible) {
    if (!isTypeCompatible) {
      throw new IllegalArgumentException("the values do not have dtype=" + type);
    }
    Objects.checkFromIndexSize(firstIndex, count, elementCount);
    return ByteBuffer.allocate(count * type.getByteCount()).order(LITTLE_ENDIAN);
  }

  private void writeElements(ByteBuffer buffer, long firstIndex) throws IOException {
    writeFully(buffer, dataOffset + firstIndex * type.getByteCount());
  }

  private void writeFully(ByteBuffer buffer, long position) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
  }
}
