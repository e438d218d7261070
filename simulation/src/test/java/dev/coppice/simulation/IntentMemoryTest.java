package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The intents of a delete, which are far larger than its request. */
final class IntentMemoryTest {
  private static final long WRITE_MEMORY_BYTES = 128 << 10;
  private static final int POINT_COUNT = 2000;
  private static final int BATCH_SIZE = 200;
  private static final long FIRST_ID = 1_000_000;

  private final Simulation simulation = startCluster();
  private WriteToken token = WriteToken.NONE;
  private long sequence;
  private long maxIntentBytes;

  @Test
  void largeDeleteStaysWithinTheWriteMemoryAndSucceeds() {
    int dimension = simulation.environment.parameters().settings().dimension();
    for (long id = FIRST_ID; id < FIRST_ID + POINT_COUNT; id += BATCH_SIZE) {
      writePoints(id, BATCH_SIZE, new float[BATCH_SIZE * dimension]);
    }
    // The probe before the first intent is answered with the same type, and must pass.
    simulation.faults.addRule(
        (_, _, type) ->
            type.equals("CellWriteReply") && maxIntentBytes > 0 ? SECONDS.toNanos(1) : 0,
        SECONDS.toNanos(1));
    maxIntentBytes = 0;

    writePoints(FIRST_ID, POINT_COUNT, new float[0]);

    assertThat(maxIntentBytes).isBetween(WRITE_MEMORY_BYTES / 2, WRITE_MEMORY_BYTES * 3 / 2);
  }

  private void writePoints(long firstId, int count, float[] vectors) {
    long[] ids = LongStream.range(firstId, firstId + count).toArray();
    sequence++;
    WriteReply reply = sendWrite(ids, vectors);
    // As a client does. The tiny table of recent writes can outrun the token within one request.
    for (int retryCount = 0; reply.isStale() && retryCount < 20; retryCount++) {
      reply = sendWrite(ids, vectors);
    }
    assertThat(reply.refusedIds()).as(reply.reason()).isEmpty();
    assertThat(reply.unknownIds()).isEmpty();
  }

  private WriteReply sendWrite(long[] ids, float[] vectors) {
    var request =
        new WriteRequest(
            0, "test", sequence, sequence, ids, vectors, 10_000, WritePrecondition.create(token));
    long groupId = Ids.getShardGroupId(0);
    SimulatedMachine leader = requireNonNull(simulation.cluster.findLeader(groupId));
    Replica replica = leader.findReplica(groupId);
    List<Message> replies = new ArrayList<>();
    simulation.operator.call(leader.getAddress(), request, replies::add);
    simulation.events.runUntil(
        () -> {
          maxIntentBytes = Math.max(maxIntentBytes, replica.getMachine().getIntentBytes());
          return !replies.isEmpty();
        },
        SECONDS.toNanos(20));
    WriteReply reply = (WriteReply) replies.getFirst();
    token = reply.token();
    return reply;
  }

  /** Uses the first seed with one ID shard, little write memory and two different leaders. */
  private static Simulation startCluster() {
    for (long seed = 0; ; seed++) {
      var candidate = new Simulation(Scenario.SPLIT_BURST, seed, _ -> {});
      RunParameters parameters = candidate.environment.parameters();
      if (parameters.settings().shardCount() == 1
          && parameters.tuning().writeMemoryBytes() == WRITE_MEMORY_BYTES) {
        candidate.convergence.waitUntilConverged();
        // A fault rule delays no reply within a node.
        if (!Objects.equals(
            candidate.cluster.findLeader(Ids.FIRST_LABEL),
            candidate.cluster.findLeader(Ids.getShardGroupId(0)))) {
          return candidate;
        }
      }
    }
  }
}
