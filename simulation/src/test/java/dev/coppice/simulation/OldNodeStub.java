package dev.coppice.simulation;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;

/** A founding member with the feature level of 0.7.0, which keeps its cluster at that level. */
final class OldNodeStub {
  static final String ADDRESS = "old:1";
  static final NodeRecord RECORD =
      new NodeRecord(1, 1, ADDRESS, "", "", NodeState.UP, "", FeatureLevel.MIN_SUPPORTED);

  final Rpc rpc;
  final SimulatedProcess process;
  private final ManualCluster cluster;

  OldNodeStub(ManualCluster cluster) {
    this.cluster = cluster;
    process = cluster.clientProcess;
    rpc = new Rpc(process, cluster.network.createTransport(ADDRESS, process, Role.NODE), ADDRESS);
    rpc.setRequestHandler(OldNodeStub::answerJoin);
  }

  /** Returns the other nodes once the stub's replicas have moved to them. */
  List<Server> foundCluster(List<String> addresses) {
    List<String> seeds = List.of(addresses.get(0), addresses.get(1), ADDRESS);
    var servers = new ArrayList<Server>();
    for (String address : addresses) {
      InMemoryDisk disk =
          servers.isEmpty() ? ManualCluster.createFoundingDisk() : new InMemoryDisk();
      servers.add(cluster.start(address, seeds, disk));
    }
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(60);
    return servers;
  }

  private static void answerJoin(Request request) {
    if (request.getMessage() instanceof JoinRequest) {
      request.reply(new JoinReply(RECORD, null));
    }
  }
}
