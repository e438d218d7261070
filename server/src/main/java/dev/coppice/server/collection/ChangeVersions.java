package dev.coppice.server.collection;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the directory's state that has, for each key, the map version of the last change that
 * was applied or answered. Callers can name any number of keys, so it is a count-min sketch: its
 * size is bounded, and a version may be too high, but never too low.
 */
public final class ChangeVersions {
  /** The stored form. {@code versions} has the value of each of {@code bucketIndexes}. */
  public record Snapshot(long firstVersion, int[] bucketIndexes, long[] versions) {}

  /** With 10,000 keys, one in 800 others gets a version. Stored data depends on these values. */
  private static final int BUCKET_BITS = 18;

  private static final int BUCKETS_PER_KEY = 3;

  private final Int2LongMap versionsByBucketIndex = new Int2LongOpenHashMap();
  private long firstVersion;

  /** Returns the form in which the directory's log has {@code key}. It must never change. */
  static long hashKey(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** Returns the version from which on every change is recorded, or 0 if none is yet. */
  long getFirstVersion() {
    return firstVersion;
  }

  /** Returns 0 if {@code key} has had no change. */
  long getVersion(String key) {
    return streamBucketIndexes(hashKey(key))
        .mapToLong(versionsByBucketIndex::get)
        .min()
        .orElseThrow();
  }

  /** {@code version} must exceed all earlier ones. */
  public void recordChange(long[] keyHashes, long version) {
    firstVersion = firstVersion == 0 ? version : firstVersion;
    for (long keyHash : keyHashes) {
      streamBucketIndexes(keyHash).forEach(index -> versionsByBucketIndex.put(index, version));
    }
  }

  /** Returns null if nothing is recorded, so that release 0.7.0 can read the directory. */
  public @Nullable Snapshot createSnapshot() {
    int[] indexes = versionsByBucketIndex.keySet().toIntArray();
    Arrays.sort(indexes);
    long[] versions = Arrays.stream(indexes).mapToLong(versionsByBucketIndex::get).toArray();
    return firstVersion == 0 ? null : new Snapshot(firstVersion, indexes, versions);
  }

  public void restoreSnapshot(Snapshot snapshot) {
    firstVersion = snapshot.firstVersion();
    for (int index = 0; index < snapshot.versions().length; index++) {
      versionsByBucketIndex.put(snapshot.bucketIndexes()[index], snapshot.versions()[index]);
    }
  }

  private static IntStream streamBucketIndexes(long keyHash) {
    return IntStream.range(0, BUCKETS_PER_KEY)
        .map(index -> (int) (keyHash >>> (index * BUCKET_BITS)) & ((1 << BUCKET_BITS) - 1));
  }
}
