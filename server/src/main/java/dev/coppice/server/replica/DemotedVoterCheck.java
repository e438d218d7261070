package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.MapCursor;
import dev.coppice.protocol.message.ClientMessage.SyncReply;
import dev.coppice.protocol.message.ClientMessage.SyncRequest;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * Keeps a group whose active voters have all restarted from serving until its demoted voters have
 * answered. A recovery on one of those may have evicted the others meanwhile, and only its map
 * shows that. See journal/evicted-nodes-acknowledge-lost-writes.md.
 */
final class DemotedVoterCheck {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Keeps {@code Rpc} from ending a call to a slow peer within 1.6 s. */
  private static final int FAILURE_COUNT = 4;

  private final NodeContext context;
  private final LongSet answeredNodeIds = new LongOpenHashSet();
  private final LongSet pendingNodeIds = new LongOpenHashSet();

  DemotedVoterCheck(NodeContext context) {
    this.context = context;
  }

  /** Returns the demoted voters whose maps this node has not merged since its start. */
  long[] getAwaitedNodeIds(Replica replica) {
    return Arrays.stream(Ids.getNodeIds(replica.getRaft().getConfiguration().demotedVoters()))
        .filter(nodeId -> !answeredNodeIds.contains(nodeId) && !isReplaced(nodeId))
        .toArray();
  }

  /** Returns whether no demoted voter is awaited, and asks those that are. */
  boolean checkVoters(Replica replica) {
    long[] awaitedNodeIds = getAwaitedNodeIds(replica);
    Arrays.stream(awaitedNodeIds).forEach(this::fetchMap);
    return awaitedNodeIds.length == 0;
  }

  private boolean isReplaced(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node == null || node.state() == NodeState.REPLACED;
  }

  /** A successor at the node's address answers in its place. */
  private void fetchMap(long nodeId) {
    String address = context.map().getAddress(nodeId);
    if (address == null || !pendingNodeIds.add(nodeId)) {
      return;
    }
    context
        .rpc()
        .call(
            address,
            new SyncRequest(context.map().getVersion(), MapCursor.NONE),
            TIMEOUT_NANOS,
            FAILURE_COUNT,
            reply -> {
              pendingNodeIds.remove(nodeId);
              if (reply instanceof SyncReply sync
                  && sync.delta().clusterId() == context.map().getClusterId()) {
                context.map().merge(sync.delta());
                answeredNodeIds.add(nodeId);
              }
            });
  }
}
