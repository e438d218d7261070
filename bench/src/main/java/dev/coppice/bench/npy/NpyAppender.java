package dev.coppice.bench.npy;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Writes a little-endian, row-major .npy file whose row count is known only at the end. Padding
 * gives the header the same length for every row count, so {@link #close} rewrites it in place.
 */
public final class NpyAppender implements Closeable {
  private final RandomAccessFile file;
  private final NpyType type;
  private final long[] rowShape;
  private long elementCount;

  /** Creates or replaces a file with one axis, or with two if a column count is given. */
  public NpyAppender(Path path, NpyType type, long... rowShape) throws IOException {
    this.type = type;
    this.rowShape = rowShape.clone();
    file = new RandomAccessFile(path.toFile(), "rw");
    file.setLength(0);
    writeHeader();
  }

  /** Appends whole rows to a float32 array. */
  public void appendFloats(float[] values) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Float.BYTES).order(LITTLE_ENDIAN);
    buffer.asFloatBuffer().put(values);
    appendElements(buffer.array());
  }

  /** Appends whole rows to an int64 or uint64 array. */
  public void appendLongs(long[] values) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES).order(LITTLE_ENDIAN);
    buffer.asLongBuffer().put(values);
    appendElements(buffer.array());
  }

  @Override
  public void close() throws IOException {
    try (file) {
      writeHeader();
    }
  }

  private void appendElements(byte[] bytes) throws IOException {
    file.write(bytes);
    elementCount += bytes.length / type.getByteCount();
  }

  private void writeHeader() throws IOException {
    long rowCount = elementCount / Arrays.stream(rowShape).reduce(1, Math::multiplyExact);
    file.seek(0);
    file.write(
        NpyHeader.encode(
            type, LongStream.concat(LongStream.of(rowCount), Arrays.stream(rowShape)).toArray()));
  }
}
