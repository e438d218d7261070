package dev.coppice.server.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A file that is replaced as a whole, such as the node's identity.
 *
 * <pre>
 * {@link FileHeader} with magic "CPSF" | u32 length | contents | u32 CRC32C of everything before it
 * </pre>
 */
public final class SmallFile {
  private static final FileHeader HEADER = new FileHeader(0x46535043, 1);
  private static final int CONTENTS_OFFSET = FileHeader.BYTES + Integer.BYTES;

  private SmallFile() {}

  /** Stores {@code contents} durably. A crash leaves the old contents or the new. */
  public static void write(Disk disk, String name, byte[] contents) {
    ByteBuffer buffer =
        HEADER.allocate(contents.length + 2 * Integer.BYTES).putInt(contents.length).put(contents);
    String temporaryName = name + ".tmp";
    try (Disk.Writer writer = disk.create(temporaryName)) {
      writer.append(List.of(MemorySegment.ofArray(FileHeader.putChecksum(buffer).array())));
      writer.sync();
    }
    disk.rename(temporaryName, name);
    disk.syncDirectory();
  }

  /**
   * Returns the contents, or nothing if the file does not exist.
   *
   * @throws CorruptFileException if the file is damaged
   * @throws UnsupportedFormatException if it has another format version
   */
  public static Optional<byte[]> read(Disk disk, String name) {
    if (!disk.list().contains(name)) {
      return Optional.empty();
    }
    byte[] bytes = disk.read(name);
    int length = bytes.length - CONTENTS_OFFSET - Integer.BYTES;
    if (!HEADER.matches(name, bytes)
        || length < 0
        || ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(FileHeader.BYTES) != length
        || !FileHeader.hasChecksum(bytes, bytes.length)) {
      throw new CorruptFileException(
          "the file %s with size=%d fails its checksum".formatted(name, bytes.length));
    }
    return Optional.of(Arrays.copyOfRange(bytes, CONTENTS_OFFSET, CONTENTS_OFFSET + length));
  }
}
