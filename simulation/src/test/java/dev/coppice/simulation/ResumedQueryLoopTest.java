package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** After a long pause, a node may have been evicted, so none of its threads may answer at once. */
final class ResumedQueryLoopTest {
  @Test
  void searchWaitsForTheEvictionCheck() {
    var cluster = new ManualCluster(1, /* isMultiCore= */ true);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c"), 3);
    Server paused = servers.getFirst();
    Rpc rpc = cluster.createClientRpc();
    var search = new SearchRequest(new float[1], 1, false, 8000);
    for (int count = 0; count < 3; count++) {
      assertThat(cluster.await(() -> cluster.call(rpc, paused.address, search)))
          .isInstanceOf(SearchReply.class);
    }
    cluster.network.addRule(
        (_, _, type) -> type.equals("SyncReply") ? MILLISECONDS.toNanos(600) : 0,
        SECONDS.toNanos(10));
    paused.process.pauseAllThreads(SECONDS.toNanos(5));
    paused.process.pauseThread(MILLISECONDS.toNanos(5100));
    cluster.events.runFor(MILLISECONDS.toNanos(4900));

    CompletableFuture<Message> reply = cluster.call(rpc, paused.address, search);
    cluster.events.runFor(MILLISECONDS.toNanos(500));

    assertThat(reply).isNotDone();
    assertThat(cluster.await(() -> reply)).isNotNull();
  }
}
