package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PreparedWrite;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.write.ObservedFuture;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteFuture;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of one call reach one collection, and an invalid row refuses them all. */
final class WholeCallTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  /** More than one request holds. */
  private static final long[] MANY_IDS = LongStream.range(0, 17_000).toArray();

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore admin;
  private final ClientCore client;

  WholeCallTest() {
    cluster.settings = new ClusterSettings(1, 4, 100_000, false);
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    admin = cluster.connect(ADDRESSES);
    client = cluster.connect(ADDRESSES);
    changeCatalog(new CreateCollection("blue", CollectionOptions.create(1).withShardCount(4)));
    changeCatalog(new SetAlias("live", "blue"));
  }

  @Test
  void dividedWriteFinishesInTheCollectionThatTheAliasHasLeft() {
    delayWrites();
    CompletableFuture<?> write =
        cluster.startRequest(
            () -> client.getCollection("live").upsert(MANY_IDS, new float[MANY_IDS.length], null));
    while (countPoints("blue") == 0) {
      assertThat(write).isNotDone();
    }
    changeCatalog(new SetAlias("live", "default"));
    assertThat(write).isNotDone();
    cluster.await(() -> write);

    assertThat(countPoints("blue")).isEqualTo(MANY_IDS.length);
    assertThat(countPoints("default")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"blue", "live"})
  void deleteByFilterFinishesInTheCollectionThatTheAliasHasLeft(String name) {
    long[] ids = Arrays.copyOf(MANY_IDS, 9000);
    cluster.await(() -> admin.getCollection("blue").upsert(ids, new float[ids.length], null));
    cluster.await(() -> admin.upsert(new long[] {1}, new float[1], null));
    var counts = new ArrayList<Long>();
    CompletableFuture<Long> delete =
        cluster.startRequest(
            () ->
                client
                    .getCollection(name)
                    .delete(Filter.hasId(ids), WriteCaller.WAITING, counts::add));
    cluster.waitUntil(() -> !counts.isEmpty());
    delayWrites();
    changeCatalog(new SetAlias("live", "default"));
    assertThat(delete).isNotDone();

    assertThat(cluster.await(() -> delete)).isEqualTo(ids.length);
    assertThat(countPoints("blue")).isZero();
    assertThat(countPoints("default")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"blue, false", "live, false", "blue, true"})
  void fenceDoesNotFailAWriteWithARowThatALaterWriteHasReplaced(String name, boolean isField) {
    ClientCore writer = client.getCollection(name);
    CollectionSpec spec = cluster.await(() -> writer.learnRecords(List.of())).spec();
    long otherId = findIdOfOtherShard(spec);
    dropRequestOfLastRow();
    PointBatch points =
        PointBatch.create(
            new long[] {0, otherId}, new float[2], Collections.nCopies(2, "{\"a\":1}"));
    CompletableFuture<?> first =
        cluster.startRequest(
            () -> {
              // Without a token, the request for id 0 is repeated after the later write has
              // started.
              CompletableFuture<?> write = startAsyncUpsert(writer, points);
              var _ = startAsyncUpsert(writer, new PointBatch(new long[] {0}, new float[] {1}));
              return write;
            });
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    changeCatalog(
        isField
            ? new DeclareField("blue", new Field("a", FieldType.INTEGER))
            : new SetAlias("live", "default"));
    assertThat(first).isNotDone();

    cluster.await(() -> first);

    assertThat(countPoints("blue")).isEqualTo(2);
    assertThat(countPoints("default")).isZero();
    assertThat(cluster.await(() -> admin.getCollection("blue").get(0))).hasValue(new float[] {1});
  }

  @Test
  void reroutedUpsertDoesNotRestoreAnIdThatALaterCallHasDeleted() {
    ClientCore writer = client.getCollection("live");
    long otherId = findIdOfOtherShard(cluster.await(() -> writer.learnRecords(List.of())).spec());
    dropRequestOfLastRow();
    var points = new PointBatch(new long[] {0, otherId}, new float[2]);
    var deletes = new ArrayList<CompletableFuture<?>>();
    CompletableFuture<?> upsert =
        cluster.startRequest(
            () -> {
              CompletableFuture<?> write = startAsyncUpsert(writer, points);
              deletes.add(writer.delete(new long[] {0}, null));
              return write;
            });
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    assertThat(deletes.getFirst()).isCompleted();
    changeCatalog(new SetAlias("live", "default"));
    assertThat(upsert).isNotDone();
    cluster.await(() -> upsert);

    assertThat(cluster.await(() -> writer.get(0))).isEmpty();
    assertThat(cluster.await(() -> admin.getCollection("blue").get(otherId))).isPresent();
    assertThat(countPoints("blue")).isOne();
    assertThat(countPoints("default")).isZero();
  }

  /** The later write is applied before the switch, but its reply arrives after the fence. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencedWriteWaitsForTheOutcomeOfALaterOne(boolean isLaterWriteCancelled) {
    ClientCore writer = client.getCollection("live");
    cluster.await(() -> writer.delete(new long[] {0}, null));
    long startNanos = cluster.events.getNowNanos();
    var requestCount = new AtomicInteger();
    var replyCount = new AtomicInteger();
    cluster.network.addRule(
        (_, _, type) ->
            (type.equals("WriteRequest") && requestCount.getAndIncrement() == 0)
                    || (type.equals("WriteReply") && replyCount.getAndIncrement() == 0)
                ? SimulatedNetwork.Rule.DROP
                : 0,
        TimeUnit.SECONDS.toNanos(1));
    CompletableFuture<?> first =
        cluster.startRequest(
            () -> startAsyncUpsert(writer, new PointBatch(new long[] {0}, new float[] {1})));
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(500));
    var laterCaller =
        new WriteCaller() {
          @Override
          public boolean isAbandoned() {
            return isLaterWriteCancelled
                && cluster.events.getNowNanos() - startNanos > TimeUnit.SECONDS.toNanos(1);
          }
        };
    var _ =
        cluster.startRequest(
            () -> writer.upsert(new long[] {0}, new float[] {2}, null, laterCaller));
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));

    changeCatalog(new SetAlias("live", "default"));

    assertThat(first).isNotDone();
    Throwable failure = catchThrowable(() -> cluster.await(() -> first));
    assertThat(cluster.await(() -> admin.getCollection("blue").get(0))).hasValue(new float[] {2});
    assertThat(countPoints("default")).isZero();
    assertThat(failure != null).isEqualTo(isLaterWriteCancelled);
  }

  /** The former target acknowledges the retry from its session, although the switch has ended. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void laterRetryKeepsNoAsyncWriteInTheFormerTarget(long id) {
    ClientCore writer = client.getCollection("live");
    var identity = new WriteIdentity("caller", 1);
    cluster.await(() -> writer.upsert(new long[] {1}, new float[] {1}, identity));
    changeCatalog(new SetAlias("live", "default"));
    dropRequestOfLastRow();
    var retries = new ArrayList<CompletableFuture<?>>();
    CompletableFuture<?> upsert =
        cluster.startRequest(
            () -> {
              var write =
                  startAsyncUpsert(writer, new PointBatch(new long[] {id}, new float[] {2}));
              retries.add(writer.upsert(new long[] {1}, new float[] {1}, identity));
              return write;
            });

    Throwable failure = catchThrowable(() -> cluster.await(() -> upsert));

    assertThat(retries.getFirst()).isCompleted();
    assertThat(countPoints("blue")).isOne();
    assertThat(readNumber("blue", 1)).isOne();
    if (id == 1) {
      // The client cannot tell the retry from a later write of that id.
      assertThat(failure).hasMessageContaining("has left collection blue");
    } else {
      assertThat(failure).isNull();
    }
    assertThat(readNumber("default", id)).isEqualTo(id == 1 ? 0 : 2);
  }

  /** The client learns of the second switch while the first write's request to blue is lost. */
  @Test
  void asyncWriteWithAnIdentityDoesNotFollowTheAliasPastALaterWrite() {
    changeCatalog(new CreateCollection("green", CollectionOptions.create(1)));
    changeCatalog(new SetAlias("live", "default"));
    cluster.runSeconds(5);
    ClientCore writer = cluster.connect(ADDRESSES).getCollection("live");
    cluster.await(() -> writer.delete(new long[] {0}, null));
    dropRequestOfLastRow();
    var points = new PointBatch(new long[] {0}, new float[] {1});
    CompletableFuture<?> first =
        cluster.startRequest(
            () -> startAsyncUpsert(writer, points, new WriteIdentity("caller", 1)));
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    cluster.await(() -> writer.upsert(new long[] {0}, new float[] {2}, null));
    changeCatalog(new SetAlias("live", "green"));
    cluster.await(() -> writer.get(0));
    assertThat(first).isNotDone();

    cluster.await(() -> first);

    assertThat(readNumber("default", 0)).isEqualTo(2);
    float greenNumber = readNumber("green", 0);
    KnownIssue.expectFailure("but was: 1.0f", () -> assertThat(greenNumber).isZero());
  }

  /** Each write stores its own number. */
  @ParameterizedTest
  @ValueSource(longs = {3, 11, 16, 42, 48, 49})
  void overlappingWritesKeepTheirOrderAcrossASwitch(long seed) {
    var random = new SplittableRandom(seed);
    ClientCore writer = client.getCollection("live");
    cluster.await(() -> writer.learnRecords(List.of()));
    cluster.network.addRule(
        (_, _, type) ->
            List.of("WriteRequest", "WriteReply", "RecordUpdate").contains(type)
                ? random.nextInt(12) == 0
                    ? SimulatedNetwork.Rule.DROP
                    : TimeUnit.MILLISECONDS.toNanos(random.nextInt(30))
                : 0,
        TimeUnit.MILLISECONDS.toNanos(500));
    var callers = new ArrayList<WriteFuture>();
    var writes = new ArrayList<CompletableFuture<?>>();
    var lastNumbers = new float[6];
    int switchNumber = random.nextInt(1, 12);
    for (int number = 1; number <= 12; number++) {
      long[] ids =
          random.longs(0, lastNumbers.length).distinct().limit(random.nextInt(1, 4)).toArray();
      var vectors = new float[ids.length];
      Arrays.fill(vectors, number);
      for (long id : ids) {
        lastNumbers[(int) id] = number;
      }
      WriteFuture caller = writer.createWriteFuture(cluster.clientProcess);
      callers.add(caller);
      writes.add(cluster.startRequest(() -> writer.upsert(ids, vectors, null, caller)));
      if (number == switchNumber) {
        var _ = cluster.startRequest(() -> admin.changeCatalog(new SetAlias("live", "default")));
      }
      cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(random.nextInt(40)));
    }

    ObservedFuture.runWaiting(
        List.copyOf(callers), () -> writes.forEach(write -> cluster.await(() -> write)));

    for (int id = 0; id < lastNumbers.length; id++) {
      float newNumber = readNumber("default", id);
      assertThat(newNumber == 0 ? readNumber("blue", id) : newNumber).isEqualTo(lastNumbers[id]);
    }
  }

  private float readNumber(String name, long id) {
    return cluster.await(() -> admin.getCollection(name).get(id)).orElse(new float[1])[0];
  }

  @Test
  void fencedWriteWhoseCallerDoesNotWaitYetBlocksNoEarlierOne() {
    ClientCore writer = client.getCollection("live");
    long otherId = findIdOfOtherShard(cluster.await(() -> writer.learnRecords(List.of())).spec());
    long startNanos = cluster.events.getNowNanos();
    // Neither caller has a token, so each request that arrives before the switch is stale.
    WriteFuture firstCaller = writer.createWriteFuture(cluster.clientProcess);
    WriteFuture secondCaller = writer.createWriteFuture(cluster.clientProcess);
    var first =
        cluster.startRequest(
            () -> writer.upsert(new long[] {0}, new float[] {1}, null, firstCaller));
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    dropRequestOfLastRow();
    var second =
        cluster.startRequest(
            () -> writer.upsert(new long[] {otherId, 0}, new float[] {2, 2}, null, secondCaller));
    cluster.events.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    changeCatalog(new SetAlias("live", "default"));

    ObservedFuture.runWaiting(List.of(firstCaller), () -> cluster.await(() -> first));
    ObservedFuture.runWaiting(List.of(secondCaller), () -> cluster.await(() -> second));

    // The dropped request is repeated after 4 s, long before the timeout.
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(7));
    assertThat(cluster.await(() -> writer.get(0))).hasValue(new float[] {2});
    assertThat(countPoints("default")).isEqualTo(2);
    assertThat(countPoints("blue")).isZero();
  }

  private static long findIdOfOtherShard(CollectionSpec spec) {
    return LongStream.range(1, 100)
        .filter(id -> spec.findShardIndex(id) != spec.findShardIndex(0))
        .findFirst()
        .orElseThrow();
  }

  /** Drops the next write request. A write sends that of its last row first. */
  private void dropRequestOfLastRow() {
    var requestCount = new AtomicInteger();
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("WriteRequest") && requestCount.getAndIncrement() == 0
                ? SimulatedNetwork.Rule.DROP
                : 0,
        TimeUnit.SECONDS.toNanos(1));
  }

  private static CompletableFuture<?> startAsyncUpsert(ClientCore writer, PointBatch points) {
    return startAsyncUpsert(writer, points, /* identity= */ null);
  }

  private static CompletableFuture<?> startAsyncUpsert(
      ClientCore writer, PointBatch points, @Nullable WriteIdentity identity) {
    var caller =
        new WriteCaller() {
          @Override
          public boolean mayStopWaitingUndetected() {
            return true;
          }
        };
    return writer.upsert(writer.prepareWrite(points, identity, caller), identity, caller);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fixedClientIgnoresTheCollectionThatHasTakenItsName(boolean isAlias) {
    changeCatalog(new CreateCollection("tiles", CollectionOptions.create(1)));
    ClientCore fixed = cluster.await(() -> client.getCollection("tiles").fixCollection());
    cluster.await(
        () -> fixed.changeCatalog(new DeclareField("tiles", new Field("lane", FieldType.INTEGER))));
    changeCatalog(new DeleteCollection("tiles"));
    changeCatalog(
        isAlias
            ? new SetAlias("tiles", "blue")
            : new CreateCollection("tiles", CollectionOptions.create(2)));
    var declaration = new DeclareField("tiles", new Field("drive", FieldType.INTEGER));

    assertNotFound(() -> fixed.changeCatalog(declaration));
    assertNotFound(fixed::describeCollection);
    assertThat(cluster.await(admin.getCollection("tiles")::describeCollection).fields().list())
        .isEmpty();
  }

  @Test
  void fixedClientGetsNotFoundOnceItHasLearnedOfTheDeletion() {
    changeCatalog(new CreateCollection("tiles", CollectionOptions.create(1)));
    ClientCore fixed = cluster.await(() -> client.getCollection("tiles").fixCollection());
    changeCatalog(new DeleteCollection("tiles"));
    cluster.runSeconds(5);
    cluster.await(client::listCollections);

    assertNotFound(() -> fixed.get(1));
  }

  private <T> void assertNotFound(Supplier<CompletableFuture<T>> request) {
    assertThatThrownBy(() -> cluster.await(request))
        .cause()
        .isInstanceOfSatisfying(
            CoppiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
  }

  @Test
  void deleteIsDividedByTheSizeOfTheStoredVectors() {
    changeCatalog(new CreateCollection("wide", CollectionOptions.create(4096).withShardCount(1)));
    ClientCore writer = client.getCollection("wide");
    cluster.await(() -> writer.delete(new long[] {0}, null));
    var requestCount = new AtomicInteger();
    cluster.network.addRule(
        (_, _, type) -> {
          requestCount.addAndGet(type.equals("WriteRequest") ? 1 : 0);
          return 0;
        },
        TimeUnit.SECONDS.toNanos(10));

    cluster.await(() -> writer.delete(Arrays.copyOf(MANY_IDS, 4 * 256), null));

    assertThat(requestCount).hasValue(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "2000, 8"})
  void updateIsDividedByTheLatencyOfItsRequests(int delayMillis, int expectedCount) {
    changeCatalog(new CreateCollection("tiles", CollectionOptions.create(1).withShardCount(1)));
    ClientCore writer =
        cluster
            .await(
                () ->
                    ClientCore.connect(
                        cluster.clientProcess,
                        cluster.createClientTransport(),
                        ADDRESSES,
                        Duration.ofSeconds(7)))
            .getCollection("tiles");
    cluster.await(() -> writer.delete(new long[] {0}, null));
    var replyCount = new AtomicInteger();
    cluster.network.addRule(
        (_, _, type) -> {
          if (!type.equals("WriteReply")) {
            return 0;
          }
          replyCount.incrementAndGet();
          return TimeUnit.MILLISECONDS.toNanos(delayMillis);
        },
        TimeUnit.SECONDS.toNanos(60));
    long[] ids = Arrays.copyOf(MANY_IDS, 8 * 256);
    PointBatch updates =
        PointBatch.create(ids, new float[0], Collections.nCopies(ids.length, "{\"a\":1}"));

    cluster.await(
        () -> writer.updatePayloads(updates, null, WriteCaller.WAITING, new LongOpenHashSet()));

    assertThat(replyCount).hasValue(expectedCount);
  }

  @Test
  void writeThroughAnAliasIsNoRetryOfAWriteToItsFormerTarget() {
    changeCatalog(new SetAlias("live", "default"));

    upsertWithIdentity("blue");
    upsertWithIdentity("live");

    assertThat(countPoints("blue")).isOne();
    assertThat(countPoints("default")).isOne();
  }

  @Test
  void retryWithAnIdentityStaysInTheCollectionOfItsFirstAttempt() {
    upsertWithIdentity("live");
    changeCatalog(new SetAlias("live", "default"));
    cluster.await(() -> client.getCollection("live").get(1));

    upsertWithIdentity("live");
    assertThat(countPoints("default")).isZero();
    assertThat(countPoints("blue")).isOne();
  }

  @Test
  void retryWithAnIdentityDoesNotEnterACollectionThatHasTakenTheNameOfTheAlias() {
    upsertWithIdentity("live");
    changeCatalog(new CatalogOperation.DeleteAlias("live"));
    changeCatalog(new CreateCollection("live", CollectionOptions.create(1)));
    cluster.await(() -> client.getCollection("live").get(1));

    upsertWithIdentity("live");
    assertThat(countPoints("live")).isZero();
    var next = new WriteIdentity("caller", 2);
    cluster.await(() -> client.getCollection("live").upsert(new long[] {2}, new float[1], next));

    assertThat(Stream.of("blue", "live").map(this::countPoints)).containsExactly(1L, 1L);
  }

  @Test
  void retryWithAnIdentityAsksTheFormerTargetsOfANameThatIsCachedAsACollection() {
    changeCatalog(new CreateCollection("tiles", CollectionOptions.create(1).withShardCount(1)));
    cluster.runSeconds(5);
    ClientCore staleWriter = cluster.connect(ADDRESSES).getCollection("tiles");
    cluster.await(() -> staleWriter.delete(new long[] {1}, null));
    changeCatalog(new DeleteCollection("tiles"));
    changeCatalog(new SetAlias("tiles", "blue"));
    var identity = new WriteIdentity("caller", 1);
    cluster.await(
        () -> admin.getCollection("tiles").upsert(new long[] {1}, new float[1], identity));
    changeCatalog(new SetAlias("tiles", "default"));

    cluster.await(() -> staleWriter.upsert(new long[] {1}, new float[1], identity));

    assertThat(Stream.of("blue", "default").map(this::countPoints)).containsExactly(1L, 0L);
  }

  @Test
  void datedIdentityIsRefusedWithoutTheDateOfItsFirstAttempt() {
    var identity = new WriteIdentity("dated-caller", 1);

    assertThatThrownBy(
            () -> cluster.await(() -> client.upsert(new long[] {1}, new float[1], identity)))
        .hasMessageContaining("clientId=dated-caller");
    assertThat(countPoints("default")).isZero();
  }

  @Test
  void retryWithAnIdentityThroughAnotherClientFindsATargetWithAnotherDimension() {
    changeCatalog(new CreateCollection("wide", CollectionOptions.create(2).withShardCount(1)));
    upsertWithIdentity("live");
    cluster.await(() -> admin.getCollection("blue").delete(new long[] {1}, null));
    changeCatalog(new SetAlias("live", "default"));
    changeCatalog(new SetAlias("live", "wide"));
    ClientCore other = cluster.connect(ADDRESSES).getCollection("live");

    cluster.await(() -> other.upsert(new long[] {1}, new float[1], new WriteIdentity("caller", 1)));
    cluster.await(() -> other.upsert(new long[] {1}, new float[2], new WriteIdentity("caller", 2)));

    assertThat(Stream.of("blue", "default", "wide").map(this::countPoints))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void callerWithAnIdentityAsksTheFormerTargetOnlyUntilItsFirstAcknowledgment() {
    changeCatalog(new SetAlias("live", "default"));
    cluster.runSeconds(5);
    ClientCore writer = cluster.connect(ADDRESSES).getCollection("live");
    var refusalCount = new AtomicInteger();
    cluster.network.addRule(
        (_, _, type) -> {
          refusalCount.addAndGet(type.equals("CollectionChanged") ? 1 : 0);
          return 0;
        },
        TimeUnit.SECONDS.toNanos(10));

    for (long sequence = 1; sequence <= 3; sequence++) {
      var identity = new WriteIdentity("caller", sequence);
      cluster.await(() -> writer.upsert(new long[] {identity.sequence()}, new float[1], identity));
    }

    assertThat(refusalCount).hasValue(1);
    assertThat(countPoints("default")).isEqualTo(3);
  }

  @Test
  void zeroVectorInTheLastRequestRefusesTheWholeCall() {
    changeCatalog(
        new CreateCollection("cosine", CollectionOptions.create(1).withMetric(Metric.COSINE)));
    var vectors = new float[MANY_IDS.length];
    Arrays.fill(vectors, 0, vectors.length - 1, 1);

    assertThatThrownBy(
            () ->
                cluster.await(() -> client.getCollection("cosine").upsert(MANY_IDS, vectors, null)))
        .hasMessageContaining("point 16999 (id=16999): vector is zero");
    assertThat(countPoints("cosine")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "blue"})
  void wrongTypeOfAFieldThatTheClientDoesNotKnowRefusesEveryRow(String name) {
    ClientCore other = cluster.connect(ADDRESSES);
    changeCatalog(new DeclareField(name, new Field("drive", FieldType.INTEGER)));
    var payloads = new ArrayList<>(Collections.nCopies(40, "{\"drive\":7}"));
    long[] ids = Arrays.copyOf(MANY_IDS, payloads.size());
    PointBatch valid = PointBatch.create(ids, new float[ids.length], payloads);
    payloads.set(0, "{\"drive\":\"seven\"}");
    PointBatch invalid = PointBatch.create(ids, new float[ids.length], payloads);

    assertThatThrownBy(() -> upsertChecked(other.getCollection(name), invalid))
        .cause()
        .isNotInstanceOf(WriteException.class)
        .hasMessageContaining("id=0");
    assertThat(countPoints(name)).isZero();
    upsertChecked(client.getCollection(name), valid);
    assertThat(countPoints(name)).isEqualTo(ids.length);
  }

  private void upsertWithIdentity(String name) {
    var identity = new WriteIdentity("caller", 1);
    cluster.await(() -> client.getCollection(name).upsert(new long[] {1}, new float[1], identity));
  }

  private void upsertChecked(ClientCore writer, PointBatch points) {
    PreparedWrite write = writer.prepareWrite(points, null, WriteCaller.WAITING);
    cluster.await(() -> writer.upsert(write, null, WriteCaller.WAITING));
  }

  private void delayWrites() {
    cluster.network.addRule(
        (_, _, type) -> type.equals("WriteRequest") ? TimeUnit.SECONDS.toNanos(1) : 0,
        TimeUnit.SECONDS.toNanos(5));
  }

  private void changeCatalog(CatalogOperation operation) {
    cluster.await(() -> admin.changeCatalog(operation));
  }

  private long countPoints(String name) {
    return cluster.await(() -> admin.getCollection(name).countPoints(null, LookupCaller.WAITING));
  }
}
