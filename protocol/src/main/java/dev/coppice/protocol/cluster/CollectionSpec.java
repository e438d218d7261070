package dev.coppice.protocol.cluster;

import dev.coppice.payload.Field;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable properties of a collection: a set of points with its own routing tree, cells and ID
 * shards.
 *
 * @param id part of the id of each of its groups; a name that is created again gets a new one
 * @param partitionKey the field by which the tree divides the points first, or null
 */
public record CollectionSpec(
    int id, int dimension, Metric metric, int shardCount, @Nullable Field partitionKey) {
  /** The collection that a cluster is created with, and that holds the data of release 0.6.0. */
  public static final int DEFAULT_ID = 0;

  public static final String DEFAULT_NAME = "default";

  /** How the distance of two vectors is measured. */
  public enum Metric {
    EUCLIDEAN,
    /** Clients normalize the vectors, so the nodes measure Euclidean distances here too. */
    COSINE;

    /** Returns the metric whose {@link #toString} is {@code name}. */
    public static Metric parse(String name) {
      return Arrays.stream(values())
          .filter(metric -> metric.toString().equals(name))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "metric=%s: expected one of %s".formatted(name, Arrays.toString(values()))));
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static CollectionSpec createDefault(int dimension, int shardCount) {
    return new CollectionSpec(DEFAULT_ID, dimension, Metric.EUCLIDEAN, shardCount, null);
  }

  public @Nullable String getPartitionKeyName() {
    return partitionKey == null ? null : partitionKey.key();
  }

  /** Returns the dimension of the routing tree. */
  public int getRoutingDimension() {
    return partitionKey == null ? dimension : RoutingSpace.KEY_DIMENSION + dimension;
  }

  /** Returns the vector by which the tree routes a point: without a partition key, its own. */
  public float[] getRoutingVector(float[] vector, byte[] payload) {
    return partitionKey == null
        ? vector
        : RoutingSpace.createVector(RoutingSpace.locateKey(partitionKey, payload), vector);
  }

  /** Returns the vector of a point with {@code routingVector}, if that determines it. */
  public Optional<float[]> findVector(float[] routingVector) {
    float[] vector =
        Arrays.copyOfRange(routingVector, routingVector.length - dimension, routingVector.length);
    return Optional.of(vector)
        .filter(_ -> partitionKey == null || RoutingSpace.preservesDistances(vector));
  }

  /** Returns the cluster-wide index of the ID shard that orders the writes of {@code pointId}. */
  public int findShardIndex(long pointId) {
    return getFirstShardIndex() + Ids.findShardIndex(pointId, shardCount);
  }

  /** Returns the cluster-wide index of the first ID shard. The others follow it. */
  public int getFirstShardIndex() {
    return Ids.getFirstShardIndex(id);
  }

  public IntStream streamShardIndexes() {
    return IntStream.range(getFirstShardIndex(), getFirstShardIndex() + shardCount);
  }

  public boolean hasShard(int shardIndex) {
    return shardIndex >= getFirstShardIndex() && shardIndex - getFirstShardIndex() < shardCount;
  }

  /** Returns whether the group is a cell or an ID shard of this collection. */
  public boolean hasGroup(long groupId) {
    return groupId != Ids.DIRECTORY && Ids.getCollectionId(groupId) == id;
  }
}
