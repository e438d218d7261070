package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionMessage.CatalogReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Collections, their fields, their metrics and their deletion, in scripted scenarios. */
final class CollectionTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
  private final ClientCore client = cluster.connect(ADDRESSES);

  @Test
  void collectionsKeepTheirOwnIdsAndDimensions() {
    ClientCore stale = cluster.connect(ADDRESSES);
    upsert(client, 7, 1);
    upsert(create("two", CollectionOptions.create(2)), 7, 2, 2);
    upsert(create("three", CollectionOptions.create(3).withShardCount(5)), 7, 3, 3, 3);

    assertThat(get(stale, 7)).containsExactly(1);
    assertThat(get(stale.getCollection("two"), 7)).containsExactly(2, 2);
    assertThat(search(stale.getCollection("three"), 3, 3, 5)).containsExactly(new Neighbor(7, 4));
    assertThat(cluster.await(stale::listCollections))
        .extracting(CollectionInfo::name)
        .containsExactly("default", "three", "two");
    assertFailure(ErrorCode.INVALID_ARGUMENT, () -> search(stale.getCollection("two"), 1));
    assertFailure(ErrorCode.NOT_FOUND, () -> search(stale.getCollection("four"), 1));
  }

  @Test
  void namesAreExclusiveAndTargetsAreProtected() {
    CollectionOptions options = CollectionOptions.create(2);
    create("c", options);
    change(new SetAlias("a", "c"));

    change(new CreateCollection("c", options));
    change(new CreateCollection("default", CollectionOptions.create(1)));
    for (CatalogOperation operation :
        List.of(
            new CreateCollection("c", CollectionOptions.create(3)),
            new CreateCollection("c", options.withMetric(Metric.COSINE)),
            new CreateCollection("a", options),
            new SetAlias("c", "default"),
            new DeleteAlias("c"),
            new DeleteCollection("a"),
            new DeleteCollection("c"),
            new DeleteCollection("default"))) {
      assertFailure(ErrorCode.CONFLICT, () -> change(operation));
    }
    assertFailure(ErrorCode.INVALID_ARGUMENT, () -> change(new SetAlias("b", "a")));
    assertFailure(ErrorCode.NOT_FOUND, () -> change(new SetAlias("b", "absent")));
    change(new DeleteAlias("a"));
    change(new DeleteCollection("c"));
    assertFailure(ErrorCode.NOT_FOUND, () -> change(new DeleteAlias("a")));
    assertFailure(ErrorCode.NOT_FOUND, () -> change(new DeleteCollection("c")));
  }

  @Test
  void recreatedNameHasNoOldPointsOnANodeThatMissedTheDeletion() {
    ClientCore user = cluster.connect(ADDRESSES).getCollection("c");
    create("c", CollectionOptions.create(2));
    cluster.await(
        () -> user.upsert(LongStream.rangeClosed(1, 100).toArray(), new float[200], null));
    Server stopped = servers.getLast();
    stopped.kill();

    change(new DeleteCollection("c"));
    create("c", CollectionOptions.create(3));
    servers.set(2, cluster.start(stopped.address, ADDRESSES, stopped.disk));

    assertThat(search(user, 0, 0, 0)).isEmpty();
    upsert(user, 5, 1, 2, 3);
    cluster.waitUntilRecovered(servers);
    for (String address : ADDRESSES) {
      assertThat(search(cluster.connect(List.of(address)).getCollection("c"), 1, 2, 3))
          .containsExactly(new Neighbor(5, 0));
    }
    cluster.waitUntil(() -> countReplicas(/* collectionId= */ 1) == 0);
  }

  @Test
  void delayedWriteToADeletedCollectionIsNotStoredInItsSuccessor() {
    ClientCore old = cluster.await(create("c", CollectionOptions.create(1))::fixCollection);
    upsert(old, 1, 1);
    cluster.network.addRule(
        (_, _, type) -> type.equals("WriteRequest") ? SECONDS.toNanos(3) : 0, SECONDS.toNanos(1));
    var write = cluster.startRequest(() -> old.upsert(new long[] {2}, new float[1], null));

    change(new DeleteCollection("c"));
    ClientCore successor = create("c", CollectionOptions.create(1));
    cluster.runSeconds(10);

    assertThat(write).isCompletedExceptionally();
    assertThat(search(successor, 0)).isEmpty();
  }

  @Test
  void delayedChangesDoNotUndoLaterOnes() {
    create("c", CollectionOptions.create(1));
    change(new SetAlias("a", "c"));
    var reply = (CatalogReply) call(new CatalogRequest(new DeleteCollection("c"), 0));
    change(new SetAlias("a", "default"));
    change(new DeleteCollection("c"));
    upsert(create("c", CollectionOptions.create(1)), 1, 1);

    call(new CatalogRequest(new DeleteCollection("c"), reply.startVersion()));
    call(new CatalogRequest(new SetAlias("a", "c"), reply.startVersion()));

    assertThat(get(client.getCollection("c"), 1)).containsExactly(1);
    assertThat(cluster.await(client.getCollection("a")::describeCollection).name())
        .isEqualTo("default");
  }

  @Test
  void declarationCoversOldPointsAndRefusesAnotherType() {
    ClientCore stale = cluster.connect(ADDRESSES);
    cluster.await(() -> upsertPayload(1, "{\"size\": 3, \"tag\": \"x\"}"));
    cluster.await(() -> upsertPayload(2, "{\"size\": 4, \"tag\": 5}"));
    Query query = Query.create(new float[1], 9).withFilter(Filter.equalTo("size", 4));
    assertFailure(ErrorCode.INVALID_ARGUMENT, () -> cluster.await(() -> stale.search(query)));
    var tag = new DeclareField("default", new Field("tag", FieldType.KEYWORD));

    change(new DeclareField("default", new Field("size", FieldType.INTEGER)));

    assertThat(cluster.await(() -> stale.search(query)).neighbors())
        .extracting(Neighbor::id)
        .containsExactly(2L);
    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        () -> cluster.await(() -> upsertPayload(3, "{\"size\": \"x\"}")));
    assertFailure(
        ErrorCode.CONFLICT,
        () -> change(new DeclareField("default", new Field("size", FieldType.FLOAT))));
    assertThatThrownBy(() -> change(tag)).hasMessageContaining("id=2");
    cluster.await(() -> upsertPayload(2, "{\"tag\": 6}"));
    cluster.await(() -> upsertPayload(2, "{\"tag\": \"y\"}"));
    change(tag);
    change(new CreateCollection("default", CollectionOptions.create(1)));
  }

  @Test
  void declarationAndAConcurrentWriteOfAnotherTypeNeverBothSucceed() {
    var outcomes = new HashSet<Boolean>();
    for (int id = 0; id < 80; id++) {
      long pointId = id;
      var field = new Field("key" + id, FieldType.INTEGER);
      // The write goes first, and a delay lets the declaration overtake it at each of its steps.
      long delayNanos = MILLISECONDS.toNanos(id);
      cluster.network.addRule(
          (_, _, type) -> type.equals("WriteRequest") ? delayNanos : 0, delayNanos);
      var write =
          cluster.startRequest(
              () -> upsertPayload(pointId, "{\"%s\": true}".formatted(field.key())));
      cluster.events.runFor(MILLISECONDS.toNanos(10));
      var declaration =
          cluster.startRequest(() -> client.changeCatalog(new DeclareField("default", field)));
      cluster.waitUntil(() -> declaration.isDone() && write.isDone());

      assertThat(declaration.isCompletedExceptionally())
          .as("id=%d", id)
          .isNotEqualTo(write.isCompletedExceptionally());
      outcomes.add(write.isCompletedExceptionally());
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void cosineRanksByDirectionAtAnyNorm() {
    ClientCore cosine = create("c", CollectionOptions.create(2).withMetric(Metric.COSINE));
    float[] vectors = {1e-30f, 0, 0, 1e30f, 3, 4, -2, 0};
    cluster.await(() -> cosine.upsert(new long[] {1, 2, 3, 4}, vectors, null));

    List<Neighbor> neighbors = search(cosine, Float.MIN_VALUE, 0);
    assertThat(neighbors).extracting(Neighbor::id).containsExactly(1L, 3L, 2L, 4L);
    assertThat(neighbors.stream().mapToDouble(Neighbor::distance).toArray())
        .containsExactly(new double[] {0, 0.4, 1, 2}, within(1e-7));
    assertThat(get(cosine, 3)).containsExactly(0.6f, 0.8f);
    for (int count = 1; count <= neighbors.size(); count++) {
      double distance = neighbors.get(count - 1).distance();
      Query query = Query.create(new float[] {Float.MAX_VALUE, 0}, count).withMaxDistance(distance);
      SearchResult result = cluster.await(() -> cosine.search(query));
      assertThat(result.neighbors()).isEqualTo(neighbors.subList(0, count));
      assertThat(result.hasMore()).isFalse();
      if (distance > 0) {
        assertThat(
                cluster
                    .await(() -> cosine.search(query.withMaxDistance(Math.nextDown(distance))))
                    .neighbors())
            .hasSize(count - 1);
      }
    }
    Query firstPage = Query.create(new float[] {5, 0}, 2);
    String cursor = cluster.await(() -> cosine.search(firstPage)).nextCursor();
    assertThat(cluster.await(() -> cosine.search(firstPage.withCursor(cursor))).neighbors())
        .isEqualTo(neighbors.subList(2, 4));
    assertFailure(ErrorCode.INVALID_ARGUMENT, () -> search(cosine, -0f, 0));
    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        () ->
            cluster.await(() -> cosine.upsert(new long[] {5, 6}, new float[] {1, 1, 0, 0}, null)));
    assertThat(search(cosine, 1, 0)).hasSize(4);
  }

  private long countReplicas(int collectionId) {
    return servers.stream()
        .flatMap(server -> server.node.getReplicas().stream())
        .filter(replica -> Ids.getCollectionId(replica.getGroupId()) == collectionId)
        .count();
  }

  private Message call(Message request) {
    return cluster.await(() -> cluster.call(ADDRESSES.getFirst(), request));
  }

  private void change(CatalogOperation operation) {
    cluster.await(() -> client.changeCatalog(operation));
  }

  private ClientCore create(String name, CollectionOptions options) {
    change(new CreateCollection(name, options));
    return client.getCollection(name);
  }

  private void upsert(ClientCore collection, long id, float... vector) {
    cluster.await(() -> collection.upsert(new long[] {id}, vector, null));
  }

  private CompletableFuture<@Nullable Void> upsertPayload(long id, String json) {
    var points = new PointBatch(new long[] {id}, new float[1], List.of(Payloads.normalize(json)));
    return client.upsert(points, null, WriteCaller.WAITING);
  }

  private float[] get(ClientCore collection, long id) {
    return cluster.await(() -> collection.get(id)).orElseThrow();
  }

  private List<Neighbor> search(ClientCore collection, float... vector) {
    return cluster.await(() -> collection.search(Query.create(vector, 200))).neighbors();
  }

  private static void assertFailure(ErrorCode code, Runnable call) {
    assertThatThrownBy(call::run)
        .cause()
        .isInstanceOfSatisfying(
            CoppiceException.class,
            e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(code));
  }
}
