package dev.coppice.server.membership;

import dev.coppice.protocol.rpc.ClusterMap;

/**
 * What the successor of an evicted node requires of the map that it joins with. Any other map is
 * from a node that has yet to learn of its own eviction.
 *
 * @param historyId the map must be of this history, or of a descendant
 * @param minRecoveryVersion identifies an eviction by 0.6.0, which started no history
 */
public record RejoinCondition(long historyId, long minRecoveryVersion) {
  public static final RejoinCondition NONE = new RejoinCondition(0, 0);

  boolean isMetBy(ClusterMap map) {
    return map.getHistory().includes(historyId)
        && map.getRecovery().version() >= minRecoveryVersion;
  }
}
