package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A split whose recipient is unreachable between the freeze and the activation. */
final class FrozenHandoffTest {
  private static final int BATCH_SIZE = 40;

  private final Simulation simulation = startCluster();
  private WriteToken token = WriteToken.NONE;
  private long sequence = 1;
  private int raftBatchCount;

  @Test
  void writesToFrozenLeavesAreRefusedAndStayOutOfTheLogs() {
    dropActivations();
    separateLeaders();
    // The write is accepted before the freeze, and reaches the cell after it.
    simulation.faults.addRule(
        (_, _, type) -> type.equals("CellWrite") ? SECONDS.toNanos(2) : 0, SECONDS.toNanos(1));
    float[] vectors = simulation.workload.createVectors(BATCH_SIZE);
    startUpsert(1_000_000, vectors);
    simulation.events.runFor(MILLISECONDS.toNanos(100));
    freezeDonor();
    // The planner may move the shard's leadership, so a retry fetches the outcome.
    simulation.events.runFor(SECONDS.toNanos(3));
    long[] frozenIds = waitForReply(startUpsert(1_000_000, vectors)).unknownIds();
    assertThat(frozenIds.length).isBetween(1, BATCH_SIZE - 1);
    simulation.events.runFor(SECONDS.toNanos(10));

    raftBatchCount = 0;
    simulation.events.runFor(SECONDS.toNanos(2));
    assertThat(raftBatchCount).isLessThan(200);

    WriteReply reply = upsertPoints(2_000_000, vectors);
    assertThat(reply.unknownIds()).isEmpty();
    assertThat(reply.refusedIds()).hasSameSizeAs(frozenIds);
    assertThat(reply.reason()).contains("read-only");

    simulation.events.runFor(SECONDS.toNanos(40));
    reply = upsertPoints(1_000_000, simulation.workload.createVectors(BATCH_SIZE));
    assertThat(reply.refusedIds()).isEmpty();
    assertThat(reply.unknownIds()).isEmpty();
  }

  @Test
  void firstWriteToAFrozenLeafIsRefused() {
    dropActivations();
    freezeDonor();
    float[] vectors = simulation.workload.createVectors(BATCH_SIZE);
    simulation.events.runFor(SECONDS.toNanos(12));

    WriteReply reply = upsertPoints(1_000_000, vectors);

    assertThat(reply.unknownIds()).isEmpty();
    assertThat(reply.refusedIds().length).isBetween(1, BATCH_SIZE - 1);
    assertThat(reply.reason()).contains("read-only");
  }

  /** The donor has its majority, and still owns the leaves. */
  @Test
  void writeToAFrozenLeafNeedsNoRecipient() {
    dropActivations();
    freezeDonor();

    WriteReply reply = upsertPoints(1_000_000, simulation.workload.createVectors(BATCH_SIZE));

    assertThat(reply.unknownIds()).isEmpty();
    assertThat(reply.refusedIds()).hasSizeLessThan(BATCH_SIZE);
    KnownIssue.expectFailure(
        "read-only", () -> assertThat(reply.refusedIds()).as(reply.reason()).isEmpty());
  }

  private void dropActivations() {
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("before the split");
    simulation.faults.addRule(
        (_, _, type) -> {
          raftBatchCount += type.equals("RaftBatch") ? 1 : 0;
          return type.equals("HandoffActivate") ? Rule.DROP : 0;
        },
        SECONDS.toNanos(40));
  }

  /** A fault rule delays no write within a node. */
  private void separateLeaders() {
    long shardId = Ids.getShardGroupId(0);
    SimulatedMachine cellLeader = requireNonNull(simulation.cluster.findLeader(Ids.FIRST_LABEL));
    long[] voters =
        requireNonNull(cellLeader.getNode().getContext().map().getPlacement(shardId))
            .voterNodeIds();
    // The planner would move the leadership away from the directory's leader at once.
    long directoryLeaderId =
        requireNonNull(simulation.cluster.findLeader(Ids.DIRECTORY)).getNodeId();
    long successor =
        Arrays.stream(voters)
            .filter(voter -> voter != cellLeader.getNodeId() && voter != directoryLeaderId)
            .findFirst()
            .orElseThrow();
    simulation.operator.call(
        requireNonNull(simulation.cluster.findLeader(shardId)).getAddress(),
        new OperationOrder(new Reconfigure(shardId, voters, new long[0], successor)),
        _ -> {});
    assertThat(
            simulation.events.runUntil(
                () -> {
                  SimulatedMachine leader = simulation.cluster.findLeader(shardId);
                  return leader != null && leader.getNodeId() == successor;
                },
                SECONDS.toNanos(5)))
        .isTrue();
  }

  private void freezeDonor() {
    SimulatedMachine leader = requireNonNull(simulation.cluster.findLeader(Ids.FIRST_LABEL));
    Cell donor = (Cell) leader.findReplica(Ids.FIRST_LABEL).getMachine();
    // A fault rule drops no message within a node.
    long[] voters =
        simulation.cluster.getMachines().stream()
            .filter(machine -> machine != leader)
            .limit(3)
            .mapToLong(SimulatedMachine::getNodeId)
            .toArray();
    var split = new Split(Ids.FIRST_LABEL, SplitCause.SIZE, 1 << 20, voters, new long[0]);
    simulation.operator.call(leader.getAddress(), new OperationOrder(split), _ -> {});
    assertThat(
            simulation.events.runUntil(
                () -> donor.getOutgoing() != null && donor.getOutgoing().isFrozen(),
                SECONDS.toNanos(10)))
        .isTrue();
  }

  private WriteReply upsertPoints(long firstId, float[] vectors) {
    sequence++;
    return waitForReply(startUpsert(firstId, vectors));
  }

  private List<Message> startUpsert(long firstId, float[] vectors) {
    long[] ids = LongStream.range(firstId, firstId + BATCH_SIZE).toArray();
    List<Message> replies = new ArrayList<>();
    simulation.operator.call(
        requireNonNull(simulation.cluster.findLeader(Ids.getShardGroupId(0))).getAddress(),
        new WriteRequest(
            0, "test", sequence, sequence, ids, vectors, 3000, WritePrecondition.create(token)),
        replies::add);
    return replies;
  }

  private WriteReply waitForReply(List<Message> replies) {
    simulation.events.runUntil(() -> !replies.isEmpty(), SECONDS.toNanos(10));
    assertThat(replies).singleElement().isInstanceOf(WriteReply.class);
    var reply = (WriteReply) replies.getFirst();
    token = reply.token();
    return reply;
  }

  /** Uses the first seed with one ID shard and one cell. */
  private static Simulation startCluster() {
    for (long seed = 0; ; seed++) {
      var candidate = new Simulation(Scenario.SPLIT_BURST, seed, _ -> {});
      RunParameters parameters = candidate.environment.parameters();
      if (parameters.settings().shardCount() == 1
          && parameters.settings().maxCellSize() >= parameters.idCount()) {
        candidate.convergence.waitUntilConverged();
        return candidate;
      }
    }
  }
}
