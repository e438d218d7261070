package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** An HTTP caller with a {@code client_id} writes to an ID shard that was rebuilt. */
final class RebuiltShardClientTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD = Ids.getShardGroupId(0);

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers = List.of();

  @Test
  void earlierTokenIsStaleAndAFreshOneWritesAtOnce() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7};
    cluster.await(() -> gateway.writeWithRedirects(ids, new float[] {0}));
    HttpToken earlierToken = gateway.getToken();
    cluster.await(() -> gateway.writeWithRedirects(ids, new float[] {1}));
    rebuildShard();

    var identity = new WriteIdentity("dated-caller", 1);

    assertThatThrownBy(
            () ->
                cluster.await(() -> gateway.write(ids, new float[] {2}, earlierToken, identity, 0)))
        .hasMessageContaining("may have been written again");
    cluster.await(() -> gateway.write(ids, new float[] {2}, gateway.getToken(), identity, 0));

    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(2);
  }

  /** The shard cannot distinguish this write from a retry that it has forgotten. */
  @Test
  void newUndatedCallerWritesAfterARebuild() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7};
    cluster.await(() -> gateway.writeWithRedirects(ids, new float[] {1}));
    rebuildShard();
    cluster.runSeconds(130);
    HttpToken token = cluster.await(() -> gateway.issueFreshToken(ids));
    var identity = new WriteIdentity("caller", 1);

    Throwable failure =
        catchThrowable(
            () -> cluster.await(() -> gateway.write(ids, new float[] {2}, token, identity, 0)));

    KnownIssue.expectFailure("may be the retry of a write", () -> assertThat(failure).isNull());
    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(1);
  }

  /** Known issue: {@code BulkImporter} repeats a batch like this, without its first date. */
  @Test
  void repeatedBatchOfAnImportDoesNotUndoADelete() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    ClientCore importer = cluster.connect(ADDRESSES);
    long[] ids = {7};
    var identity = new WriteIdentity("dated-importer", 1);
    var caller =
        new WriteCaller() {
          @Override
          public boolean allowsDatingPrefix() {
            return true;
          }
        };
    cluster.await(() -> importer.upsert(ids, new float[] {1}, identity, caller));
    ClientCore other = cluster.connect(ADDRESSES);
    cluster.await(() -> other.delete(ids, null));
    rebuildShard();

    cluster.await(
        () -> importer.upsert(ids, new float[] {1}, identity, caller).handle((_, _) -> true));

    boolean isPresent = cluster.await(() -> other.get(7)).isPresent();
    KnownIssue.expectFailure(() -> assertThat(isPresent).isFalse());
  }

  @Test
  void retryOfAWriteFromBeforeTheRebuildDoesNotApplyAgain() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7};
    var identity = new WriteIdentity("dated-caller", 1);
    HttpToken firstToken = cluster.await(() -> gateway.issueFreshToken(ids));
    FirstAttempt first = gateway.getDate();
    cluster.await(() -> gateway.write(ids, new float[] {1}, firstToken, identity, 0, first));
    cluster.await(() -> gateway.writeWithRedirects(ids, new float[] {2}));
    rebuildShard();

    HttpToken token = cluster.await(() -> gateway.issueFreshToken(ids));

    assertThatThrownBy(
            () ->
                cluster.await(
                    () ->
                        gateway.write(
                            ids, new float[] {1}, token, identity, 0, first.withPossibleEffect())))
        .hasMessageContaining("1 have an unknown outcome");

    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(2);
  }

  /**
   * A copy of the first attempt gives the request a new session record, because its row of the
   * absent id 8 needs no token. That record does not show that the row of id 7 was applied.
   */
  @Test
  void retryAfterACopyOfTheFirstAttemptDoesNotApplyAgain() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7, 8};
    cluster.await(() -> gateway.writeWithRedirects(new long[] {7}, new float[] {0}));
    PointBatch updates = PointBatch.create(ids, new float[0], Collections.nCopies(2, "{\"a\":1}"));
    var identity = new WriteIdentity("dated-caller", 1);
    HttpToken firstToken = cluster.await(() -> gateway.issueFreshToken(ids));
    FirstAttempt first = gateway.getDate();
    cluster.await(() -> gateway.updatePayloads(updates, firstToken, identity, first));
    cluster.await(() -> gateway.writeWithRedirects(new long[] {7}, new float[] {2}));
    rebuildShard();

    assertThatThrownBy(
            () -> cluster.await(() -> gateway.updatePayloads(updates, firstToken, identity, first)))
        .hasMessageContaining("may have been written again");
    HttpToken token = cluster.await(() -> gateway.issueFreshToken(ids));

    Throwable failure =
        catchThrowable(
            () ->
                cluster.await(
                    () ->
                        gateway.updatePayloads(
                            updates, token, identity, first.withPossibleEffect())));

    assertThat(cluster.await(() -> gateway.client.getPoint(7)).getPayloadJson(0)).isEqualTo("{}");
    assertThat(failure).hasMessageContaining("have an unknown outcome");
  }

  @Test
  void undatedRetryDoesNotApplyAgainAfterTheLossOfItsSession() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7};
    LongConsumer sendWrite =
        sequence -> {
          HttpToken token = cluster.await(() -> gateway.issueFreshToken(ids));
          var identity = new WriteIdentity("caller", sequence);
          cluster.await(() -> gateway.write(ids, new float[] {sequence}, token, identity, 0));
        };
    sendWrite.accept(1);
    sendWrite.accept(2);
    rebuildShard();

    assertThatThrownBy(() -> sendWrite.accept(1)).hasMessageContaining("1 have an unknown outcome");
    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(2);
    cluster.runSeconds(130 + 30 * 60);
    assertThatThrownBy(() -> sendWrite.accept(1)).hasMessageContaining("1 have an unknown outcome");
    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(2);
    sendWrite.accept(3);
    assertThat(cluster.await(() -> gateway.client.get(7)).orElseThrow()).containsExactly(3);
  }

  /** A delayed copy of an earlier write does not show that the caller has sent no later one. */
  @Test
  void onlyAnAttemptFromAfterTheRepairAdmitsTheCallersNextSequence() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    long[] ids = {7};
    HttpToken firstToken = cluster.await(() -> gateway.issueFreshToken(ids));
    FirstAttempt firstDate = gateway.getDate();
    Runnable sendFirstWrite =
        () ->
            cluster.await(
                () ->
                    gateway.write(
                        ids,
                        new float[] {1},
                        firstToken,
                        new WriteIdentity("caller", 1),
                        0,
                        firstDate));
    ClientCore client = cluster.connect(ADDRESSES);
    LongConsumer sendWrite =
        sequence ->
            cluster.await(
                () ->
                    client.upsert(
                        ids, new float[] {sequence}, new WriteIdentity("caller", sequence)));
    sendFirstWrite.run();
    sendWrite.accept(2);
    cluster.await(() -> client.delete(ids, null));
    rebuildShard();
    cluster.runSeconds(33 * 60);

    assertThatThrownBy(sendFirstWrite::run).hasMessageContaining("1 have an unknown outcome");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> sendWrite.accept(2))
          .hasMessageContaining("1 have an unknown outcome");
    }

    assertThat(cluster.await(() -> client.get(7))).isEmpty();
    sendWrite.accept(3);
    assertThat(cluster.await(() -> client.get(7)).orElseThrow()).containsExactly(3);
  }

  @Test
  void shardIsReadOnlyForTwoMinutesWhileANodeOfRelease070Remains() {
    servers = new OldNodeStub(cluster).foundCluster(ADDRESSES);
    ClientCore client = cluster.connect(ADDRESSES);
    rebuildShard();

    assertThatThrownBy(() -> cluster.await(() -> client.delete(new long[] {7}, null)))
        .hasMessageContaining("refuses writes for 120 s");
    assertThat(requireNonNull(servers.getFirst().node.getClusterHealth()).problems())
        .anyMatch(problem -> problem.kind() == ClusterHealth.Kind.SHARDS_READ_ONLY);
    cluster.runSeconds(130);
    cluster.await(() -> client.delete(new long[] {7}, null));
  }

  private void rebuildShard() {
    var halt = new RecoveryRequest(0, 0, new UpdateNode(new long[] {SHARD}, List.of()));
    servers.forEach(server -> cluster.await(() -> cluster.call(server.address, halt)));
    var request = new RecoverRequest(1, false, false, false);
    cluster.startRecovery(ADDRESSES.getFirst(), request);
    cluster.runSeconds(20);
  }
}
