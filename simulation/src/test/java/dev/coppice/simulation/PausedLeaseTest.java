package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which nodes regain a membership lease that has expired during a pause. */
final class PausedLeaseTest {
  private static final int PAUSE_SECONDS = 40;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers =
      cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1"), 5);

  @Test
  void everyNodeRegainsItsLeaseWhileTheDirectoryHasAQuorum() {
    pauseServers(servers);

    assertThat(servers).allMatch(PausedLeaseTest::hasLease);
  }

  @Test
  void directoryLeaderWithoutAQuorumRenewsNoLease() {
    cluster.runSeconds(10);
    Server leader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    List<Server> followers = servers.stream().filter(server -> !server.equals(leader)).toList();
    List<Server> minority = List.of(leader, followers.getFirst());
    followers.stream().skip(1).forEach(Server::kill);

    pauseServers(minority);

    assertThat(minority).noneMatch(PausedLeaseTest::hasLease);
  }

  private void pauseServers(List<Server> pausedServers) {
    pausedServers.forEach(server -> server.process.pause(SECONDS.toNanos(PAUSE_SECONDS)));
    cluster.runSeconds(PAUSE_SECONDS + 15);
  }

  private static boolean hasLease(Server server) {
    return server.disk.getCommitPositions().getLeaseExpiryNanos()
        > server.node.getContext().scheduler().getMachineNanos();
  }
}
