package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client starts several windows of writes that must wait, and then one that need not. */
final class BlockedWriteTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final int BLOCKED_WRITE_COUNT = 4000;

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;
  private ClientCore client;

  @BeforeEach
  void startCluster() {
    // A client's window then holds about 1,000 writes.
    cluster.tuning = NodeTuning.createAccelerated();
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {0}, new float[1], null));
  }

  @Test
  void writesToALostCellDoNotDelayOthers() {
    ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, Ids.getShardGroupId(0))
        .forEach(Server::kill);
    startUpserts(index -> index + 1);

    // The delete of an absent id needs no cell.
    assertEndsSoon(() -> client.delete(new long[] {-1}, null));
  }

  @Test
  void writesToOneIdDoNotDelayOthers() {
    startUpserts(_ -> 1);

    assertEndsSoon(() -> client.upsert(new long[] {2}, new float[1], null));
  }

  private void startUpserts(IntToLongFunction getId) {
    cluster.await(
        () -> {
          for (int index = 0; index < BLOCKED_WRITE_COUNT; index++) {
            var _ = client.upsert(new long[] {getId.applyAsLong(index)}, new float[] {index}, null);
          }
          return CompletableFuture.completedFuture(true);
        });
    cluster.events.runFor(MILLISECONDS.toNanos(200));
  }

  private void assertEndsSoon(Supplier<CompletableFuture<Void>> startWrite) {
    CompletableFuture<Void> write =
        cluster
            .await(() -> CompletableFuture.completedFuture(List.of(startWrite.get())))
            .getFirst();
    cluster.events.runFor(MILLISECONDS.toNanos(500));
    assertThat(write).isCompleted();
  }
}
