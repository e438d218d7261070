package dev.coppice.gateway.cluster;

import dev.coppice.client.WriteIdentity;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One decoded write. Decoding does not need the cluster's dimension, so that a node that is not
 * ready can still list the ids that it refuses.
 */
public sealed interface Write {
  long[] ids();

  @Nullable WriteIdentity identity();

  /** Returns the normalized payloads: one per id, or none. */
  default List<byte[]> payloads() {
    return List.of();
  }

  /** Returns ids of all the ID shards whose tokens the write needs. */
  default long[] findTokenIds(CollectionSpec collection) {
    return ids();
  }

  /**
   * The points to store: {@code rowLengths[i]} components of {@code vectors} for {@code ids[i]}.
   */
  record Upsert(
      long[] ids,
      float[] vectors,
      int[] rowLengths,
      List<byte[]> payloads,
      @Nullable WriteIdentity identity)
      implements Write {
    /** Throws {@code INVALID_ARGUMENT} for the first point that is invalid for the cluster. */
    public void checkPoints(int dimension) {
      for (int row = 0; row < ids.length; row++) {
        if (rowLengths[row] != dimension) {
          throw Limits.createInvalidArgument(
              "points[%d] (id=%s): vector has %d components, but the collection has dimension=%d"
                  .formatted(row, Long.toUnsignedString(ids[row]), rowLengths[row], dimension));
        }
      }
      Limits.checkPoints(ids, vectors, dimension);
    }
  }

  /** The keys to merge into payloads. Running it adds the absent ids to {@code missingIds}. */
  record PayloadUpdate(
      long[] ids, List<byte[]> payloads, @Nullable WriteIdentity identity, LongSet missingIds)
      implements Write {}

  /** Running it adds to {@code deletedCount}. Its token alone makes a repetition safe. */
  record FilteredDelete(Filter filter, AtomicLong deletedCount) implements Write {
    @Override
    public long[] ids() {
      return new long[0];
    }

    @Override
    public @Nullable WriteIdentity identity() {
      return null;
    }

    @Override
    public long[] findTokenIds(CollectionSpec collection) {
      var shardIndexes = new IntOpenHashSet();
      return LongStream.iterate(0, id -> id + 1)
          .filter(id -> shardIndexes.add(collection.findShardIndex(id)))
          .limit(collection.shardCount())
          .toArray();
    }
  }

  /** The ids to delete. */
  record Delete(long[] ids, @Nullable WriteIdentity identity) implements Write {}
}
