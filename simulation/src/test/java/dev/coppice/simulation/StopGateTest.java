package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.health.StopGate;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StopGateTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final Server first = servers.getFirst();
  private final Server last = servers.getLast();

  @Test
  void permitExcludesAnotherUntilTheNodeHasReturned() {
    assertThat(requestPermits(first)).containsExactly("");
    assertThat(requestPermits(last).getFirst()).contains("would lose its majority", first.address);

    first.kill();
    Server restarted = cluster.start(first.address, SEEDS, first.disk);
    assertThat(requestPermits(last).getFirst()).contains(first.address);

    cluster.waitUntilRecovered(List.of(restarted));
    assertThat(requestPermits(last)).containsExactly("");
  }

  @Test
  void unusedPermitExpires() {
    assertThat(requestPermits(first)).containsExactly("");
    cluster.runSeconds(StopGate.PERMIT_SECONDS + 5);

    assertThat(requestPermits(last)).containsExactly("");
  }

  @Test
  void concurrentRequestsGetAtMostOnePermit() {
    assertThat(requestPermits(first, last)).filteredOn(String::isEmpty).hasSizeLessThan(2);
  }

  @Test
  void crashIsNoticedBeforeTheFailureDetector() {
    first.kill();

    assertThat(requestPermits(last).getFirst()).contains(first.address);
  }

  @Test
  void nodeThatStopsWithoutAPermitCountsAsAbsent() {
    first.process.execute(first.node::handOverLeadership);
    cluster.runSeconds(1);

    assertThat(requestPermits(last).getFirst()).contains(first.address);
  }

  /** Returns each node's refusal, or an empty string for a permit. */
  private List<String> requestPermits(Server... requesters) {
    var results = new ArrayList<CompletableFuture<String>>();
    for (Server server : requesters) {
      server.process.execute(
          () ->
              results.add(
                  server
                      .node
                      .requestStopPermit()
                      .thenApply(_ -> "")
                      .exceptionally(Throwable::getMessage)));
    }
    cluster.waitUntil(
        () ->
            results.size() == requesters.length
                && results.stream().allMatch(CompletableFuture::isDone));
    return results.stream().map(CompletableFuture::join).toList();
  }
}
