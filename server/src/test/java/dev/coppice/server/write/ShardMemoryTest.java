package dev.coppice.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.idshard.ClientSession;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.idshard.SessionTable;
import dev.coppice.server.idshard.ShardBatch;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the writes of an ID shard leave on the heap. */
final class ShardMemoryTest implements ShardView, IntentTask.Owner {
  private static final long STUCK_ID = 7;
  private static final int SESSION_LIMIT_BYTES = 100_000;

  private final CellFixture fixture = new CellFixture();
  private final IdShard shard =
      new IdShard(fixture.context, fixture.getCollection(), 0, new byte[0], List.of());
  private final IdReservations reservations = new IdReservations(fixture.scheduler, () -> {});
  private final IntentTask stuckTask =
      new IntentTask(
          this, new Intent(STUCK_ID, 1, new float[1], 0, null, Row.NO_PAYLOAD, Row.NO_PAYLOAD), 0);
  private final List<Message> replies = new ArrayList<>();

  ShardMemoryTest() {
    fixture.context.map().enableFeatureLevel(FeatureLevel.CURRENT);
  }

  @Test
  void openIntentDoesNotKeepAnAnsweredWrite() {
    WeakReference<PendingWrite> write = waitForStuckIntent();
    fixture.scheduler.advanceMillis(10_000);
    assertThat(((WriteReply) replies.getFirst()).unknownIds()).containsExactly(STUCK_ID);

    System.gc();
    assertThat(write.get()).isNull();
  }

  @Test
  void newClientsAreRefusedAtTheSessionLimitUntilSessionsExpire() {
    for (int sequence = 1; sequence <= 10; sequence++) {
      assertThat(tryWrite("established", sequence)).isTrue();
    }
    int clientCount = 0;
    while (clientCount < 5000 && tryWrite("client-" + clientCount, 1)) {
      clientCount++;
    }
    assertThat(clientCount).isBetween(500, 1200);
    assertThat(((WriteReply) replies.getLast()).reason()).contains("reuse clients");
    assertThat(tryWrite("established", 11)).isTrue();

    shard.getSessions().advanceClock(30 * 60_000);
    assertThat(shard.getSessions().getRefusedIds("client-0", 1)).isEmpty();
    shard.getSessions().advanceClock(1);
    assertThat(shard.getSessions().getRefusedIds("client-0", 1)).isNull();
    assertThat(tryWrite("new", 1)).isTrue();
  }

  @Test
  void nextWriteOfAClientReleasesTheRefusedIdsOfItsLastOne() {
    SessionTable sessions = shard.getSessions();
    assertThat(tryWrite("client", 1)).isTrue();
    for (long sequence = 2; sequence <= 3; sequence++) {
      long[] refusedIds = new long[SESSION_LIMIT_BYTES / Long.BYTES * 11 / 8];
      sessions.recordAcceptance(
          new ShardBatch.AcceptedWrite(
              "client",
              sequence,
              sequence,
              new long[] {1},
              new float[1],
              refusedIds,
              0,
              false,
              List.of(),
              new long[0],
              /* startMillis= */ 0,
              /* aliasHash= */ 0));
    }
    assertThat(tryWrite("new", 1)).isFalse();

    assertThat(tryWrite("client", 4)).isTrue();

    assertThat(tryWrite("new", 1)).isTrue();
    assertThat(sessions.getRefusedIds("client", 1)).isEmpty();
    assertThat(tryWrite("client", 3)).isFalse();
    assertThat(((WriteReply) replies.getLast()).unknownIds()).containsExactly(1);
  }

  @Test
  void refusedIdsOfAClientThatHasEndedDoNotBlockNewOnes() {
    long[] refusedIds = new long[SESSION_LIMIT_BYTES / Long.BYTES * 11 / 8];
    shard
        .getSessions()
        .recordAcceptance(
            new ShardBatch.AcceptedWrite(
                "client",
                1,
                1,
                new long[] {1},
                new float[1],
                refusedIds,
                0,
                false,
                List.of(),
                new long[0],
                /* startMillis= */ 0,
                /* aliasHash= */ 0));
    shard.getSessions().advanceClock(5 * 60_000);
    assertThat(tryWrite("new", 1)).isTrue();
    assertThat(tryWrite("client", 1)).isFalse();
    assertThat(((WriteReply) replies.getLast()).unknownIds()).containsExactly(1);
  }

  /** 0.5.0 had no byte limit for sessions, so a shard can start above it. */
  @Test
  void sessionsInheritedFromAnEarlierReleaseDoNotBlockAnEstablishedClient() {
    for (int sequence = 1; sequence <= 10; sequence++) {
      assertThat(tryWrite("established", sequence)).isTrue();
    }
    // A leader of 0.5.0 logs writes without a byte limit.
    SessionTable sessions = shard.getSessions();
    for (int index = 0; index < 2000; index++) {
      sessions.recordAcceptance(
          new ShardBatch.AcceptedWrite(
              "client-" + index,
              1,
              1,
              new long[] {1},
              new float[1],
              new long[0],
              0,
              false,
              List.of(),
              new long[0],
              /* startMillis= */ 0,
              /* aliasHash= */ 0));
    }
    assertThat(sessions.getHeapBytes()).isGreaterThan(2L * SESSION_LIMIT_BYTES);
    assertThat(tryWrite("established", 11)).isTrue();
    assertThat(sessions.getRefusedIds("established", 10)).isEmpty();
    assertThat(tryWrite("client-0", 1)).isFalse();
    assertThat(((WriteReply) replies.getLast()).unknownIds()).containsExactly(1);

    assertThat(sessions.pollCountBound()).isBetween(500, 1500);

    // A follower learns of such an expiry from the batch.
    shard.apply(
        1, ShardBatch.CODEC.encode(new ShardBatch(0, new long[0], List.of(), null, null, null, 2)));
    assertThat(sessions.getRefusedIds("client-1999", 1)).isNull();
    assertThat(sessions.getRefusedIds("established", 11)).isEmpty();
  }

  @Test
  void sessionMatchesASortedMap() {
    var random = new Random(1);
    var session = new ClientSession();
    var expected = new TreeMap<Long, long[]>();
    for (int step = 0; step < 2000; step++) {
      long sequence = step / 2L + random.nextInt(12);
      long[] refusedIds = random.longs(random.nextInt(10) == 0 ? 2 : 0).toArray();
      session.minOpenSequence = step / 2L;
      session.putRequest(sequence, -sequence, refusedIds);
      session.removeClosedRequests(3);
      expected.put(sequence, refusedIds);
      while (expected.headMap(session.minOpenSequence).size() > 3) {
        expected.pollFirstEntry();
      }
      assertThat(session.streamIndexes().mapToObj(session::getSequence))
          .containsExactlyElementsOf(expected.keySet());
      expected.forEach(
          (key, ids) -> {
            assertThat(session.getContentHash(session.findRequest(key))).isEqualTo(-key);
            assertThat(session.getRefusedIds(session.findRequest(key))).isEqualTo(ids);
          });
    }
  }

  private WeakReference<PendingWrite> waitForStuckIntent() {
    PendingWrite write = createWrite("client", 1, STUCK_ID);
    write.markAccepted(0);
    write.finishAcceptance();
    return new WeakReference<>(write);
  }

  private boolean tryWrite(String clientId, long sequence) {
    var round = new BatchBuilder(fixture.context, this);
    assertThat(round.offerWrite(createWrite(clientId, sequence, 1))).isTrue();
    round.writes.forEach(shard.getSessions()::recordAcceptance);
    return !round.writes.isEmpty();
  }

  private PendingWrite createWrite(String clientId, long sequence, long id) {
    var message =
        new WriteRequest(0, clientId, sequence, sequence, new long[] {id}, new float[1], 10_000);
    return new PendingWrite(
        fixture.context, this, message, new RecordingRequest(message, replies), _ -> new long[0]);
  }

  @Override
  public CollectionSpec getCollection() {
    return getShard().getCollection();
  }

  @Override
  public IdShard getShard() {
    return shard;
  }

  @Override
  public IdReservations getReservations() {
    return reservations;
  }

  @Override
  public long getSessionLimitBytes() {
    return SESSION_LIMIT_BYTES;
  }

  @Override
  public @Nullable IntentTask getOpenTask(long id) {
    return id == STUCK_ID ? stuckTask : null;
  }

  @Override
  public Health checkCellHealth(long label, long arrivalNanos) {
    return Health.AVAILABLE;
  }

  @Override
  public boolean isCellStalled(long label) {
    return false;
  }

  @Override
  public Health checkLeafHealth(TreeNode leaf) {
    return Health.AVAILABLE;
  }

  @Override
  public void confirmQuorum(Consumer<Boolean> onDone) {
    throw new AssertionError("no cell is unavailable");
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public Watermark createWatermark(long version) {
    return shard.createWatermark(version);
  }

  @Override
  public void onTaskDone(IntentTask task) {
    throw new AssertionError("the task is stuck");
  }

  @Override
  public void onStepFenced(IntentTask task) {
    throw new AssertionError("the task is stuck");
  }

  private record RecordingRequest(Message getMessage, List<Message> replies) implements Request {
    @Override
    public Role getRole() {
      return Role.READ_WRITE;
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public void reply(Message reply) {
      replies.add(reply);
    }
  }

  @Override
  public boolean checkRoute(IntentTask task, long forwardNumber) {
    return true;
  }
}
