package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Known issues, whose right behavior is expected to fail, and their fixed variants. */
final class KnownIssuesTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final List<String> FIRST_SEED = ADDRESSES.subList(0, 1);

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void isolatedOldSoleVoterAnswersNothing() {
    assertThat(readFromOldSoleVoter(/* isReboot= */ true)).isFalse();
  }

  @Test
  void isolatedOldSoleVoterAnswersNothingWithoutAReboot() {
    assertThat(readFromOldSoleVoter(/* isReboot= */ false)).isFalse();
  }

  /** Returns whether the node reports an acknowledged point as absent. */
  private boolean readFromOldSoleVoter(boolean isReboot) {
    Server standalone = cluster.foundCluster(FIRST_SEED, 1).getFirst();
    InMemoryDisk copy = standalone.disk.copy();
    Server first = cluster.restart(standalone, ADDRESSES);
    ADDRESSES.stream()
        .skip(1)
        .forEach(other -> cluster.start(other, FIRST_SEED, new InMemoryDisk()));
    cluster.runSeconds(60);
    assertThat(first.node.getContext().map().getActivePlacements())
        .map(Placement::voterNodeIds)
        .allMatch(voters -> voters.length == 3);
    ClientCore writer = cluster.connect(ADDRESSES);
    cluster.await(() -> writer.upsert(new long[] {1}, new float[] {1}, null));
    first.kill();
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(first.address) != destination.equals(first.address)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(60));
    if (!isReboot) {
      copy.adoptCommitPositions(first.disk);
    }
    cluster.start(first.address, isReboot ? ADDRESSES : FIRST_SEED, copy);
    cluster.runSeconds(20); // Outlasts its calls to the seeds.
    ClientCore reader = cluster.connect(FIRST_SEED);
    return cluster.await(
        () -> reader.get(1).thenApply(Optional::isEmpty).exceptionally(_ -> false));
  }

  /** The cluster has stored the setting of an earlier release. */
  @Test
  void writeSurvivesOneRestoredDiskAlthoughDisksAreTrusted() {
    cluster.settings = new ClusterSettings(1, 1, 1000, true, true, /* isDiskTrusted= */ true);
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Server lagging = servers.getLast();
    lagging.kill();
    InMemoryDisk copy = servers.getFirst().disk.copy();
    ClientCore writer = cluster.connect(FIRST_SEED);
    cluster.await(() -> writer.upsert(new long[] {1}, new float[] {1}, null));
    servers.subList(0, 2).forEach(Server::kill);
    cluster.start(ADDRESSES.getFirst(), ADDRESSES, copy);
    cluster.start(lagging.address, ADDRESSES, lagging.disk);
    cluster.runSeconds(30);
    ClientCore reader = cluster.connect(FIRST_SEED);

    boolean isReportedAbsent =
        cluster.await(() -> reader.get(1).thenApply(Optional::isEmpty).exceptionally(_ -> false));
    assertThat(isReportedAbsent).isFalse();
  }

  @Test
  void bothActiveVotersRestartWhileTheThirdIsDemoted() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    servers.getLast().kill();
    cluster.runSeconds(30);
    servers.subList(0, 2).forEach(Server::kill);
    List<Server> restarted =
        servers.subList(0, 2).stream()
            .map(old -> cluster.start(old.address, ADDRESSES, old.disk))
            .toList();
    cluster.runSeconds(60);

    assertThat(restarted).allMatch(server -> server.node.isRecovered());
  }

  @Test
  void lowerOfTwoVotersIsReplacedOnAnotherMachine() {
    List<String> seeds = ADDRESSES.subList(0, 2);
    cluster.foundCluster(seeds, 2).getFirst().kill();
    Server successor = cluster.start(seeds.getFirst(), seeds, new InMemoryDisk(), "other-machine");
    cluster.runSeconds(60);

    expectFailure(() -> assertThat(successor.node.isRecovered()).isTrue());
  }
}
