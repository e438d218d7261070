package dev.coppice.server.replica;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Chooses the source of each new replica of one group, on its leader. Replicas that ask at about
 * the same time form chains: the first copies from a serving member, and each other one from its
 * predecessor, chunk by chunk. A member thus sends one copy however many replicas are added, and
 * all copies end at nearly the same time.
 */
final class SnapshotChains {
  /** Each link adds about 10 ms, so a chain of this length is continued only if all are as long. */
  private static final int PREFERRED_LENGTH = 8;

  /** For each serving member: the nodes that receive its copy, in order. */
  private final Long2ObjectMap<LongList> chainsBySourceNodeId =
      new Long2ObjectLinkedOpenHashMap<>();

  private final long seed;

  /** {@code seed} determines the order in which members become sources. */
  SnapshotChains(long seed) {
    this.seed = seed;
  }

  /**
   * Returns the node from which {@code nodeId} should copy.
   *
   * @param followerNodeIds the other members that can start a chain. They come before the leader,
   *     which also sends every write.
   */
  long addReceiver(long nodeId, long[] followerNodeIds, long leaderNodeId) {
    var sourceNodeIds = new LongArrayList(followerNodeIds);
    sourceNodeIds.rem(nodeId);
    sourceNodeIds.sort(LongComparator.comparingLong(source -> HashCommon.mix(source + seed)));
    sourceNodeIds.add(leaderNodeId);
    // A node that asks again has lost its source, and so has the rest of its chain.
    chainsBySourceNodeId.values().removeIf(chain -> chain.contains(nodeId));
    long bestSource = sourceNodeIds.getLong(0);
    for (long source : sourceNodeIds) {
      if (getLength(source) / PREFERRED_LENGTH < getLength(bestSource) / PREFERRED_LENGTH) {
        bestSource = source;
      }
    }
    LongList chain =
        chainsBySourceNodeId.computeIfAbsent(bestSource, (long _) -> new LongArrayList());
    chain.add(nodeId);
    return chain.size() == 1 ? bestSource : chain.getLong(chain.size() - 2);
  }

  private int getLength(long sourceNodeId) {
    return chainsBySourceNodeId.getOrDefault(sourceNodeId, LongList.of()).size();
  }
}
