package dev.coppice.formats.npy;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * Writes a little-endian, row-major .npy file whose row count is known only at the end. Padding
 * gives the header the same length for every row count, so {@link #finishFile} rewrites it in
 * place.
 */
public final class NpyAppender implements Closeable {
  private static final int READ_BUFFER_BYTES = 1 << 20;

  private final Path path;
  private final RandomAccessFile file;
  private final NpyType type;
  private final long[] rowShape;
  private final CRC32C elementChecksum = new CRC32C();
  private long elementCount;

  /** Creates or replaces a file with one axis, or with two if a column count is given. */
  public NpyAppender(Path path, NpyType type, long... rowShape) throws IOException {
    this.path = path;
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

  /** Appends bytes after the last element. NumPy ignores them, and the checksum covers them. */
  public void appendTrailingBytes(byte[] bytes) throws IOException {
    file.write(bytes);
    elementChecksum.update(bytes);
  }

  /**
   * Completes the file, makes it durable and returns its CRC32C. It reads the file back, and throws
   * unless that has the appended elements.
   */
  public int finishFile() throws IOException {
    var fileChecksum = new CRC32C();
    fileChecksum.update(writeHeader());
    file.getFD().sync();
    var storedChecksum = new CRC32C();
    var buffer = new byte[READ_BUFFER_BYTES];
    for (int count = file.read(buffer); count >= 0; count = file.read(buffer)) {
      fileChecksum.update(buffer, 0, count);
      storedChecksum.update(buffer, 0, count);
    }
    if (storedChecksum.getValue() != elementChecksum.getValue()) {
      throw new IOException(path + ": the file does not contain the bytes that were written to it");
    }
    return (int) fileChecksum.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void appendElements(byte[] bytes) throws IOException {
    appendTrailingBytes(bytes);
    elementCount += bytes.length / type.getByteCount();
  }

  private byte[] writeHeader() throws IOException {
    long rowCount = elementCount / Arrays.stream(rowShape).reduce(1, Math::multiplyExact);
    byte[] header =
        NpyHeader.encode(
            type, LongStream.concat(LongStream.of(rowCount), Arrays.stream(rowShape)).toArray());
    file.seek(0);
    file.write(header);
    return header;
  }
}
