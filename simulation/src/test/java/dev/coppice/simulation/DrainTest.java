package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DrainTest {
  @Test
  void statusListsAStoppedNodeUntilItsLastGroupHasRemovedIt() {
    var cluster = new ManualCluster(1);
    cluster.settings = new ClusterSettings(1, 128, 1000, true);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d", "e", "f"), 1);
    long nodeId = servers.getLast().getNodeId();
    servers.getLast().kill();
    cluster.runSeconds(15);
    cluster.await(() -> cluster.call("a", new DrainRequest("f", true)));

    for (int pollCount = 0; ; pollCount++) {
      assertThat(pollCount).isLessThan(900);
      ClusterStatus status =
          StatusReplies.decode(
              (StatusReply) cluster.await(() -> cluster.call("a", new StatusRequest(true))));
      if (status.nodes().stream().noneMatch(node -> node.nodeId() == nodeId)) {
        break;
      }
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }

    Server leader = ReplicaFinder.findLeader(servers.subList(0, 5), Ids.DIRECTORY);
    assertThat(
            leader.node.getContext().map().getActivePlacements().stream()
                .filter(placement -> placement.hasNode(nodeId))
                .count())
        .isZero();
  }

  @Test
  void drainOfAStoppedNodeCanBeRepeatedUntilItsLastGroupHasRemovedIt() {
    var cluster = new ManualCluster(1);
    cluster.settings = new ClusterSettings(1, 128, 1000, true);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d", "e", "f"), 1);
    ClusterMap map = servers.getFirst().node.getContext().map();
    long nodeId = servers.getLast().getNodeId();
    servers.getLast().kill();
    cluster.runSeconds(15);
    var request = new DrainRequest("f", true);
    cluster.await(() -> cluster.call("a", request));
    cluster.waitUntil(() -> map.getNode(nodeId).state() == NodeState.REPLACED);
    assertThat(map.getActivePlacements()).anyMatch(placement -> placement.hasNode(nodeId));

    assertThat(cluster.await(() -> cluster.call("a", request))).isInstanceOf(OkReply.class);
  }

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
