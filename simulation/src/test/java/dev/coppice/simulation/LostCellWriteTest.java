package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two voters of the only cell fail. The ID shard keeps its leader and its majority. */
final class LostCellWriteTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
  private final ClientCore client = cluster.connect(ADDRESSES);
  private final List<Server> voters =
      ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, Ids.getShardGroupId(0));

  @Test
  void writeJustAfterTheLossIsRefused() {
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {0}, null));
    voters.forEach(voter -> voter.process.pause(SECONDS.toNanos(40)));
    cluster.events.runFor(MILLISECONDS.toNanos(1));

    assertWriteIsRefused();

    cluster.runSeconds(60);
    assertThat(cluster.await(() -> client.get(IDS[0]))).isEmpty();
  }

  @Test
  void writeToAWaitingCellOnResponsiveNodesIsRefused() {
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {0}, null));
    voters.forEach(Server::kill);
    Server restarted = voters.getLast();
    restarted.disk.eraseCommitPositions();
    cluster.start(restarted.address, ADDRESSES, restarted.disk);
    cluster.runSeconds(90);
    // This makes the shard's replicas on the cell's nodes send Raft traffic.
    cluster.await(() -> client.delete(new long[] {999}, null));

    assertWriteIsRefused();

    cluster.await(() -> client.delete(IDS, null));
  }

  @Test
  void firstWriteToACellWhoseMajorityHasStalledDisksIsRefused() {
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {0}, null));
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    List<Server> followers =
        servers.stream()
            .filter(
                server ->
                    server != leader
                        && ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isPresent())
            .toList();
    followers.forEach(follower -> follower.workers.stallLane(Lane.LOG, SECONDS.toNanos(60)));
    // This writes only to the shard's log, by which the nodes notice their stalls.
    cluster.await(() -> client.delete(new long[] {999}, null));
    cluster.runSeconds(20);

    assertThat(requireNonNull(leader.node.getClusterHealth()).problems())
        .filteredOn(problem -> problem.kind() == Kind.GROUPS_UNAVAILABLE)
        .singleElement()
        .matches(problem -> problem.message().startsWith("cell 1 cannot store writes"));
    assertWriteIsRefused();

    cluster.runSeconds(60);
    assertThat(cluster.await(() -> client.get(IDS[0]))).isEmpty();
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));
  }

  private void assertWriteIsRefused() {
    assertThatThrownBy(() -> cluster.await(() -> client.upsert(IDS, new float[] {1}, null)))
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> assertThat(failure.getRefusedIds()).containsExactly(IDS));
  }
}
