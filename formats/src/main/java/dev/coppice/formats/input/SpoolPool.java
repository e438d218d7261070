package dev.coppice.formats.input;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Packs small temporary files into large ones, because a process has only about 65,000 memory
 * mappings. The garbage collector releases a large file with the last of its contents.
 */
final class SpoolPool {
  static final long MAX_CONTENT_BYTES = 16 << 20;
  private static final long FILE_BYTES = 16 * MAX_CONTENT_BYTES;

  private @Nullable FileChannel channel;
  private MemorySegment mapping = MemorySegment.NULL;
  private long endOffset;

  /** Returns a mapped copy of {@code source}, which has up to {@link #MAX_CONTENT_BYTES}. */
  synchronized MemorySegment copyAndMap(FileChannel source) throws IOException {
    long byteCount = source.size();
    // An interrupt closes the channel.
    if (channel == null || !channel.isOpen() || endOffset + byteCount > FILE_BYTES) {
      if (channel != null) {
        channel.close();
        channel = null;
      }
      FileChannel newChannel = SpoolFile.openTemporaryFile();
      // This extends the file with a hole. Writes use the channel, which reports a full disk.
      mapping = newChannel.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, Arena.ofAuto());
      channel = newChannel;
      endOffset = 0;
    }
    channel.position(endOffset);
    for (long copiedBytes = 0; copiedBytes < byteCount; ) {
      long count = source.transferTo(copiedBytes, byteCount - copiedBytes, channel);
      if (count == 0) {
        throw new EOFException("a temporary file was truncated");
      }
      copiedBytes += count;
    }
    MemorySegment content = mapping.asSlice(endOffset, byteCount);
    endOffset += Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
    return content;
  }
}
