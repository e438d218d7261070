package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.DrainRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DrainTest {
  @Test
  void directoryAcceptsOnlyOneOfThreeConcurrentDrainsOfFourNodes() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d"), 1);

    List<CompletableFuture<Message>> calls =
        servers.subList(1, 4).stream()
            .map(server -> cluster.call("a", new DrainRequest(server.address, true)))
            .toList();
    cluster.runSeconds(40);

    List<Message> replies = calls.stream().map(CompletableFuture::join).toList();
    assertThat(replies).filteredOn(OkReply.class::isInstance).hasSize(1);
    assertThat(replies)
        .filteredOn(
            reply -> reply instanceof ErrorReply error && error.message().contains("3 other nodes"))
        .hasSize(2);
    assertThat(servers.getFirst().node.getContext().map().getActivePlacements())
        .allMatch(placement -> placement.voterNodeIds().length == 3);
  }
}
