package dev.coppice.repair.eviction;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Compares maps with a node of this cluster that has announced itself, but that the local map
 * lacks. Either the local map is so old that it may name no running node, or a repair has gone on
 * without the announcer.
 */
final class AnnouncerCheck {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Keeps {@code Rpc} from ending a call to a slow peer within 1.6 s. */
  private static final int FAILURE_COUNT = 4;

  /** Each reply can hold a whole map. */
  private static final int MAX_CALL_COUNT = 4;

  private final NodeContext context;
  private final ClusterMap map;
  private final EvictionNotifier notifier;
  private final Set<String> pendingAddresses = new HashSet<>();

  AnnouncerCheck(NodeContext context, EvictionNotifier notifier) {
    this.context = context;
    this.notifier = notifier;
    map = context.map();
  }

  /** A node that reaches the directory learns of all members from it, and merges no other map. */
  void checkAnnouncer(NodeRecord node, boolean isDirectoryAvailable) {
    if (map.getNode(node.nodeId()) != null
        || (isDirectoryAvailable && map.getRecovery().memberNodeIds().length == 0)) {
      return;
    }
    sendRequest(
        node.address(),
        new JoinRequest(/* isProbe= */ true),
        reply -> {
          if (!(reply instanceof JoinReply join) || join.map() == null) {
            return;
          }
          ClusterMap otherMap = ClusterMap.create(join.map());
          if (lacksRecovery(otherMap)) {
            notifyNodes(otherMap);
          } else if (!isDirectoryAvailable
              && getDirectoryVersion(otherMap) >= getDirectoryVersion(map)) {
            fetchDelta(node.address());
          }
        });
  }

  /** Returns whether {@code otherMap} may hold facts of a history that a repair has ended. */
  private boolean lacksRecovery(ClusterMap otherMap) {
    return RepairVersions.getRunCount(otherMap.getRecovery().version())
            < RepairVersions.getRunCount(map.getRecovery().version())
        || otherMap.getNodes().stream()
            .filter(node -> !node.isEvicted())
            .map(node -> map.getNode(node.nodeId()))
            .anyMatch(known -> known != null && known.isEvicted());
  }

  /** Each node decides from the notice whether the repair has omitted it. */
  private void notifyNodes(ClusterMap otherMap) {
    otherMap.getNodes().stream()
        .filter(node -> node.state() != NodeState.REPLACED && map.getNode(node.nodeId()) == null)
        .map(NodeRecord::address)
        .forEach(notifier::sendNotice);
  }

  /** The reply to the probe may lack the routing tree. */
  private void fetchDelta(String address) {
    long recoveryVersion = map.getRecovery().version();
    sendRequest(
        address,
        new SyncRequest(map.getVersion(), MapCursor.NONE),
        reply -> {
          if (reply instanceof SyncReply sync && map.getRecovery().version() == recoveryVersion) {
            map.merge(sync.delta());
          }
        });
  }

  private void sendRequest(String address, Message request, Consumer<Message> onReply) {
    if (pendingAddresses.size() < MAX_CALL_COUNT && pendingAddresses.add(address)) {
      context
          .rpc()
          .call(
              address,
              request,
              TIMEOUT_NANOS,
              FAILURE_COUNT,
              reply -> {
                pendingAddresses.remove(address);
                onReply.accept(reply);
              });
    }
  }

  private static long getDirectoryVersion(ClusterMap clusterMap) {
    Placement directory = clusterMap.getPlacement(Ids.DIRECTORY);
    return directory == null ? 0 : directory.version();
  }
}
