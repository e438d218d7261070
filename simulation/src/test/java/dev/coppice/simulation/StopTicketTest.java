package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One voter of a cell stops in an orderly way, and another is lost. A copy of a disk has no proof
 * in the machine's memory, as after a reboot.
 */
final class StopTicketTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1", "d:1", "e:1");

  private final ManualCluster cluster = new ManualCluster(Long.getLong("coppice.firstSeed", 1));
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final ClientCore client = cluster.connect(SEEDS);
  private final List<Server> voters =
      servers.stream().filter(server -> findCell(server) != null).toList();
  private final Server stopped = voters.get(0);
  private final Server lost = voters.get(1);
  private final Server survivor = voters.get(2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cellServesOnceTheStoppedNodeReturns(boolean isRebooted) {
    stopOrderly(stopped);
    writePoints(20);
    lost.kill();

    Server restarted =
        cluster.start(stopped.address, SEEDS, isRebooted ? stopped.disk.copy() : stopped.disk);

    cluster.waitUntilRecovered(List.of(restarted));
    writePoints(1);
  }

  @Test
  void cellServesAfterAllStopAndOneStaysDown() {
    servers.forEach(this::stopOrderly);

    List<Server> restarted =
        servers.stream()
            .filter(server -> !server.equals(lost))
            .map(server -> cluster.start(server.address, SEEDS, server.disk))
            .toList();

    cluster.waitUntilRecovered(restarted);
    writePoints(1);
  }

  /** Without a ticket, the machine's memory would prove that the disk is intact. */
  @Test
  void cellServesAfterAnOrderlyRestartWhileTheDirectoryLacksItsMajority() {
    stopOrderly(stopped);
    lost.kill();
    servers.stream().filter(server -> !voters.contains(server)).forEach(Server::kill);
    Server restarted = cluster.start(stopped.address, SEEDS, stopped.disk);
    cluster.runSeconds(60);

    KnownIssue.expectFailure(() -> assertThat(findCell(restarted).isRecovering()).isFalse());
    assertThat(findCell(survivor).getAwaitedNodeIds()).contains(lost.getNodeId());
  }

  /** The first run commits with the voter that is then lost, so only it has those writes. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyOneOfTwoCopiesOfTheStoppedDiskIsIntact(boolean doesOriginalRunFirst) {
    stopOrderly(stopped);
    InMemoryDisk copy = stopped.disk.copy();
    cutCellLinks(survivor, 30);
    Server first =
        cluster.start(stopped.address, SEEDS, doesOriginalRunFirst ? stopped.disk : copy);
    cluster.waitUntil(() -> first.node.isReady() && !findCell(first).isRecovering());
    writePoints(1);
    first.kill();
    lost.kill();

    Server second =
        cluster.start(stopped.address, SEEDS, doesOriginalRunFirst ? copy : stopped.disk);

    assertThatCellWaits(second);
  }

  @Test
  void ticketBesideAnOlderLogDoesNotCount() {
    InMemoryDisk older = stopped.disk.copy();
    writePoints(1);
    stopOrderly(stopped);
    lost.kill();
    try (var writer = older.create("stop-ticket")) {
      writer.append(List.of(MemorySegment.ofArray(stopped.disk.read("stop-ticket"))));
    }

    assertThatCellWaits(cluster.start(stopped.address, SEEDS, older));
  }

  private void assertThatCellWaits(Server restarted) {
    cluster.runSeconds(60);
    assertThat(List.of(restarted, survivor))
        .noneMatch(server -> findCell(server).getRaft().isLeader());
    assertThat(findCell(survivor).getAwaitedNodeIds()).contains(lost.getNodeId());
  }

  /** Cuts the node off from the other voters of the cell, but not from the rest. */
  private void cutCellLinks(Server server, int seconds) {
    Set<String> others = Set.of(stopped.address, lost.address);
    cluster.network.addRule(
        (source, destination, _) ->
            (source.equals(server.address) && others.contains(destination))
                    || (destination.equals(server.address) && others.contains(source))
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(seconds));
  }

  /** Polls as a process does after SIGTERM. */
  private void stopOrderly(Server server) {
    var isDone = new AtomicBoolean();
    for (int count = 0; count < 60 && !isDone.get(); count++) {
      server.process.execute(() -> isDone.set(server.node.handOverLeadership()));
      cluster.events.runFor(MILLISECONDS.toNanos(50));
    }
    server.kill();
    server.node.storeStopTicket();
  }

  private void writePoints(int count) {
    for (int index = 0; index < count; index++) {
      long[] ids = {cluster.events.getNowNanos()};
      cluster.await(() -> client.upsert(ids, new float[] {1}, null));
      cluster.events.runFor(MILLISECONDS.toNanos(250));
    }
  }

  private static Replica findCell(Server server) {
    return server.node.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == Ids.FIRST_LABEL)
        .findAny()
        .orElse(null);
  }
}
