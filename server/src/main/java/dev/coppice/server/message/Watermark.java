package dev.coppice.server.message;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A committed fact about one ID shard: every intent up to {@code version} has completed, except
 * {@code openVersions} (sorted).
 *
 * <p>A cell ignores the changes of a completed intent. Each removal comes with a watermark that
 * covers the removed version, so a delayed insertion cannot revive it and no tombstone is needed.
 */
public record Watermark(int shardIndex, long version, long[] openVersions) {
  public boolean isCompleted(long intentVersion) {
    return intentVersion <= version && Arrays.binarySearch(openVersions, intentVersion) < 0;
  }

  /** Returns the watermark of the versions that either one knows to be completed. */
  public Watermark merge(Watermark other) {
    Watermark higher = version >= other.version ? this : other;
    if (higher.openVersions.length == 0) {
      return higher;
    }
    Watermark lower = version >= other.version ? other : this;
    var stillOpen = new LongArrayList(higher.openVersions);
    stillOpen.removeIf((long open) -> lower.isCompleted(open));
    return new Watermark(shardIndex, higher.version, stillOpen.toLongArray());
  }
}
