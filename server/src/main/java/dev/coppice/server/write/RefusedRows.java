package dev.coppice.server.write;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * The stored form of the rows of a request that are not accepted. With a content hash, which fixes
 * the order of the rows in every attempt, it is the words of a bitmap of rows. Without one it is
 * their ids. Both are empty if all rows are accepted. A second bit per row follows in the bitmap,
 * which is set for the accepted rows that are {@linkplain RowResolver unmatched}.
 */
final class RefusedRows {
  private RefusedRows() {}

  /** Encodes {@code rows}, which index {@code ids}. {@code contentHash} is the stored one. */
  static long[] encode(BitSet rows, BitSet unmatchedRows, long[] ids, long contentHash) {
    if (contentHash == 0) {
      return rows.stream().mapToLong(row -> ids[row]).toArray();
    }
    var bits = (BitSet) rows.clone();
    for (int row = unmatchedRows.nextSetBit(0); row >= 0; row = unmatchedRows.nextSetBit(row + 1)) {
      bits.set(ids.length + row, !rows.get(row));
    }
    return bits.toLongArray();
  }

  static BitSet decodeUnmatchedRows(long[] stored, long[] ids, long contentHash) {
    return contentHash == 0 ? new BitSet() : BitSet.valueOf(stored).get(ids.length, 2 * ids.length);
  }

  /** Returns the ids of the rows that {@link #encode} has stored. */
  static LongSet decodeIds(long[] stored, long[] ids, long contentHash) {
    return contentHash == 0
        ? new LongOpenHashSet(stored)
        : LongOpenHashSet.toSet(
            BitSet.valueOf(stored).get(0, ids.length).stream().mapToLong(row -> ids[row]));
  }
}
