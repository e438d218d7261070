package dev.coppice.server.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one log file. All fields are little-endian.
 *
 * <pre>
 * file:   {@link FileHeader} with magic "CPWL" | i64 firstSequence | i64 salt | u32 CRC32C | entries
 * entry:  i64 salt + offset | i64 sequence | i32 length | u32 CRC32C of the payload
 *         | u32 CRC32C of these 24 bytes | payload
 * </pre>
 *
 * <p>An entry with length -1 is a sync marker. It is written after each fdatasync, and so proves
 * that every byte before it was durable. The random salt keeps the contents of a payload from
 * passing for a marker when replay searches past damage.
 *
 * <p>All versions have the same layout. The payloads of later ones have more kinds and components.
 */
record LogFormat(long firstSequence, long salt) {
  static final int FILE_HEADER_BYTES = FileHeader.BYTES + 20;
  static final int ENTRY_HEADER_BYTES = 28;
  static final int SYNC_MARKER_LENGTH = -1;

  private static final FileHeader HEADER = new FileHeader(0x4c575043, 3);
  private static final Pattern FILE_NAME = Pattern.compile("wal-([0-9]{18})\\.log");
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  record EntryHeader(long sequence, int length, int payloadChecksum) {
    boolean isSyncMarker() {
      return length == SYNC_MARKER_LENGTH;
    }
  }

  static String getFileName(long firstSequence) {
    return String.format(Locale.ROOT, "wal-%018d.log", firstSequence);
  }

  static OptionalLong parseFileName(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  MemorySegment encodeFileHeader() {
    ByteBuffer buffer =
        HEADER.allocate(FILE_HEADER_BYTES - FileHeader.BYTES).putLong(firstSequence).putLong(salt);
    return MemorySegment.ofArray(FileHeader.putChecksum(buffer).array());
  }

  /** Reads the header, which was durable before the file got its name. */
  static LogFormat decodeFileHeader(long firstSequence, MemorySegment file) {
    String name = getFileName(firstSequence);
    byte[] bytes =
        file.asSlice(0, Math.min(file.byteSize(), FILE_HEADER_BYTES))
            .toArray(ValueLayout.JAVA_BYTE);
    if (!HEADER.matches(name, bytes)
        || bytes.length < FILE_HEADER_BYTES
        || !FileHeader.hasChecksum(bytes, FILE_HEADER_BYTES)
        || file.get(LONG, FileHeader.BYTES) != firstSequence) {
      throw new CorruptLogException("the header of %s is damaged".formatted(name));
    }
    return new LogFormat(firstSequence, file.get(LONG, FileHeader.BYTES + Long.BYTES));
  }

  MemorySegment encodeEntryHeader(long offset, EntryHeader header) {
    ByteBuffer buffer = ByteBuffer.allocate(ENTRY_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    buffer
        .putLong(salt + offset)
        .putLong(header.sequence())
        .putInt(header.length())
        .putInt(header.payloadChecksum());
    return MemorySegment.ofArray(FileHeader.putChecksum(buffer).array());
  }

  /** Returns the header at {@code offset}, or null if no intact one is there. */
  @Nullable EntryHeader decodeEntryHeader(MemorySegment file, long offset) {
    if (offset + ENTRY_HEADER_BYTES > file.byteSize() || file.get(LONG, offset) != salt + offset) {
      return null;
    }
    byte[] bytes = file.asSlice(offset, ENTRY_HEADER_BYTES).toArray(ValueLayout.JAVA_BYTE);
    if (!FileHeader.hasChecksum(bytes, ENTRY_HEADER_BYTES)) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(Long.BYTES);
    return new EntryHeader(buffer.getLong(), buffer.getInt(), buffer.getInt());
  }
}
