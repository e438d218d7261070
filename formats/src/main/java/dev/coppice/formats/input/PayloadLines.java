package dev.coppice.formats.input;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.coppice.payload.Payloads;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Normalized payloads in a mapped file, one JSON object per line, with random access. */
public final class PayloadLines {
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final MemorySegment text;

  /** The offset of each line, and then that of the end. */
  private final LongUnaryOperator offsets;

  /** Indexes {@code text}, which must have {@code rowCount} lines. */
  public PayloadLines(MemorySegment text, long rowCount) throws IOException {
    this.text = text;
    long lineCount = 0;
    try (var offsetFile = new SpoolFile()) {
      offsetFile.appendLong(0);
      for (long offset = 0; offset < text.byteSize(); offset++) {
        if (text.get(JAVA_BYTE, offset) == '\n') {
          offsetFile.appendLong(offset + 1);
          lineCount++;
        }
      }
      offsets = offsetFile.mapLongs();
    }
    if (lineCount != rowCount) {
      throw new IllegalArgumentException(
          "there are %d payloads for %d rows".formatted(lineCount, rowCount));
    }
  }

  /**
   * Writes lines, starting with the first row that has a payload, so that other files cost nothing.
   */
  public static final class Writer {
    private final OutputStream output;
    private long deferredRowCount;
    private boolean hasPayloads;

    public Writer(OutputStream output) {
      this.output = output;
    }

    public boolean hasPayloads() {
      return hasPayloads;
    }

    public void addPayload(byte[] payload) throws IOException {
      hasPayloads |= payload.length > 0;
      if (!hasPayloads) {
        deferredRowCount++;
        return;
      }
      for (; deferredRowCount > 0; deferredRowCount--) {
        writeLine(EMPTY_OBJECT);
      }
      writeLine(payload.length == 0 ? EMPTY_OBJECT : payload);
    }

    private void writeLine(byte[] json) throws IOException {
      output.write(json);
      output.write('\n');
    }
  }

  /** Returns how many of {@code maxCount} rows fit {@code maxBytes}; at least one. */
  public int countFittingRows(long firstRow, int maxCount, long maxBytes) {
    int count = maxCount;
    while (count > 1
        && offsets.applyAsLong(firstRow + count) - offsets.applyAsLong(firstRow) > maxBytes) {
      count /= 2;
    }
    return count;
  }

  public List<byte[]> readPayloads(long firstRow, int count) {
    var payloads = new ArrayList<byte[]>(count);
    for (long row = firstRow; row < firstRow + count; row++) {
      long start = offsets.applyAsLong(row);
      byte[] json =
          text.asSlice(start, offsets.applyAsLong(row + 1) - 1 - start).toArray(JAVA_BYTE);
      payloads.add(Arrays.equals(json, EMPTY_OBJECT) ? Payloads.NONE : json);
    }
    return payloads;
  }
}
