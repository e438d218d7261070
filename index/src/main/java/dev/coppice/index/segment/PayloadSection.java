package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.INT;
import static dev.coppice.index.segment.FileLayouts.LONG;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of a segment, which has this section only if some row has one. It starts with an
 * entry per row, and the payloads follow in the order of the rows:
 *
 * <pre>
 * int64 end of the payload, counted from the end of the entries | int32 checksum
 * </pre>
 *
 * <p>The checksum is the CRC32C of the payload, XOR a hash of the row's id and version. So an
 * intact entry and payload that were moved to another row fail it too.
 */
final class PayloadSection {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private final MemorySegment entries;
  private final MemorySegment payloads;
  private final KeySection keys;

  PayloadSection(SectionTable table, KeySection keys, int rowCount) {
    MemorySegment section = table.getSection(SectionType.PAYLOADS);
    entries = section.asSlice(0, getByteCount(rowCount, 0));
    payloads = section.asSlice(entries.byteSize());
    this.keys = keys;
  }

  static long getByteCount(int rowCount, long payloadBytes) {
    return (long) rowCount * ENTRY_BYTES + payloadBytes;
  }

  long getPayloadBytes() {
    return payloads.byteSize();
  }

  /** Writes the payload of a row, after its key and the payloads of all earlier rows. */
  void writePayload(int row, byte[] payload) {
    long start = getEnd(row - 1);
    MemorySegment.copy(payload, 0, payloads, ValueLayout.JAVA_BYTE, start, payload.length);
    entries.set(LONG, (long) row * ENTRY_BYTES, start + payload.length);
    entries.set(INT, (long) row * ENTRY_BYTES + Long.BYTES, computeChecksum(row, payload));
  }

  /** Returns a copy of the payload of a row, or null if it fails its checksum. */
  byte @Nullable [] readPayload(int row) {
    long start = getEnd(row - 1);
    long end = getEnd(row);
    if (start < 0
        || end < start
        || end > payloads.byteSize()
        || end - start > RowSource.MAX_PAYLOAD_BYTES) {
      return null;
    }
    byte[] payload = start == end ? ByteArrays.EMPTY_ARRAY : new byte[(int) (end - start)];
    MemorySegment.copy(payloads, ValueLayout.JAVA_BYTE, start, payload, 0, payload.length);
    return computeChecksum(row, payload) == entries.get(INT, (long) row * ENTRY_BYTES + Long.BYTES)
        ? payload
        : null;
  }

  private long getEnd(int row) {
    return row < 0 ? 0 : entries.get(LONG, (long) row * ENTRY_BYTES);
  }

  private int computeChecksum(int row, byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    // The constant keeps a zeroed entry of the key (0, 0) from passing as an empty payload.
    long keyHash =
        (keys.getId(row) * 0x9E3779B97F4A7C15L + keys.getVersion(row) + 1) * 0xBF58476D1CE4E5B9L;
    return (int) checksum.getValue() ^ (int) (keyHash >>> Integer.SIZE);
  }
}
