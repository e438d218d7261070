package dev.coppice.formats.export;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/**
 * The bytes after the elements of an exported .npy file, which NumPy ignores. They tell an import
 * that the vectors have an ids file, and let it detect corruption and an ids file from another
 * export.
 *
 * <pre>
 * CRC32C of the preceding bytes u32 | CRC32C of the ids file u32 | version u32 | "COPPICE-EXPORT"
 * </pre>
 *
 * Integers are little-endian. An export with payloads has version 2. Its payloads follow the
 * elements, one JSON object per line, and then their size as a u64. An export to a single file has
 * version 3, in which that size may be 0, and is followed by the two u64 of its {@link
 * ExportSource}.
 */
public record ExportTrailer(int vectorChecksum, int idChecksum, int version) {
  private static final byte[] MAGIC = "COPPICE-EXPORT".getBytes(US_ASCII);
  public static final int VERSION_WITHOUT_PAYLOADS = 1;
  public static final int VERSION_WITH_PAYLOADS = 2;
  public static final int VERSION_WITH_SOURCE = 3;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final int SOURCE_BYTES = 2 * Long.BYTES;
  private static final int MAX_BUFFER_BYTES = 1 << 24;
  public static final int BYTES = 3 * Integer.BYTES + MAGIC.length;

  /** Returns the ids file of an export: {@code backup.ids.npy} for {@code backup.npy}. */
  public static Path getIdPath(Path vectorPath) {
    return vectorPath.resolveSibling(FilenameUtils.getBaseName(vectorPath.toString()) + ".ids.npy");
  }

  public void appendTo(Path vectorPath) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(BYTES)
            .order(LITTLE_ENDIAN)
            .putInt(vectorChecksum)
            .putInt(idChecksum)
            .putInt(version)
            .put(MAGIC);
    Files.write(vectorPath, buffer.array(), APPEND);
  }

  public static boolean isPresent(MemorySegment file) {
    return file.byteSize() >= BYTES
        && file.asSlice(file.byteSize() - MAGIC.length).mismatch(MemorySegment.ofArray(MAGIC)) < 0;
  }

  /** Returns the trailer of a .npy file, after it has verified the vectors, if there is one. */
  public static Optional<ExportTrailer> read(MemorySegment file) {
    if (!isPresent(file)) {
      return Optional.empty();
    }
    ExportTrailer trailer = decodeTrailer(file);
    if (trailer.version < VERSION_WITHOUT_PAYLOADS || trailer.version > VERSION_WITH_SOURCE) {
      throw new IllegalArgumentException(
          "the export has version=%d; this release reads up to version=%d"
              .formatted(trailer.version, VERSION_WITH_SOURCE));
    }
    if (computeChecksum(file.asSlice(0, file.byteSize() - BYTES)) != trailer.vectorChecksum) {
      throw new IllegalArgumentException("the export is corrupt: its checksum does not match");
    }
    return Optional.of(trailer);
  }

  /** Returns the source that {@code file} records, without verifying the file. */
  public static @Nullable ExportSource findSource(MemorySegment file) {
    long offset = file.byteSize() - BYTES - SOURCE_BYTES;
    return offset >= 0 && isPresent(file) && decodeTrailer(file).version == VERSION_WITH_SOURCE
        ? new ExportSource(file.get(LONG, offset), file.get(LONG, offset + Long.BYTES))
        : null;
  }

  private static ExportTrailer decodeTrailer(MemorySegment file) {
    ByteBuffer buffer = file.asSlice(file.byteSize() - BYTES).asByteBuffer().order(LITTLE_ENDIAN);
    return new ExportTrailer(buffer.getInt(), buffer.getInt(), buffer.getInt());
  }

  /** Returns the .npy array of the verified {@code file}. */
  public MemorySegment getArray(MemorySegment file) {
    return file.asSlice(0, getPayloadEnd(file) - getPayloadLines(file).byteSize());
  }

  private long getPayloadEnd(MemorySegment file) {
    return file.byteSize()
        - BYTES
        - (version >= VERSION_WITH_PAYLOADS ? Long.BYTES : 0)
        - (version >= VERSION_WITH_SOURCE ? SOURCE_BYTES : 0);
  }

  /** Returns the payloads of the verified {@code file}, which are empty if no point has one. */
  public MemorySegment getPayloadLines(MemorySegment file) {
    long endOffset = getPayloadEnd(file);
    long byteCount =
        endOffset < 0 ? -1 : version == VERSION_WITHOUT_PAYLOADS ? 0 : file.get(LONG, endOffset);
    if (byteCount < 0 || byteCount > endOffset) {
      throw new IllegalArgumentException("the export is corrupt: its payloads do not fit the file");
    }
    return file.asSlice(endOffset - byteCount, byteCount);
  }

  /** Returns whether {@code idFile} was exported with these vectors. */
  public boolean matchesIds(MemorySegment idFile) {
    return computeChecksum(idFile) == idChecksum;
  }

  private static int computeChecksum(MemorySegment bytes) {
    var checksum = new CRC32C();
    for (long offset = 0; offset < bytes.byteSize(); offset += MAX_BUFFER_BYTES) {
      checksum.update(
          bytes
              .asSlice(offset, Math.min(MAX_BUFFER_BYTES, bytes.byteSize() - offset))
              .asByteBuffer());
    }
    return (int) checksum.getValue();
  }
}
