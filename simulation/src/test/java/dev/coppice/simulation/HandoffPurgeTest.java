package dev.coppice.simulation;

import static dev.coppice.simulation.ReplicaFinder.findLeader;
import static dev.coppice.simulation.ReplicaFinder.findReplica;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HandoffPurgeTest {
  private static final long DONOR_LABEL = 1 << 20;
  private static final int POINT_COUNT = 200;

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void mergeIntoPurgedNodesLeavesNoOverwrittenVector() {
    cluster.settings = new ClusterSettings(2, 1, 250, /* isBalancerEnabled= */ false);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d", "e", "f"), 1);
    ClientCore client = cluster.connect(List.of("a"));
    for (int id = 0; id < POINT_COUNT; id++) {
      upsertPoint(client, id, createVector(id));
    }
    List<Server> recipients =
        servers.stream()
            .filter(server -> findReplica(server, Ids.FIRST_LABEL).isPresent())
            .toList();
    long[] donorIds =
        servers.stream()
            .filter(server -> !recipients.contains(server))
            .mapToLong(Server::getNodeId)
            .toArray();
    var split = new Split(Ids.FIRST_LABEL, SplitCause.SIZE, DONOR_LABEL, donorIds, new long[0]);
    var _ = cluster.call(findLeader(servers, Ids.FIRST_LABEL).address, new OperationOrder(split));
    cluster.runSeconds(20);

    // One of these points leaves the donor.
    upsertPoint(client, 0, createVector(POINT_COUNT - 2));
    upsertPoint(client, POINT_COUNT - 1, createVector(1));
    assertThat(servers).anyMatch(HandoffPurgeTest::hasOverwrittenVector);
    purgeNodes(recipients);
    assertThat(recipients).noneMatch(HandoffPurgeTest::hasOverwrittenVector);
    var _ =
        cluster.call(
            findLeader(servers, DONOR_LABEL).address,
            new OperationOrder(new Merge(DONOR_LABEL, Ids.FIRST_LABEL)));
    cluster.waitUntil(
        () ->
            servers.getFirst().node.getContext().map().getActivePlacements().stream()
                .noneMatch(placement -> placement.groupId() == DONOR_LABEL));
    purgeNodes(servers);

    assertThat(servers).as("after the merge").noneMatch(HandoffPurgeTest::hasOverwrittenVector);
  }

  @Test
  void nodeThatHasMissedAPurgeRunsItWithinAnHourOfItsStart() {
    cluster.settings = new ClusterSettings(2, 1, 250, /* isBalancerEnabled= */ false);
    Server server = cluster.foundCluster(List.of("a"), 1).getFirst();
    purgeNodes(List.of(server));
    ClientCore client = cluster.connect(List.of("a"));
    upsertPoint(client, 0, createVector(0));
    upsertPoint(client, 0, createVector(1));
    server.kill();
    long purgeTimeMillis = server.disk.findPurgeTimeMillis().orElseThrow();
    server.disk.storePurgeTime(purgeTimeMillis - TimeUnit.HOURS.toMillis(23));

    Server restarted = cluster.start("a", List.of("a"), server.disk);
    cluster.waitUntilRecovered(List.of(restarted));
    assertThat(hasOverwrittenVector(restarted)).isTrue();
    cluster.runSeconds(3600);

    assertThat(hasOverwrittenVector(restarted)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusShowsAPurgeThatADamagedFileOrAHaltedCellKeepsIncomplete(boolean isHalted) {
    cluster.settings = new ClusterSettings(2, 1, 250, /* isBalancerEnabled= */ false);
    Server server = cluster.foundCluster(List.of("a"), 1).getFirst();
    purgeNodes(List.of(server));
    server.kill();
    server.disk.storePurgeTime(
        server.disk.findPurgeTimeMillis().orElseThrow() - TimeUnit.HOURS.toMillis(49));
    Server restarted = cluster.start("a", List.of("a"), server.disk);
    cluster.waitUntilRecovered(List.of(restarted));
    if (isHalted) {
      cluster.haltGroups(List.of("a"), Ids.FIRST_LABEL);
    } else {
      server.disk.create("segment-1.dropped").close();
    }
    var request =
        new PurgeRequest(2, 0, /* allowsTransfers= */ true, /* keepsDamagedFiles= */ true);
    var _ = cluster.call("a", request);
    cluster.runSeconds(60);
    assertThat(isPurgeOverdue()).isFalse();

    cluster.runSeconds(600);

    assertThat(isPurgeOverdue()).isTrue();
    if (!isHalted) {
      assertThat((PurgeReply) cluster.await(() -> cluster.call("a", request)))
          .matches(reply -> reply.isDone() && reply.hasDamagedFiles());
      purgeNodes(List.of(restarted));
      cluster.runSeconds(10);
      assertThat(isPurgeOverdue()).isFalse();
    }
  }

  private boolean isPurgeOverdue() {
    var reply =
        (StatusReply)
            cluster.await(() -> cluster.call("a", new StatusRequest(/* isSummary= */ true)));
    return StatusReplies.decode(reply).health().hasProblem(Kind.PURGE_OVERDUE);
  }

  /** Each handoff makes its nodes purge again, so a purge must suspend splits in order to end. */
  @Test
  void purgeEndsWhileCellsKeepSplitting() {
    cluster.settings = new ClusterSettings(1, 1, 100, true);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c", "d"), 1);
    ClientCore client = cluster.connect(List.of("a"));

    int doneCount = 0;
    for (long pollIndex = 0; pollIndex < 240 && doneCount < 2; pollIndex++) {
      long[] ids = LongStream.range(100 * pollIndex, 100 * (pollIndex + 1)).toArray();
      float[] vectors = new float[ids.length];
      for (int row = 0; row < ids.length; row++) {
        vectors[row] = cluster.events.getRandom().nextFloat();
      }
      cluster.await(() -> client.upsert(ids, vectors, null));
      if (pollIndex < 40) {
        cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(250)); // The splits begin.
      } else {
        doneCount = pollPurge(servers, /* waitMillis= */ 250) ? doneCount + 1 : 0;
      }
    }

    assertThat(doneCount).as("consecutive polls at which all nodes were done").isEqualTo(2);
    purgeNodes(servers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltedCellDoesNotBlockThePurgeOfOtherGroups(boolean hasOpenIntent) {
    cluster.settings = new ClusterSettings(2, 1, 250, /* isBalancerEnabled= */ false);
    List<String> addresses = List.of("a", "b", "c");
    List<Server> servers = cluster.foundCluster(addresses, 1);
    ClientCore client = cluster.connect(addresses);
    for (int id = 1; id < POINT_COUNT - 1; id++) {
      upsertPoint(client, id, createVector(id));
    }
    long[] nodeIds = servers.stream().mapToLong(Server::getNodeId).toArray();
    var split = new Split(Ids.FIRST_LABEL, SplitCause.SIZE, DONOR_LABEL, nodeIds, new long[0]);
    var _ = cluster.call(findLeader(servers, Ids.FIRST_LABEL).address, new OperationOrder(split));
    cluster.runSeconds(20);
    // The vectors of 0 and of POINT_COUNT - 1 belong to different cells.
    var tree = servers.getFirst().node.getContext().map().getTree(0);
    boolean isFirstInDonor = tree.findLeaf(createVector(0), 0).owner() == DONOR_LABEL;
    int healthyId = isFirstInDonor ? POINT_COUNT - 1 : 0;
    int haltedId = isFirstInDonor ? 1 : POINT_COUNT - 2;
    upsertPoint(client, POINT_COUNT, createVector(healthyId));
    upsertPoint(client, POINT_COUNT, createVector(isFirstInDonor ? POINT_COUNT - 2 : 1));
    cluster.haltGroups(addresses, DONOR_LABEL);
    if (hasOpenIntent) {
      var _ =
          cluster.startRequest(
              () -> client.upsert(new long[] {POINT_COUNT + 1}, createVector(haltedId), null));
      cluster.runSeconds(1);
    }
    assertThat(servers).allMatch(HandoffPurgeTest::hasOverwrittenVector);

    var request = new PurgeRequest(1);
    servers.forEach(server -> cluster.await(() -> cluster.call(server.address, request)));
    cluster.runSeconds(90);

    assertThat(servers).noneMatch(HandoffPurgeTest::hasOverwrittenVector);
    assertThat(cluster.await(() -> cluster.call("a", request)))
        .isEqualTo(
            new PurgeReply(
                false,
                Ids.formatGroup(DONOR_LABEL),
                /* isBlocked= */ true,
                /* hasOwnWork= */ true,
                /* hasDivergedData= */ false,
                /* hasDamagedFiles= */ false));
  }

  private void upsertPoint(ClientCore client, long id, float[] vector) {
    cluster.await(() -> client.upsert(new long[] {id}, vector, null));
  }

  private void purgeNodes(List<Server> servers) {
    for (int pollCount = 0; pollCount < 900; pollCount++) {
      if (pollPurge(servers, /* waitMillis= */ 100)) {
        return;
      }
    }
    throw new AssertionError("the purge has not ended after 90 s");
  }

  private boolean pollPurge(List<Server> servers, int waitMillis) {
    var calls =
        servers.stream().map(server -> cluster.call(server.address, new PurgeRequest(1))).toList();
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(waitMillis));
    return calls.stream()
        .allMatch(call -> call.getNow(null) instanceof PurgeReply reply && reply.isDone());
  }

  private static boolean hasOverwrittenVector(Server server) {
    return server.disk.list().stream()
        .filter(name -> !name.startsWith("reserve"))
        .map(name -> new String(server.disk.read(name), ISO_8859_1))
        .anyMatch(
            content ->
                content.contains(encodeVector(0))
                    || content.contains(encodeVector(POINT_COUNT - 1)));
  }

  private static String encodeVector(int id) {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asFloatBuffer().put(createVector(id));
    return new String(bytes.array(), ISO_8859_1);
  }

  private static float[] createVector(int id) {
    return new float[] {id + 0.123f, 0.456f};
  }
}
