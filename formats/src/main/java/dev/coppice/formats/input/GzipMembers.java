package dev.coppice.formats.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Decodes all members of a gzip file, which may end with zero bytes. The JDK's decoder takes a
 * damaged header of a later member for the end of the file, and that of Commons Compress refuses
 * the padding. Each failure is a {@link ZipException}.
 */
final class GzipMembers extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  private final BufferedInputStream input;

  /** Leaves {@code input} just after the member's last byte. */
  private InputStream member;

  GzipMembers(InputStream file) throws IOException {
    input = new BufferedInputStream(file, BUFFER_BYTES);
    try {
      member = openMember(input);
    } catch (IOException e) {
      input.close();
      throw createError(e);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    try {
      int count = member.read(buffer, offset, length);
      while (count < 0 && hasNextMember()) {
        member.close();
        member = openMember(input);
        count = member.read(buffer, offset, length);
      }
      return count;
    } catch (IOException e) {
      throw createError(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (input) {
      member.close();
    }
  }

  private boolean hasNextMember() throws IOException {
    input.mark(1);
    int value = input.read();
    if (value > 0) {
      input.reset();
      return true;
    }
    while (value == 0) {
      value = input.read();
    }
    if (value > 0) {
      throw new ZipException("data follows the zero bytes after a gzip member");
    }
    return false;
  }

  private static InputStream openMember(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(CloseShieldInputStream.wrap(input))
        .get();
  }

  private static ZipException createError(IOException cause) {
    return new ZipException(TextValues.describeRootCause(cause));
  }
}
