package dev.coppice.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.write.OverlappingWrites;
import dev.coppice.client.write.WriteFuture;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the one node that leads both ID shards. Vectors have one component. */
@Timeout(60)
final class WriteSenderTest implements Transport, Connection {
  private static final ClusterSettings SETTINGS = new ClusterSettings(1, 2, 1000, true);
  private static final String ADDRESS = "node:1";
  private static final long[] NO_IDS = {};
  private static final WriteReply ACKNOWLEDGED = new WriteReply(NO_IDS, NO_IDS, "");
  private static final long FIRST_ID = findIdOfShard(0);
  private static final long SECOND_ID = findIdOfShard(1);

  private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
  private final BlockingQueue<Envelope> requests = new LinkedBlockingQueue<>();
  private @Nullable Listener listener;
  private final WriteSender sender = loop.call(this::createSender);
  private final WriteFuture caller = new WriteFuture(sender.getLatestTokens(), loop);

  @BeforeEach
  void blockOnCaller() {
    var waitStart = new CompletableFuture<Boolean>();
    caller.addWaitListener(() -> waitStart.complete(true));
    Thread.startVirtualThread(caller.exceptionally(_ -> null)::join);
    waitStart.join();
  }

  @AfterEach
  void closeLoop() {
    caller.complete(null);
    loop.close();
  }

  @Test
  void sendsEachShardItsIdsWithTheirLastRows() throws InterruptedException {
    var result = upsert(null, FIRST_ID, SECOND_ID, FIRST_ID);

    for (int count = 0; count < 2; count++) {
      WriteRequest request = answerRequest(requests.take(), ACKNOWLEDGED);
      boolean isFirstShard = request.shardIndex() == 0;
      assertThat(request.ids()).containsExactly(isFirstShard ? FIRST_ID : SECOND_ID);
      assertThat(request.vectors()).containsExactly(isFirstShard ? 2 : 1);
    }
    assertThat(result.join()).isNull();
  }

  @Test
  void listsOnlyTheRefusedIds() throws InterruptedException {
    var result = upsert(null, FIRST_ID, SECOND_ID);
    for (int count = 0; count < 2; count++) {
      Envelope envelope = requests.take();
      boolean isFirstShard = ((WriteRequest) envelope.message()).shardIndex() == 0;
      answerRequest(envelope, isFirstShard ? createRefusal(FIRST_ID) : ACKNOWLEDGED);
    }

    WriteException failure = getFailure(result);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure.getRefusedIds()).containsExactly(FIRST_ID);
    assertThat(failure.getUnknownIds()).isEmpty();
  }

  @Test
  void reportsRefusalAfterUnansweredAttemptAsUnknown() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    WriteRequest first =
        answerRequest(requests.take(), new ErrorReply(ErrorCode.OUTCOME_UNKNOWN, ""));
    WriteRequest retry = answerRequest(requests.take(), createRefusal(FIRST_ID));

    assertThat(retry.clientId()).isEqualTo(first.clientId());
    assertThat(retry.sequence()).isEqualTo(first.sequence());
    WriteException failure = getFailure(result);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(failure.getRefusedIds()).isEmpty();
    assertThat(failure.getUnknownIds()).containsExactly(FIRST_ID);
  }

  @Test
  void overloadCountsAsAShardReply() throws InterruptedException {
    long[] ids = {FIRST_ID};
    long deadlineNanos = loop.nanoTime() + Duration.ofSeconds(3).toNanos();
    var result =
        loop.call(
            () ->
                sender.write(
                    new CollectionRoute(CollectionRecord.createDefault(SETTINGS), 0),
                    new PointBatch(ids, new float[1]),
                    null,
                    null,
                    caller,
                    deadlineNanos));
    while (!result.isDone()) {
      Envelope request = requests.poll(10, TimeUnit.MILLISECONDS);
      if (request != null) {
        answerRequest(request, new ErrorReply(ErrorCode.OVERLOADED, ""));
      }
    }

    assertThat(getFailure(result).hasShardReply()).isTrue();
  }

  @Test
  void keepsSequenceOpenUntilItsWriteEnds() throws InterruptedException {
    var slowResult = upsert(null, FIRST_ID);
    Envelope slowEnvelope = requests.take();
    var fastResult = upsert(null, SECOND_ID);
    assertThat(answerRequest(requests.take(), ACKNOWLEDGED).minOpenSequence()).isEqualTo(1);
    answerRequest(slowEnvelope, ACKNOWLEDGED);
    CompletableFuture.allOf(slowResult, fastResult).join();

    var _ = upsert(null, FIRST_ID);

    assertThat(answerRequest(requests.take(), ACKNOWLEDGED).minOpenSequence()).isEqualTo(3);
  }

  @Test
  void callerIdentityAbandonsItsEarlierSequences() throws InterruptedException {
    var _ = upsert(new WriteIdentity("caller", 7), FIRST_ID);

    WriteRequest request = answerRequest(requests.take(), ACKNOWLEDGED);
    assertThat(request.clientId()).isEqualTo("caller");
    assertThat(request.minOpenSequence()).isEqualTo(7);
  }

  @Test
  void renewsAStaleTokenWhileTheCallerWaits() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    WriteRequest first = answerRequest(requests.take(), createStaleReply(1));
    answerRequest(requests.take(), createStaleReply(2));
    WriteRequest third = answerRequest(requests.take(), ACKNOWLEDGED);

    assertThat(result.join()).isNull();
    assertThat(third.sequence()).isEqualTo(first.sequence());
    FirstAttempt date = third.precondition().getFirstAttempt();
    assertThat(date.mayHaveEffect()).isFalse();
    assertThat(third.precondition())
        .usingRecursiveComparison()
        .isEqualTo(
            WritePrecondition.create(createToken(2), createToken(2), false, false, false, 0)
                .withFirstAttempt(date)
                .withOwnWritesFollowed());
  }

  @Test
  void retryAcknowledgesAnIdThatADeferralLeftUnknown() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    WriteRequest first = answerRequest(requests.take(), createUnknownDeferral());
    WriteRequest second = answerRequest(requests.take(), ACKNOWLEDGED);

    assertThat(result.join()).isNull();
    assertThat(second.precondition().getFirstAttempt())
        .isEqualTo(first.precondition().getFirstAttempt().withPossibleEffect());
  }

  @Test
  void retryCannotRefuseAnIdThatADeferralLeftUnknown() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    answerRequest(requests.take(), createUnknownDeferral());
    answerRequest(requests.take(), createRefusal(FIRST_ID));

    assertThat(getFailure(result).getRefusedIds()).isEmpty();
    assertThat(getFailure(result).getUnknownIds()).containsExactly(FIRST_ID);
  }

  @Test
  void tokenThatArrivesAfterATimedOutGetProvesNoLaterWait() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    Envelope first = requests.take();
    assertThatThrownBy(() -> caller.get(1, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    answerRequest(first, createStaleReply(1));
    WritePrecondition precondition =
        requireNonNull(answerRequest(requests.take(), createStaleReply(2)).precondition());

    assertThat(precondition.token()).isEqualTo(WriteToken.NONE);
    assertThat(precondition.latestToken().runId()).isZero();
    assertThat(precondition.isFinal()).isTrue();
    assertThat(getFailure(result).isStale()).isTrue();
    assertThat(getFailure(result).getRefusedIds()).containsExactly(FIRST_ID);
  }

  @Test
  void cancelledWriteIsNotRepeated() throws InterruptedException {
    var result = upsert(null, FIRST_ID);
    Envelope first = requests.take();
    caller.cancel(false);
    answerRequest(first, new ErrorReply(ErrorCode.UNAVAILABLE, ""));

    assertThat(getFailure(result)).hasMessageContaining("the caller has stopped waiting");
    assertThat(requests).isEmpty();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public Connection getConnection(String address) {
    return this;
  }

  @Override
  public void send(Envelope envelope) {
    if (envelope.message() instanceof WriteRequest) {
      requests.add(envelope);
    } else {
      sendReply(envelope, new OkReply());
    }
  }

  @Override
  public Role getRole() {
    return Role.NODE;
  }

  private WriteSender createSender() {
    var map = new ClusterMap(1, SETTINGS);
    map.publishFacts(
        List.of(
            new NodeRecord(1, 1, ADDRESS, "", "", NodeState.UP),
            new Placement(Ids.getShardGroupId(0), 1, new long[] {1}, NO_IDS),
            new Placement(Ids.getShardGroupId(1), 1, new long[] {1}, NO_IDS)));
    var rpc = new Rpc(loop, this, null);
    return new WriteSender(
        loop,
        new GroupCaller(rpc, map, new MapSynchronizer(rpc, map, List.of(ADDRESS))),
        new OverlappingWrites());
  }

  /** Upserts the ids with their row indexes as vectors. */
  private CompletableFuture<@Nullable Void> upsert(@Nullable WriteIdentity identity, long... ids) {
    float[] vectors = new float[ids.length];
    for (int row = 0; row < ids.length; row++) {
      vectors[row] = row;
    }
    long deadlineNanos = loop.nanoTime() + Duration.ofMinutes(1).toNanos();
    return loop.call(
        () ->
            sender.write(
                new CollectionRoute(CollectionRecord.createDefault(SETTINGS), 0),
                new PointBatch(ids, vectors),
                null,
                identity,
                caller,
                deadlineNanos));
  }

  private WriteRequest answerRequest(Envelope request, Message reply) {
    sendReply(request, reply);
    return (WriteRequest) request.message();
  }

  private void sendReply(Envelope request, Message reply) {
    var envelope = new Envelope(request.requestId(), true, 0, 0, reply);
    loop.execute(() -> requireNonNull(listener).onEnvelope(this, envelope));
  }

  private static WriteException getFailure(CompletableFuture<@Nullable Void> result) {
    return catchThrowableOfType(WriteException.class, () -> CoppiceClient.await(result));
  }

  private static WriteReply createRefusal(long id) {
    return new WriteReply(new long[] {id}, NO_IDS, "a cell is unavailable");
  }

  private static WriteReply createStaleReply(long counter) {
    return new WriteReply(
        new long[] {FIRST_ID}, NO_IDS, "stale", createToken(counter), true, false, false);
  }

  private static WriteReply createUnknownDeferral() {
    return new WriteReply(
        NO_IDS, new long[] {FIRST_ID}, "slow", createToken(1), false, true, false);
  }

  private static WriteToken createToken(long counter) {
    return new WriteToken(1, counter, 0, 0, 0);
  }

  private static long findIdOfShard(int shardIndex) {
    return LongStream.iterate(0, id -> id + 1)
        .filter(id -> Ids.findShardIndex(id, SETTINGS.shardCount()) == shardIndex)
        .findFirst()
        .orElseThrow();
  }
}
