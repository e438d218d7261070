package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter of a cell dies, and its two other voters have never failed. */
final class CutLinkDemotionTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> followers = new ArrayList<>(cluster.foundCluster(SEEDS, 3));

  @Test
  void cellElectsAfterItsLeaderDies() {
    Server leader = removeLeader();
    writeForSeconds(15);
    assertThat(leadsCell(leader)).isTrue();

    leader.kill();
    cluster.runSeconds(30);

    assertThat(followers).anyMatch(CutLinkDemotionTest::leadsCell);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cellServesAfterItsLeaderLosesOneLinkAndOneEndDies(boolean isLeaderKilled) {
    Server leader = removeLeader();
    cutLink(leader, followers.getLast(), /* seconds= */ 3600);
    writeForSeconds(15);

    (isLeaderKilled ? leader : followers.getLast()).kill();
    cluster.runSeconds(30);

    assertThat(isLeaderKilled ? followers : List.of(leader, followers.getFirst()))
        .anyMatch(CutLinkDemotionTest::leadsCell);
    ClientCore client = cluster.connect(SEEDS);
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {2}, null));
  }

  @Test
  void leadershipReturnsToAnEndOfTheLinkOnlyOnceThatWorks() {
    Server end = removeLeader();
    Server middle = followers.getFirst();
    long[] voterIds = {end.getNodeId(), middle.getNodeId(), followers.getLast().getNodeId()};
    var order =
        new OperationOrder(
            new Reconfigure(Ids.FIRST_LABEL, voterIds, new long[0], end.getNodeId()));
    cutLink(end, followers.getLast(), /* seconds= */ 30);
    writeForSeconds(15);

    var _ = cluster.call(middle.address, order);
    cluster.runSeconds(1);
    assertThat(leadsCell(middle)).isTrue();

    cluster.runSeconds(20);
    for (int attempt = 0; attempt < 2; attempt++) { // The first order only tests the link.
      var _ = cluster.call(middle.address, order);
      cluster.runSeconds(1);
    }
    assertThat(leadsCell(end)).isTrue();
  }

  private void cutLink(Server first, Server second, int seconds) {
    Set<String> link = Set.of(first.address, second.address);
    cluster.network.addRule(
        (source, destination, _) ->
            link.containsAll(List.of(source, destination)) && !source.equals(destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(seconds));
  }

  private Server removeLeader() {
    cluster.waitUntil(() -> followers.stream().anyMatch(CutLinkDemotionTest::leadsCell));
    Server leader =
        followers.stream().filter(CutLinkDemotionTest::leadsCell).findAny().orElseThrow();
    followers.remove(leader);
    return leader;
  }

  private void writeForSeconds(int seconds) {
    ClientCore client = cluster.connect(SEEDS);
    for (int index = 0; index < 4 * seconds; index++) {
      long[] ids = {index};
      float[] vector = {(float) cluster.events.getNowNanos()};
      cluster.await(() -> client.upsert(ids, vector, null));
      cluster.events.runFor(SECONDS.toNanos(1) / 4);
    }
  }

  private static boolean leadsCell(Server server) {
    return server.node.getReplicas().stream()
        .anyMatch(
            replica -> replica.getGroupId() == Ids.FIRST_LABEL && replica.getLeaderRole() != null);
  }
}
