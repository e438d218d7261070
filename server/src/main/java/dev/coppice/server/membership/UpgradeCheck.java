package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.runtime.NodeConflictException;
import java.util.HashSet;
import java.util.Set;

/** Stops a node whose release is too old or too new for its cluster. */
public final class UpgradeCheck {
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Makes a probe wait for all of its timeout, because a process that starts is slow. */
  private static final int FAILURE_COUNT = 8;

  private UpgradeCheck() {}

  /** Throws a {@link NodeConflictException} if the cluster may use what this release lacks. */
  public static void checkFeatureLevel(ClusterMap map) {
    int clusterLevel =
        Math.max(FeatureLevel.getClusterLevel(map.getNodes()), map.getCommittedFeatureLevel());
    if (clusterLevel > FeatureLevel.CURRENT) {
      throw new NodeConflictException(
          "the cluster uses featureLevel=%d, but this release supports only %d; upgrade this node"
              .formatted(clusterLevel, FeatureLevel.CURRENT));
    }
  }

  /**
   * Runs {@code onChecked} unless a member answers that still runs below {@link
   * FeatureLevel#MIN_SUPPORTED}; the scheduler then gets a {@link NodeConflictException}. Call it
   * before the replicas are opened, so that the node can return to its former release.
   *
   * <p>This only gives a mistaken rolling upgrade a clear end. {@link Rpc} refuses an old node that
   * misses the probe.
   */
  public static void checkMembers(Rpc rpc, ClusterMap map, Runnable onChecked) {
    Set<String> pendingAddresses = new HashSet<>();
    if (map.getEnabledFeatureLevel() < FeatureLevel.MIN_SUPPORTED) {
      for (NodeRecord node : map.getNodes()) {
        String address = node.address();
        if (node.state() != NodeState.REPLACED && pendingAddresses.add(address)) {
          rpc.call(
              address,
              new JoinRequest(/* isProbe= */ true),
              PROBE_TIMEOUT_NANOS,
              FAILURE_COUNT,
              reply -> {
                if (reply instanceof JoinReply member) {
                  checkMember(member);
                }
                pendingAddresses.remove(address);
                if (pendingAddresses.isEmpty()) {
                  onChecked.run();
                }
              });
        }
      }
    }
    if (pendingAddresses.isEmpty()) {
      onChecked.run();
    }
  }

  /** A node of 0.7.0 works with those of 0.6.0 until the upgrade to 0.7.0 has taken effect. */
  private static void checkMember(JoinReply member) {
    int level = member.node().featureLevel();
    if (level < FeatureLevel.MIN_SUPPORTED) {
      throw new NodeConflictException(
          "%s runs a release before 0.7.0; %s"
              .formatted(member.node().address(), FeatureLevel.UPGRADE_ADVICE));
    }
    if (level == FeatureLevel.MIN_SUPPORTED
        && member.map() != null
        && member.map().enabledFeatureLevel() < FeatureLevel.MIN_SUPPORTED) {
      throw new NodeConflictException(
          "%s runs 0.7.0, but the upgrade to that release still waits for a node; %s"
              .formatted(member.node().address(), FeatureLevel.UPGRADE_ADVICE));
    }
  }
}
