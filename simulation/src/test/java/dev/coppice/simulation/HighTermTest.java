package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.RaftMessage.NotLeader;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random terms reach bit 32 after about 8,192 elections, without any rebuild. */
final class HighTermTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final long SHARD = Ids.getShardGroupId(0);

  @ParameterizedTest
  @ValueSource(longs = {1L << 32, 999L << 32})
  void shardWithAHighTermIsNoReplacement(long term) {
    var cluster = new ManualCluster(0);
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    long memberId = Ids.createMemberId(servers.getFirst().getNodeId(), 0);
    Replica replica = ReplicaFinder.findReplica(servers.getFirst(), SHARD).orElseThrow();
    var packet = new RaftPacket(SHARD, memberId, memberId, new NotLeader(term));
    var _ = cluster.call(servers.getFirst().address, new RaftBatch(List.of(packet), 0));
    cluster.runSeconds(5);
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {1}, null));
    cluster.runSeconds(1);

    assertThat(GroupReplacer.getHaltedState(replica).getLastTerm()).isGreaterThan(term);
    assertThat(GroupReplacer.getMinReplacementVersion(replica.getRaft().getTerm())).isZero();
  }
}
