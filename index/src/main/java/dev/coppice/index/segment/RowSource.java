package dev.coppice.index.segment;

import dev.coppice.index.part.VectorSource;
import org.jspecify.annotations.Nullable;

/** Rows that never change once they exist. Deletions are recorded outside, in bitmaps. */
public sealed interface RowSource extends VectorSource permits Segment, WriteBuffer {
  /** The result of a lookup that finds nothing. */
  int NO_ROW = -1;

  /** The result of a lookup that reads bytes which fail their checksum. */
  int DAMAGED = -2;

  /** The size of the largest payload. */
  int MAX_PAYLOAD_BYTES = 64 * 1024;

  /** Returns the number of rows, deleted or not. */
  int getRowCount();

  /** Returns the memory or disk space in use. */
  long getByteCount();

  /** Returns the number of parts, which is 0 if the rows have no codes. */
  int getPartCount();

  /** Returns the id of a row. */
  long getId(int row);

  /** Returns the version of a row. */
  long getVersion(int row);

  /** Returns the total size of the payloads of all rows, deleted or not. */
  long getPayloadBytes();

  /**
   * Returns the payload of a row, which the caller must not modify: empty if the row has none, and
   * null if it fails its checksum.
   */
  byte @Nullable [] readPayload(int row);

  /**
   * Returns the row of {@code id} with the highest version up to {@code maxVersion} that is not in
   * {@code deletions}, or {@link #NO_ROW}, or {@link #DAMAGED}.
   */
  int findRow(long id, long maxVersion, DeletionBitmap deletions, RowChecksum rowChecksum);

  /** Returns {@code row} if it is a better result of {@link #findRow} than {@code best}. */
  default int chooseRow(int best, int row, long maxVersion, DeletionBitmap deletions) {
    boolean isBetter =
        !deletions.contains(row)
            && getVersion(row) <= maxVersion
            && (best == NO_ROW || getVersion(row) > getVersion(best));
    return isBetter ? row : best;
  }
}
