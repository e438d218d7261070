package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.write.ObservedFuture;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteFuture;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The caller of a write may stop waiting undetected, as after a timeout on {@code allOf}. */
final class WrappedWriteTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore client;

  private record AsyncCaller(boolean forbidsOverwrite) implements WriteCaller {

    @Override
    public boolean mayStopWaitingUndetected() {
      return true;
    }
  }

  WrappedWriteTest() {
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(IDS, new float[] {0}, null));
  }

  @Test
  void tokensOfAColdClientArriveAfterSeconds() {
    ClientCore coldClient = cluster.connect(ADDRESSES);
    cluster.network.addRule(
        (_, _, type) -> type.equals("WriteReply") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(3));
    var tokenCount = new AtomicInteger();

    cluster.await(() -> coldClient.fetchTokens(tokenCount::incrementAndGet));

    assertThat(tokenCount).hasValue(coldClient.getSettings().shardCount());
  }

  @Test
  void delayedUpsertDoesNotUndoALaterDelete() {
    delayNextWrite(2);
    var first = startUpsert(1, 7, 8);
    cluster.await(() -> client.delete(IDS, null));
    assertThat(first).isNotDone();

    cluster.await(() -> first);

    assertThat(getVector(7)).isEmpty();
    assertThat(getVector(8)).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"default, current", "current, default"})
  void delayedUpsertDoesNotUndoALaterDeleteThroughAnotherName(String firstName, String laterName) {
    cluster.await(() -> client.changeCatalog(new SetAlias("current", "default")));
    cluster.await(() -> client.getCollection("current").upsert(IDS, new float[] {0}, null));
    var caller = new AsyncCaller(/* forbidsOverwrite= */ false);
    delayNextWrite(2);
    var first =
        startWrite(
            () -> client.getCollection(firstName).upsert(IDS, new float[] {1}, null, caller));
    cluster.await(() -> client.getCollection(laterName).delete(IDS, null));
    assertThat(first).isNotDone();

    cluster.await(() -> first);

    assertThat(getVector(7)).isEmpty();
  }

  @Test
  void laterWriteOfTheIdInAnotherCollectionDoesNotReplaceAnUpsert() {
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("other", CollectionOptions.create(1))));
    delayNextWrite(2);
    var first = startUpsert(1, 7);
    cluster.await(() -> client.getCollection("other").delete(IDS, null));
    assertThat(first).isNotDone();

    cluster.await(() -> first);

    assertThat(getVector(7)).containsExactly(1);
  }

  @Test
  void delayedUpsertWithAnIdentityDoesNotUndoALaterDelete() {
    delayNextWrite(2);
    var caller = new AsyncCaller(/* forbidsOverwrite= */ false);
    var identity = new WriteIdentity("caller", 1);
    var first =
        startWrite(() -> client.upsert(new long[] {7, 8}, new float[] {1, 1}, identity, caller));
    cluster.await(() -> client.delete(IDS, null));

    cluster.waitUntil(first::isDone);

    assertThat(getVector(7)).isEmpty();
    assertThat(getVector(8)).containsExactly(1);
    assertThat(((WriteException) first.exceptionNow()).getRefusedIds()).containsExactly(7);
  }

  @Test
  void attemptThatArrivesAfterTheAcknowledgmentChangesNothing() {
    delayNextWrite(20);
    var first = startUpsert(1, 7);
    var second = startUpsert(2, 7);

    cluster.await(() -> CompletableFuture.allOf(first, second));
    cluster.runSeconds(30);

    assertThat(getVector(7)).containsExactly(2);
  }

  @Test
  void unsentPartOfADividedWriteDoesNotUndoALaterDelete() {
    var caller = new AsyncCaller(/* forbidsOverwrite= */ false);
    delayNextWrite(2);
    Supplier<CompletableFuture<Void>> sendParts =
        () ->
            client
                .upsert(new long[] {8}, new float[] {1}, null, caller)
                .thenCompose(_ -> client.upsert(IDS, new float[] {1}, null, caller));
    var first = startWrite(() -> client.runDividedWrite(new long[] {8, 7}, caller, sendParts));
    cluster.await(() -> client.delete(IDS, null));

    cluster.await(() -> first);

    assertThat(getVector(7)).isEmpty();
  }

  @Test
  void rowIsAppliedOnceTheLaterWriteIsRefused() {
    ClientCore other = cluster.connect(ADDRESSES);
    cluster.await(() -> other.upsert(IDS, new float[] {5}, null));
    delayNextWrite(1);
    var first = startUpsert(1, 7, 8);
    delayNextWrite(3);
    var caller = new AsyncCaller(/* forbidsOverwrite= */ true);
    var refused = startWrite(() -> client.upsert(IDS, new float[] {2}, null, caller));
    var acknowledged = startUpsert(3, 8);

    cluster.await(() -> first);

    assertThat(refused).isCompletedExceptionally();
    assertThat(acknowledged).isCompleted();
    assertThat(getVector(7)).containsExactly(1);
    assertThat(getVector(8)).containsExactly(3);
  }

  @Test
  void rowIsRefusedAfterALaterWriteThatMayBeADuplicate() {
    delayNextWrite(2);
    var first = startUpsert(1, 7, 8);
    cluster.await(() -> client.upsert(IDS, new float[] {2}, new WriteIdentity("caller", 1)));

    cluster.waitUntil(first::isDone);

    assertThat(getVector(7)).containsExactly(2);
    assertThat(((WriteException) first.exceptionNow()).getRefusedIds()).containsExactly(7);
  }

  @Test
  void burstOfOverlappingWritesSucceedsInTheOrderOfItsStarts() {
    var random = new Random(1);
    var expectedValues = new float[100];
    var writes = new ArrayList<CompletableFuture<Void>>();
    long startNanos = cluster.events.getNowNanos();

    cluster.await(
        () -> {
          for (int value = 1; value <= 200; value++) {
            long[] ids = random.longs(10, 0, expectedValues.length).toArray();
            for (long id : ids) {
              expectedValues[(int) id] = value;
            }
            writes.add(sendUpsert(value, ids));
          }
          return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
        });

    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(2));
    for (int id = 0; id < expectedValues.length; id++) {
      assertThat(getVector(id)).containsExactly(expectedValues[id]);
    }
  }

  @Test
  void delayedUpsertDoesNotUndoALaterDeleteOfAnotherClient() {
    ClientCore other = cluster.connect(ADDRESSES);
    delayNextWrite(2);
    var first = startWrite(() -> sendWrappedUpsert(client, 1, IDS));
    cluster.await(() -> other.delete(IDS, null));
    cluster.waitUntil(first::isDone);

    assertThat(getVector(7)).isEmpty();
    assertThat(((WriteException) first.exceptionNow()).getRefusedIds()).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnotherClientMakesAWrappedWriteStale(boolean hasOtherWrite) {
    ClientCore other = cluster.connect(ADDRESSES);
    WriteFuture secondCaller = client.createWriteFuture(cluster.clientProcess);
    WriteFuture thirdCaller = client.createWriteFuture(cluster.clientProcess);
    cluster.await(() -> sendWrappedUpsert(client, 1, IDS));
    cluster.await(() -> client.upsert(IDS, new float[] {2}, null, secondCaller));
    if (hasOtherWrite) {
      cluster.await(() -> other.upsert(IDS, new float[] {9}, null));
    }
    var third = startWrite(() -> client.upsert(IDS, new float[] {3}, null, thirdCaller));
    cluster.waitUntil(third::isDone);

    assertThat(third.isCompletedExceptionally()).isEqualTo(hasOtherWrite);
    assertThat(getVector(7)).containsExactly(hasOtherWrite ? 9 : 3);
  }

  @Test
  void staleWritesSucceedInTheirOrderWhileAThreadBlocksOnEachInTurn() {
    ClientCore other = cluster.connect(ADDRESSES);
    cluster.await(() -> other.delete(IDS, null));
    var callers = new ArrayList<WriteFuture>();
    var writes = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 3; index++) {
      callers.add(client.createWriteFuture(cluster.clientProcess));
    }
    for (WriteFuture caller : callers) {
      float[] vector = {writes.size()};
      writes.add(startWrite(() -> client.upsert(IDS, vector, null, caller)));
    }
    cluster.runSeconds(3);

    for (int index = 0; index < writes.size(); index++) {
      CompletableFuture<Void> write = writes.get(index);
      assertThat(write).isNotDone();
      ObservedFuture.runWaiting(List.of(callers.get(index)), () -> cluster.await(() -> write));
      assertThat(getVector(7)).containsExactly(index);
    }
  }

  @Test
  void delayedAttemptDoesNotReplaceALaterWriteThatHasResumed() {
    ClientCore other = cluster.connect(ADDRESSES);
    cluster.await(() -> other.delete(IDS, null));
    WriteFuture firstCaller = client.createWriteFuture(cluster.clientProcess);
    WriteFuture secondCaller = client.createWriteFuture(cluster.clientProcess);
    var first = startWrite(() -> client.upsert(IDS, new float[] {1}, null, firstCaller));
    var second = startWrite(() -> client.upsert(IDS, new float[] {2}, null, secondCaller));
    cluster.runSeconds(1);

    delayNextWrite(2);
    ObservedFuture.runWaiting(
        List.of(firstCaller),
        () -> {
          cluster.events.runFor(MILLISECONDS.toNanos(10));
          ObservedFuture.runWaiting(List.of(secondCaller), () -> cluster.await(() -> second));
          assertThat(first).isNotDone();
          cluster.await(() -> first);
        });
    assertThat(getVector(7)).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "other"})
  void burstOfWrappedWritesOfANewClientSucceedsInTheOrderOfItsStarts(String name) {
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("other", CollectionOptions.create(1))));
    ClientCore writer = cluster.connect(ADDRESSES).getCollection(name);
    cluster.await(() -> writer.fetchTokens(() -> {}));
    var random = new Random(1);
    var expectedValues = new float[100];
    var writes = new ArrayList<CompletableFuture<Void>>();
    cluster.await(
        () -> {
          for (int value = 1; value <= 200; value++) {
            long[] ids = random.longs(10, 0, expectedValues.length).toArray();
            for (long id : ids) {
              expectedValues[(int) id] = value;
            }
            writes.add(sendWrappedUpsert(writer, value, ids));
          }
          return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
        });

    for (int id = 0; id < expectedValues.length; id++) {
      long readId = id;
      assertThat(cluster.await(() -> writer.get(readId)).orElseThrow())
          .containsExactly(expectedValues[id]);
    }
  }

  /** The other shards must not shrink what this one remembers of its writer. */
  @Test
  void soleWriterOverwritesThousandsOfItsOwnIds() {
    var small = new ManualCluster(1);
    small.limitWriteMemory(16 << 20);
    small.settings = ManualCluster.createSettings(16);
    small.foundCluster(ADDRESSES, ADDRESSES.size());
    ClientCore writer = small.connect(ADDRESSES);
    small.await(() -> writer.fetchTokens(() -> {}));
    long[] ids = LongStream.range(0, 10_000).toArray();
    WriteFuture firstCaller = writer.createWriteFuture(small.clientProcess);
    WriteFuture secondCaller = writer.createWriteFuture(small.clientProcess);
    var vectors = new float[ids.length];
    Arrays.fill(vectors, 2);

    small.await(() -> writer.upsert(ids, new float[ids.length], null, firstCaller));
    small.await(() -> writer.upsert(ids, vectors, null, secondCaller));

    assertThat(small.await(() -> writer.get(0)).orElseThrow()).containsExactly(2);
  }

  @Test
  void wrappedWriteFollowsTheClientsOwnWriteThroughAnotherName() {
    cluster.await(() -> client.changeCatalog(new SetAlias("current", "default")));
    ClientCore alias = client.getCollection("current");
    cluster.await(() -> alias.upsert(IDS, new float[] {1}, null));
    cluster.await(() -> client.upsert(IDS, new float[] {2}, null));

    expectStaleWrite(alias);
  }

  @Test
  void wrappedWriteSucceedsAfterASwitchThatItsClientHasNotSeen() {
    cluster.await(() -> client.changeCatalog(new SetAlias("current", "default")));
    ClientCore alias = cluster.connect(ADDRESSES).getCollection("current");
    cluster.await(() -> alias.fetchTokens(() -> {}));
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("other", CollectionOptions.create(1))));
    cluster.await(() -> client.changeCatalog(new SetAlias("current", "other")));

    expectStaleWrite(alias);
  }

  /** A callback runs on the I/O thread, and so cannot wait for the tokens. */
  @Test
  void firstWrappedWriteOfAClientSucceedsInACallback() {
    expectStaleWrite(cluster.connect(ADDRESSES));
  }

  private void expectStaleWrite(ClientCore writer) {
    var write = startWrite(() -> sendWrappedUpsert(writer, 3, IDS));
    cluster.waitUntil(write::isDone);
    expectFailure(() -> assertThat(write.isCompletedExceptionally()).isFalse());
    assertThat(((WriteException) write.exceptionNow()).isStale()).isTrue();
  }

  /** No thread blocks on this write. */
  private CompletableFuture<Void> sendWrappedUpsert(ClientCore writer, float value, long[] ids) {
    var vectors = new float[ids.length];
    Arrays.fill(vectors, value);
    return writer.upsert(ids, vectors, null, writer.createWriteFuture(cluster.clientProcess));
  }

  private void delayNextWrite(int seconds) {
    cluster.network.addRule(
        (_, _, type) -> type.equals("WriteRequest") ? SECONDS.toNanos(seconds) : 0,
        MILLISECONDS.toNanos(5));
  }

  private CompletableFuture<Void> startUpsert(float value, long... ids) {
    return startWrite(() -> sendUpsert(value, ids));
  }

  private CompletableFuture<Void> sendUpsert(float value, long[] ids) {
    var vectors = new float[ids.length];
    Arrays.fill(vectors, value);
    return client.upsert(ids, vectors, null, new AsyncCaller(/* forbidsOverwrite= */ false));
  }

  private CompletableFuture<Void> startWrite(Supplier<CompletableFuture<Void>> write) {
    var result = cluster.await(() -> completedFuture(List.of(write.get()))).getFirst();
    cluster.events.runFor(MILLISECONDS.toNanos(10));
    return result;
  }

  private float[] getVector(long id) {
    return cluster.await(() -> client.get(id)).orElse(new float[0]);
  }
}
