package dev.coppice.protocol.cluster;

import dev.coppice.geometry.TreeNode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The identifiers of groups, nodes and group members.
 *
 * <p>A cell's group id is its label, which is positive; the directory and the ID shards have
 * negative ids. Labels and shard indexes are cluster-wide, and each collection has its own range of
 * both, so a group id names its collection. A node id is random and belongs to one data directory.
 * A member id joins a node id with an incarnation, so that a node that leaves a group and returns
 * is a new member of it.
 */
public final class Ids {
  public static final long DIRECTORY = -1;
  public static final long FIRST_LABEL = 1;

  /** Keeps each shard index within an int, and each label exact as a JSON number. */
  public static final int MAX_COLLECTION_ID = 2_000_000;

  public static final int MAX_DEFAULT_SHARD_COUNT = 65_536;

  /** The most ID shards of a collection other than the default one. */
  public static final int MAX_SHARD_COUNT = 1024;

  private static final int INCARNATION_BITS = 22;
  private static final int CELL_NUMBER_BITS = 32;

  /** The last version of a group's configuration that can add a member. */
  public static final long MAX_INCARNATION = (1L << INCARNATION_BITS) - 1;

  private Ids() {}

  public static boolean isCell(long groupId) {
    return groupId > 0;
  }

  public static boolean isShard(long groupId) {
    return groupId < DIRECTORY;
  }

  /** Returns the collection of a cell or an ID shard. The directory counts as the default one. */
  public static int getCollectionId(long groupId) {
    if (groupId >= DIRECTORY) {
      return (int) (Math.max(0, groupId) >>> CELL_NUMBER_BITS);
    }
    int shardIndex = getShardIndex(groupId);
    return shardIndex < MAX_DEFAULT_SHARD_COUNT
        ? CollectionSpec.DEFAULT_ID
        : 1 + (shardIndex - MAX_DEFAULT_SHARD_COUNT) / MAX_SHARD_COUNT;
  }

  public static long createLabel(int collectionId, long cellNumber) {
    return (long) collectionId << CELL_NUMBER_BITS | cellNumber;
  }

  /** Returns the part of a label that tells the cells of one collection apart. */
  public static long getCellNumber(long label) {
    return label & ((1L << CELL_NUMBER_BITS) - 1);
  }

  /** Returns whether the cell is the one that its collection was created with. */
  public static boolean isFirstCell(long label) {
    return getCellNumber(label) == FIRST_LABEL;
  }

  public static int getFirstShardIndex(int collectionId) {
    return collectionId == CollectionSpec.DEFAULT_ID
        ? 0
        : MAX_DEFAULT_SHARD_COUNT + (collectionId - 1) * MAX_SHARD_COUNT;
  }

  public static long getShardGroupId(int shardIndex) {
    return -2L - shardIndex;
  }

  public static int getShardIndex(long groupId) {
    return (int) (-2 - groupId);
  }

  /**
   * Returns the ID shard of a point, counted within its collection. Stored data depends on this
   * hash: it must never change.
   */
  public static int findShardIndex(long pointId, int shardCount) {
    long hash = (pointId ^ (pointId >>> 32)) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L;
    return (int) Math.unsignedMultiplyHigh(hash, shardCount);
  }

  public static long generateNodeId(RandomGenerator random) {
    return random.nextLong(1, 1L << (Long.SIZE - 1 - INCARNATION_BITS));
  }

  /** Returns a member id; for one node, a later {@code incarnation} gives a larger id. */
  public static long createMemberId(long nodeId, long incarnation) {
    if (incarnation >>> INCARNATION_BITS != 0) {
      throw new IllegalArgumentException(
          "incarnation=%d exceeds %d bits".formatted(incarnation, INCARNATION_BITS));
    }
    return nodeId << INCARNATION_BITS | incarnation;
  }

  public static long getNodeId(long memberId) {
    return memberId >>> INCARNATION_BITS;
  }

  public static long getIncarnation(long memberId) {
    return memberId & MAX_INCARNATION;
  }

  public static long[] getNodeIds(long[] memberIds) {
    return Arrays.stream(memberIds).map(Ids::getNodeId).toArray();
  }

  /** Returns the form in which users see a cluster id: 16 hexadecimal digits. */
  public static String formatClusterId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }

  public static String formatGroup(long groupId) {
    if (isCell(groupId)) {
      return "cell " + groupId;
    }
    if (groupId == TreeNode.NO_OWNER) {
      return "a cell that the routing tree does not name yet";
    }
    return isShard(groupId) ? "ID shard " + getShardIndex(groupId) : "the directory";
  }
}
