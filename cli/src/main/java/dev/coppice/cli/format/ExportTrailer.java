package dev.coppice.cli.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * The bytes after the elements of an exported .npy file, which NumPy ignores. They tell an import
 * that the vectors have an ids file, and let it detect corruption and an ids file from another
 * export.
 *
 * <pre>
 * CRC32C of the preceding bytes u32 | CRC32C of the ids file u32 | version u32 | "COPPICE-EXPORT"
 * </pre>
 *
 * Integers are little-endian.
 */
record ExportTrailer(int vectorChecksum, int idChecksum) {
  private static final byte[] MAGIC = "COPPICE-EXPORT".getBytes(US_ASCII);
  private static final int VERSION = 1;
  private static final int BYTES = 3 * Integer.BYTES + MAGIC.length;

  /** Returns the ids file of an export: {@code backup.ids.npy} for {@code backup.npy}. */
  static Path getIdPath(Path vectorPath) {
    return vectorPath.resolveSibling(FilenameUtils.getBaseName(vectorPath.toString()) + ".ids.npy");
  }

  static void append(Path vectorPath, Path idPath) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(BYTES)
            .order(LITTLE_ENDIAN)
            .putInt(computeChecksum(vectorPath, Files.size(vectorPath)))
            .putInt(computeChecksum(idPath, Files.size(idPath)))
            .putInt(VERSION)
            .put(MAGIC);
    Files.write(vectorPath, buffer.array(), APPEND);
  }

  /** Returns the trailer of a .npy file, after it has verified the vectors, if there is one. */
  static Optional<ExportTrailer> read(Path vectorPath) throws IOException {
    long offset = Files.size(vectorPath) - BYTES;
    if (offset < 0) {
      return Optional.empty();
    }
    byte[] bytes;
    try (InputStream input = Files.newInputStream(vectorPath)) {
      input.skipNBytes(offset);
      bytes = input.readNBytes(BYTES);
    }
    if (!Arrays.equals(bytes, BYTES - MAGIC.length, BYTES, MAGIC, 0, MAGIC.length)) {
      return Optional.empty();
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    var trailer = new ExportTrailer(buffer.getInt(), buffer.getInt());
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "the export has version=%d; this release reads version=%d".formatted(version, VERSION));
    }
    if (computeChecksum(vectorPath, offset) != trailer.vectorChecksum) {
      throw new IllegalArgumentException("the export is corrupt: its checksum does not match");
    }
    return Optional.of(trailer);
  }

  /** Throws unless {@code idPath} is the ids file that was exported with these vectors. */
  void checkIds(Path idPath) throws IOException {
    if (!Files.exists(idPath)) {
      throw new IllegalArgumentException(
          "the file is an export, but its ids file %s is missing; pass --ids".formatted(idPath));
    }
    if (computeChecksum(idPath, Files.size(idPath)) != idChecksum) {
      throw new IllegalArgumentException(
          "ids file %s is corrupt or belongs to another export".formatted(idPath));
    }
  }

  private static int computeChecksum(Path path, long byteCount) throws IOException {
    try (var input =
        new CheckedInputStream(
            BoundedInputStream.builder().setPath(path).setMaxCount(byteCount).get(),
            new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return (int) input.getChecksum().getValue();
    }
  }
}
