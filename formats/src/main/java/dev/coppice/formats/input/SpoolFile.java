package dev.coppice.formats.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;

/**
 * A temporary file that is written once and then mapped. The JDK unlinks it on opening, so a killed
 * process leaves at most an empty file. Numbers are little-endian.
 */
public final class SpoolFile extends OutputStream {
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(LITTLE_ENDIAN);

  private static final SpoolPool POOL = new SpoolPool();

  private final FileChannel channel;
  private final boolean isPooled;
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16).order(LITTLE_ENDIAN);

  public SpoolFile() throws IOException {
    channel = openTemporaryFile();
    isPooled = true;
  }

  /** Replaces the file that a killed process has left at {@code path}. */
  public SpoolFile(Path path) throws IOException {
    Files.deleteIfExists(path);
    channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    isPooled = false;
  }

  static FileChannel openTemporaryFile() throws IOException {
    return FileChannel.open(Files.createTempFile("coppice-", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  static MemorySegment copyAndMap(InputStream input) throws IOException {
    try (var file = new SpoolFile()) {
      input.transferTo(Channels.newOutputStream(file.channel));
      return file.mapContent();
    }
  }

  @Override
  public void write(int value) throws IOException {
    reserveBytes(1).put((byte) value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int start = 0; start < length; start += buffer.capacity()) {
      int count = Math.min(buffer.capacity(), length - start);
      reserveBytes(count).put(bytes, offset + start, count);
    }
  }

  void appendFloat(float value) throws IOException {
    reserveBytes(Float.BYTES).putFloat(value);
  }

  public void appendLong(long value) throws IOException {
    reserveBytes(Long.BYTES).putLong(value);
  }

  /** Returns the content, which stays readable after {@link #close}. */
  public MemorySegment mapContent() throws IOException {
    flushBuffer();
    return isPooled && channel.size() <= SpoolPool.MAX_CONTENT_BYTES
        ? POOL.copyAndMap(channel)
        : channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
  }

  /** Returns the function from an index to the value that {@link #appendLong} stored there. */
  public LongUnaryOperator mapLongs() throws IOException {
    MemorySegment content = mapContent();
    return index -> content.getAtIndex(LONG, index);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteBuffer reserveBytes(int byteCount) throws IOException {
    if (buffer.remaining() < byteCount) {
      flushBuffer();
    }
    return buffer;
  }

  private void flushBuffer() throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
    buffer.clear();
  }
}
