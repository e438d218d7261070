package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each new replica makes its node purge again, and the command needs all nodes to be done. */
final class MovingReplicaPurgeTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c", "d", "e", "f");
  private static final int SHARD_COUNT = 8;

  /** With the command's interval of 250 ms, this is 40 s. */
  private static final int MAX_POLL_COUNT = 160;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private int nextShardIndex;

  MovingReplicaPurgeTest() {
    cluster.settings = new ClusterSettings(1, SHARD_COUNT, 1000, /* isBalancerEnabled= */ false);
    servers = cluster.foundCluster(ADDRESSES, 1);
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(LongStream.range(0, 100).toArray(), new float[100], null));
  }

  @Test
  void purgeEndsWhileReplicasKeepMoving() {
    assertThat(runPurge(this::moveNextReplica)).isTrue();
  }

  @Test
  void replicasMoveOnlyWhileTheRequesterAllowsIt() {
    assertThat(runPurge(() -> {})).isTrue();
    long groupId = Ids.getShardGroupId(0);
    ClusterMap map = servers.getFirst().node.getContext().map();
    long[] voterIds = requireNonNull(map.getPlacement(groupId)).voterNodeIds();

    for (boolean allowsTransfers : new boolean[] {false, true}) {
      for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
        var request = new PurgeRequest(1, 0, allowsTransfers, /* keepsDamagedFiles= */ false);
        ADDRESSES.forEach(address -> cluster.await(() -> cluster.call(address, request)));
        if (pollCount == MAX_POLL_COUNT / 8) {
          nextShardIndex = 0;
          moveNextReplica();
        }
        cluster.events.runFor(MILLISECONDS.toNanos(250));
      }
      assertThat(Arrays.equals(requireNonNull(map.getPlacement(groupId)).voterNodeIds(), voterIds))
          .isEqualTo(!allowsTransfers);
    }
  }

  /** Polls as the command does, and returns whether all nodes were done twice in a row. */
  private boolean runPurge(Runnable beforePoll) {
    int doneCount = 0;
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT && doneCount < 2; pollCount++) {
      beforePoll.run();
      var calls =
          ADDRESSES.stream().map(address -> cluster.call(address, new PurgeRequest(1))).toList();
      cluster.events.runFor(MILLISECONDS.toNanos(250));
      boolean isDone =
          calls.stream()
              .allMatch(call -> ((PurgeReply) requireNonNull(call.getNow(null))).isDone());
      doneCount = isDone ? doneCount + 1 : 0;
    }
    return doneCount == 2;
  }

  /** Orders the next ID shard to replace one follower by the node that has no replica of it. */
  private void moveNextReplica() {
    long groupId = Ids.getShardGroupId(nextShardIndex++ % SHARD_COUNT);
    Server leader = ReplicaFinder.findLeader(servers, groupId);
    long[] voterIds =
        requireNonNull(leader.node.getContext().map().getPlacement(groupId)).voterNodeIds().clone();
    List<Server> candidates =
        servers.stream()
            .filter(server -> ReplicaFinder.findReplica(server, groupId).isEmpty())
            .toList();
    if (candidates.isEmpty() || voterIds.length == servers.size()) {
      return; // The shard's previous move is still running.
    }
    voterIds[voterIds[0] == leader.getNodeId() ? 1 : 0] = candidates.getFirst().getNodeId();
    var move = new Reconfigure(groupId, voterIds, new long[0], leader.getNodeId());
    var _ = cluster.call(leader.address, new OperationOrder(move));
  }
}
