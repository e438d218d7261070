package dev.coppice.server.write;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * The stored form of the rows of a request that are not admitted. With a content hash, which fixes
 * the order of the rows in every attempt, it is the words of a bitmap of rows. Without one it is
 * their ids. Both are empty if all rows are admitted.
 */
final class RefusedRows {
  private RefusedRows() {}

  /** Encodes {@code rows}, which index {@code ids}. {@code contentHash} is the stored one. */
  static long[] encode(BitSet rows, long[] ids, long contentHash) {
    return contentHash == 0
        ? rows.stream().mapToLong(row -> ids[row]).toArray()
        : rows.toLongArray();
  }

  /** Returns the ids of the rows that {@link #encode} has stored. */
  static LongSet decodeIds(long[] stored, long[] ids, long contentHash) {
    return contentHash == 0
        ? new LongOpenHashSet(stored)
        : LongOpenHashSet.toSet(BitSet.valueOf(stored).stream().mapToLong(row -> ids[row]));
  }
}
