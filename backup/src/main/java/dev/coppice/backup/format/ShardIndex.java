package dev.coppice.backup.format;

import dev.coppice.backup.format.Layer.Chunk;
import dev.coppice.protocol.message.StoredObject;
import java.util.List;
import java.util.stream.Stream;

/**
 * The objects that have the points of one ID shard.
 *
 * @param layers from the oldest to the newest, whose entry of an id replaces those of older ones
 * @param liveBytes the size that a single layer of the points would have
 */
public record ShardIndex(List<Layer> layers, long liveBytes) {
  static final ShardIndex EMPTY = new ShardIndex(List.of(), 0);

  public Stream<StoredObject> streamObjects() {
    return layers.stream().flatMap(layer -> layer.chunks().stream()).map(Chunk::object);
  }
}
