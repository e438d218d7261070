package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.runtime.NodeConflictException;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes and Java clients before 0.7.0 are refused. */
final class OldReleaseTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int LEVEL_OF_0_5_0 = 2;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsGetAnErrorAndHaveNoEffect(boolean isMultiCore) {
    var cluster = new ManualCluster(1, isMultiCore);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var insertion = new Insertion(1, 1, TreeNode.ROOT_ID, new float[] {1}, Row.NO_PAYLOAD);
    var write =
        new CellWrite(
            Ids.FIRST_LABEL, List.of(), new PointChanges(List.of(insertion), List.of()), 0);
    var search = new SearchRequest(new float[] {0}, 1, false, 1000);
    String leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL).address;

    for (Message request : List.of(MapPageRequest.FIRST, search, new JoinRequest(false), write)) {
      for (long requestId : new long[] {0, 1}) {
        assertThat(sendAsOldRelease(cluster, leader, requestId, request))
            .isInstanceOfSatisfying(
                ErrorReply.class,
                error -> assertThat(error.message()).contains("before release 0.7.0"));
      }
    }

    ClientCore client = cluster.connect(ADDRESSES);
    var query = Query.create(new float[] {0}, 1);
    assertThat(cluster.await(() -> client.search(query)).neighbors()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2, runs a release before 0.7.0",
    "3, runs a release before 0.7.0",
    "4, the upgrade to that release still waits"
  })
  void upgradedNodeExitsBesideAMemberBelowLevel4(int memberLevel, String expectedMessage) {
    var cluster = new ManualCluster(1);
    var member = new OldNodeStub(cluster);
    ClusterMap map = createOldMap(cluster);
    map.learnFacts(List.of(createRecord(memberLevel, /* version= */ 2)));
    member.rpc.setRequestHandler(
        request -> request.reply(new JoinReply(createRecord(memberLevel, 2), map.createDelta(0))));

    assertThatThrownBy(
            () -> {
              cluster.start(ADDRESSES.getFirst(), List.of(OldNodeStub.ADDRESS), new InMemoryDisk());
              cluster.runSeconds(10);
            })
        .isInstanceOf(NodeConflictException.class)
        .hasMessageContainingAll(OldNodeStub.ADDRESS, expectedMessage, FeatureLevel.UPGRADE_ADVICE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void clientRefusesAClusterBelowLevel4(int nodeLevel) {
    var cluster = new ManualCluster(1);
    ClusterMap map = createOldMap(cluster);
    map.publishFacts(List.of(createRecord(nodeLevel, /* version= */ 2)));
    var page = new MapPage(map.createDelta(0), null);
    new OldNodeStub(cluster).rpc.setRequestHandler(request -> request.reply(page));

    assertThatThrownBy(() -> cluster.connect(List.of(OldNodeStub.ADDRESS)))
        .hasMessageContaining("run a release before 0.7.0");
  }

  private static ClusterMap createOldMap(ManualCluster cluster) {
    var map = new ClusterMap(1, cluster.settings);
    map.publishFacts(List.of(createRecord(LEVEL_OF_0_5_0, /* version= */ 1)));
    return map;
  }

  private static NodeRecord createRecord(int level, long version) {
    return new NodeRecord(1, version, OldNodeStub.ADDRESS, "", "", NodeState.UP, "", level);
  }

  private static Message sendAsOldRelease(
      ManualCluster cluster, String address, long requestId, Message request) {
    var replies = new ArrayList<Message>();
    Transport transport = cluster.createClientTransport();
    transport.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            replies.add(envelope.message());
          }

          @Override
          public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {}
        });
    var envelope = new Envelope(requestId, false, 0, /* load= */ 0, request);
    cluster.clientProcess.execute(() -> transport.getConnection(address).send(envelope));
    cluster.waitUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }
}
