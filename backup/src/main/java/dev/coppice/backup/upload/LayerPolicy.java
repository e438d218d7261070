package dev.coppice.backup.upload;

import dev.coppice.backup.format.Layer;
import dev.coppice.backup.format.ShardIndex;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Chooses which layers of the previous backup a new one builds on. The new layer has all that
 * differs from those, so it replaces the others.
 */
final class LayerPolicy {
  /** Merging adds at most this fraction of a shard to an upload. */
  private static final double MAX_MERGED_FRACTION = 0.04;

  private LayerPolicy() {}

  static List<Layer> selectBaseLayers(ShardIndex previous) {
    List<Layer> layers = previous.layers();
    if (layers.isEmpty()
        || layers.stream().mapToLong(Layer::getByteCount).sum()
            > getMaxAmplification(layers.getFirst()) * previous.liveBytes()) {
      return List.of();
    }
    // Frequent backups would otherwise leave thousands of small layers.
    int keptCount = layers.size() - 1;
    long mergedBytes = layers.getLast().getByteCount();
    for (; keptCount > 0; keptCount--) {
      long olderBytes = layers.get(keptCount - 1).getByteCount();
      if (olderBytes > 2 * mergedBytes
          || mergedBytes + olderBytes > MAX_MERGED_FRACTION * previous.liveBytes()) {
        break;
      }
      mergedBytes += olderBytes;
    }
    return keptCount == layers.size() - 1 ? layers : layers.subList(0, keptCount);
  }

  /**
   * Returns a limit between 2 and 3 for the layers' size relative to that of the points. It differs
   * between shards, so that they are not all uploaded anew by the same backup.
   */
  private static double getMaxAmplification(Layer oldest) {
    return new SplittableRandom(oldest.chunks().getFirst().object().objectId()).nextDouble(2, 3);
  }
}
