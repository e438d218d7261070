package dev.coppice.protocol.cluster;

import dev.coppice.geometry.TreeNode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The identifiers of groups, nodes and group members.
 *
 * <p>A cell's group id is its label, which is positive; the directory and the ID shards have
 * negative ids. A node id is random and belongs to one data directory. A member id joins a node id
 * with an incarnation, so that a node that leaves a group and returns is a new member of it.
 */
public final class Ids {
  public static final long DIRECTORY = -1;
  public static final long FIRST_LABEL = 1;

  private static final int INCARNATION_BITS = 22;

  private Ids() {}

  public static boolean isCell(long groupId) {
    return groupId > 0;
  }

  public static boolean isShard(long groupId) {
    return groupId < DIRECTORY;
  }

  public static long getShardGroupId(int shardIndex) {
    return -2L - shardIndex;
  }

  public static int getShardIndex(long groupId) {
    return (int) (-2 - groupId);
  }

  /** Returns the ID shard of a point. Stored data depends on this hash: it must never change. */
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
    return memberId & ((1L << INCARNATION_BITS) - 1);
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
