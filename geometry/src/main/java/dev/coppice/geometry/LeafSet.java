package dev.coppice.geometry;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** An immutable set of leaf ids, with a digest by which two processes compare their sets. */
public final class LeafSet {
  public static final LeafSet EMPTY = new LeafSet(new long[0]);

  private final long[] ids;
  private final long digest;

  /** Keeps a reference to {@code sortedIds}. */
  public LeafSet(long[] sortedIds) {
    ids = sortedIds;
    long hash = sortedIds.length;
    for (long id : sortedIds) {
      hash = HashCommon.murmurHash3(HashCommon.murmurHash3(hash + 1) ^ id);
    }
    digest = hash;
  }

  /** Returns the sorted ids, which the caller must not modify. */
  public long[] getIds() {
    return ids;
  }

  /** Returns a hash of 64 bits. It is part of the protocol between nodes. */
  public long getDigest() {
    return digest;
  }

  public boolean isEmpty() {
    return ids.length == 0;
  }

  public boolean contains(long leafId) {
    return Arrays.binarySearch(ids, leafId) >= 0;
  }

  /** Takes constant time if {@code other} is this set or has another digest. */
  public boolean hasSameLeaves(LeafSet other) {
    return digest == other.digest && Arrays.equals(ids, other.ids);
  }
}
