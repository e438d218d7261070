package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A cell's leader dies, and its two other voters have never failed. */
final class CutLinkDemotionTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> followers = new ArrayList<>(cluster.foundCluster(SEEDS, 3));

  @Test
  void cellElectsAfterItsLeaderDies() {
    Server leader = removeLeader();

    killAfterWrites(leader);

    assertThat(followers).anyMatch(CutLinkDemotionTest::leadsCell);
  }

  @Test
  void cellElectsAfterItsLeaderLosesOneLinkAndDies() {
    Server leader = removeLeader();
    Set<String> link = Set.of(leader.address, followers.getLast().address);
    cluster.network.addRule(
        (source, destination, _) ->
            link.containsAll(List.of(source, destination)) && !source.equals(destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(3600));

    killAfterWrites(leader);

    expectFailure(() -> assertThat(followers).anyMatch(CutLinkDemotionTest::leadsCell));
  }

  private Server removeLeader() {
    cluster.waitUntil(() -> followers.stream().anyMatch(CutLinkDemotionTest::leadsCell));
    Server leader =
        followers.stream().filter(CutLinkDemotionTest::leadsCell).findAny().orElseThrow();
    followers.remove(leader);
    return leader;
  }

  private void killAfterWrites(Server leader) {
    ClientCore client = cluster.connect(SEEDS);
    for (int index = 0; index < 60; index++) {
      long[] ids = {index};
      cluster.await(() -> client.upsert(ids, new float[] {1}, null));
      cluster.events.runFor(SECONDS.toNanos(1) / 4);
    }
    assertThat(leadsCell(leader)).isTrue();
    leader.kill();
    cluster.runSeconds(30);
  }

  private static boolean leadsCell(Server server) {
    return server.node.getReplicas().stream()
        .anyMatch(
            replica -> replica.getGroupId() == Ids.FIRST_LABEL && replica.getLeaderRole() != null);
  }
}
