package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway's client that has missed two switches of an alias finds the target between them. */
final class FormerTargetTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore admin;
  private final ClientCore gateway;
  private final CollectionRecord cachedRecord;

  private record TargetedCaller(WriteTarget target) implements WriteCaller {
    @Override
    public WriteTarget getTarget() {
      return target;
    }
  }

  FormerTargetTest() {
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    admin = cluster.connect(ADDRESSES);
    for (String name : List.of("red", "blue", "green")) {
      changeCatalog(new CreateCollection(name, CollectionOptions.create(1).withShardCount(1)));
    }
    changeCatalog(new SetAlias("live", "red"));
    cluster.runSeconds(5);
    gateway = cluster.connect(ADDRESSES).getCollection("live");
    cachedRecord = cluster.await(() -> gateway.learnRecords(List.of()));
    changeCatalog(new SetAlias("live", "blue"));
  }

  @Test
  void listHasATargetThatTheLearnedRecordsOmit() {
    learnSwitchToGreen();

    assertThat(cluster.await(gateway::listFormerTargets))
        .extracting(CollectionRecord::name)
        .containsExactlyInAnyOrder("red", "blue");
  }

  @Test
  void listFailsIfNoNodeSendsTheMap() {
    learnSwitchToGreen();
    cluster.network.addRule(
        (_, _, type) -> type.equals("SyncRequest") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(600));

    assertThatThrownBy(() -> cluster.await(gateway::listFormerTargets))
        .hasMessageContaining("no node has sent version=");
  }

  @Test
  void writeIsRefusedIfTheAliasHasLeftItsTargetAndReturned() {
    changeCatalog(new SetAlias("live", "red"));
    // The ID shard commits this record, so that its refusal has the last binding.
    changeCatalog(new DeclareField("red", new Field("drive", FieldType.INTEGER)));
    var caller = new TargetedCaller(new WriteTarget(cachedRecord, /* isFormer= */ false));

    assertThatThrownBy(
            () -> cluster.await(() -> gateway.upsert(new long[] {1}, new float[1], null, caller)))
        .hasRootCauseInstanceOf(WrongTargetException.class);
    assertThat(cluster.await(() -> gateway.countPoints(null, LookupCaller.WAITING))).isZero();
    assertThat(cluster.await(gateway::listFormerTargets))
        .extracting(CollectionRecord::name)
        .containsExactly("blue");
  }

  /** Another gateway may route a delayed attempt to {@code red}, so its refusal is not final. */
  @Test
  void retryInAFormerTargetFailsIfTheAliasHasReturned() {
    cluster.await(gateway::describeCollection);
    CollectionRecord red = cluster.await(gateway::listFormerTargets).getFirst();
    changeCatalog(new SetAlias("live", "red"));
    changeCatalog(new DeclareField("red", new Field("drive", FieldType.INTEGER)));
    var caller = new TargetedCaller(new WriteTarget(red, /* isFormer= */ true));

    assertThatThrownBy(
            () -> cluster.await(() -> gateway.upsert(new long[] {1}, new float[1], null, caller)))
        .hasMessageContaining(
            "1 ids were refused and 0 have an unknown outcome: an alias has left");
    assertThat(cluster.await(gateway::listFormerTargets))
        .extracting(CollectionRecord::name)
        .containsExactly("blue");
  }

  /** Gives the gateway only the new target's record, as the issuer of a stale token can. */
  private void learnSwitchToGreen() {
    changeCatalog(new SetAlias("live", "green"));
    CollectionRecord green =
        cluster.await(() -> admin.getCollection("live").learnRecords(List.of()));
    assertThat(cluster.await(() -> gateway.learnRecords(List.of(green))).name()).isEqualTo("green");
  }

  private void changeCatalog(CatalogOperation operation) {
    cluster.await(() -> admin.changeCatalog(operation));
  }
}
