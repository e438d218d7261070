package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave every group a majority, and that must not make a write fail. */
final class WriteAvailabilityTest {
  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writeWaitsBehindSlowIntent(int seed) {
    startCluster(seed);
    delayMessages("CellWriteReply", SECONDS.toNanos(5));
    simulation.workload.upsertAll();
    simulation.events.runFor(MILLISECONDS.toNanos(3500));
    simulation.workload.upsertAll();

    simulation.workload.requireSuccess("behind a slow intent");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void clientWritesThroughAnotherNode(int seed) {
    startCluster(seed);
    String leader = getLeader(Ids.getShardGroupId(0)).getAddress();
    simulation.faults.addRule(
        (source, destination, _) ->
            source.startsWith("client") && destination.equals(leader) ? Rule.DROP : 0,
        SECONDS.toNanos(30));

    for (int round = 0; round < 3; round++) {
      assertThat(measureUpsertNanos()).isLessThan(SECONDS.toNanos(2));
    }
    assertThat(getLeader(Ids.getShardGroupId(0)).getAddress()).isEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void transferToFullDiskStopsWritesOnlyOnce(int seed) {
    startCluster(seed);
    Placement shard =
        requireNonNull(simulation.cluster.getPlacements().get(Ids.getShardGroupId(0)));
    SimulatedMachine leader = getLeader(shard.groupId());
    SimulatedMachine target =
        simulation.cluster.getVoters(shard).stream()
            .filter(voter -> voter != leader)
            .findFirst()
            .orElseThrow();
    // A node whose disk is full ignores the transfer, but in an idle group it has synced
    // everything.
    simulation.faults.injectFault(Fault.FULL_DISK, target, SECONDS.toNanos(30));
    simulation.operator.sendOrder(Operator.Order.SPLIT);
    simulation.events.runFor(SECONDS.toNanos(2));
    var order =
        new Reconfigure(shard.groupId(), shard.voterNodeIds(), new long[0], target.getNodeId());
    simulation.operator.call(leader.getAddress(), new OperationOrder(order), _ -> {});
    simulation.events.runFor(SECONDS.toNanos(2));

    assertThat(leader.getNode().getReplicas())
        .filteredOn(replica -> replica.getGroupId() == shard.groupId())
        .singleElement()
        .matches(replica -> !replica.isReconfiguring());
    assertThat(measureUpsertNanos()).isLessThan(SECONDS.toNanos(2));
  }

  /** With a fixed number of calls in flight, these 200 ids would take longer than the timeout. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void latencyOfACellDoesNotLimitItsThroughput(int seed) {
    startOneCellWithSmallChunks(seed);
    simulation.faults.addRule(
        (_, _, type) ->
            type.equals("CellWriteReply") || type.equals("RaftBatch")
                ? MILLISECONDS.toNanos(150)
                : 0,
        SECONDS.toNanos(30));

    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("while the cell was slow");
  }

  /** The last chunk before the freeze is empty, and 200 points change before its reply arrives. */
  @Test
  void handoffCopiesALongTailBeforeItPausesWrites() {
    startOneCellWithSmallChunks(0);
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("before the split");
    simulation.faults.addRule(
        (_, _, type) -> type.equals("HandoffReply") ? SECONDS.toNanos(2) : 0, SECONDS.toNanos(120));
    SimulatedMachine leader = getLeader(Ids.FIRST_LABEL);
    Cell donor = (Cell) leader.findReplica(Ids.FIRST_LABEL).getMachine();
    // The rule delays no reply of the donor's own node.
    long[] voters =
        simulation.cluster.getMachines().stream()
            .filter(machine -> machine != leader)
            .limit(3)
            .mapToLong(SimulatedMachine::getNodeId)
            .toArray();
    long label = 1 << 20;
    var split = new Split(Ids.FIRST_LABEL, SplitCause.SIZE, label, voters, new long[0]);
    simulation.operator.call(leader.getAddress(), new OperationOrder(split), _ -> {});
    waitUntil(() -> simulation.cluster.findLeader(label) != null);
    Cell recipient = (Cell) getLeader(label).findReplica(label).getMachine();
    waitUntil(() -> recipient.getIncoming() != null);
    long rowCount;
    do {
      rowCount = recipient.getHandoffPoints().getRowCount();
      int chunkCount = recipient.getIncoming().chunkCount();
      waitUntil(() -> recipient.getIncoming().chunkCount() > chunkCount);
    } while (recipient.getHandoffPoints().getRowCount() > rowCount);
    int copiedChunkCount = recipient.getIncoming().chunkCount();

    simulation.workload.upsertAll();
    waitUntil(() -> donor.getOutgoing().isFrozen());

    assertThat(recipient.getIncoming().chunkCount()).isGreaterThan(copiedChunkCount + 16);
  }

  /** The first shard's probes fail, and the second shard's idle leader has not stepped down. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void isolatedLeaderDoesNotBlameTheCell(int seed) {
    startCluster(seed);
    SimulatedMachine leader = getLeader(Ids.getShardGroupId(0));
    Placement shard =
        requireNonNull(simulation.cluster.getPlacements().get(Ids.getShardGroupId(1)));
    var order =
        new Reconfigure(shard.groupId(), shard.voterNodeIds(), new long[0], leader.getNodeId());
    simulation.operator.call(
        getLeader(shard.groupId()).getAddress(), new OperationOrder(order), _ -> {});
    simulation.events.runFor(MILLISECONDS.toNanos(200));
    assertThat(getLeader(shard.groupId())).isSameAs(leader);
    simulation.faults.addRule(
        (source, destination, _) ->
            source.startsWith("server") && destination.equals(leader.getAddress()) ? Rule.DROP : 0,
        SECONDS.toNanos(30));
    simulation.events.runFor(MILLISECONDS.toNanos(500));

    float[] vector = simulation.workload.createVectors(1);
    var replies = new ArrayList<Message>();
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      simulation.operator.call(leader.getAddress(), createWrite(shardIndex, vector), replies::add);
      simulation.events.runFor(MILLISECONDS.toNanos(2600));
    }

    assertThat(replies).hasSize(2).doesNotHaveAnyElementsOfTypes(WriteReply.class);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.events.runUntil(condition, SECONDS.toNanos(120))).isTrue();
  }

  private void startOneCellWithSmallChunks(int seed) {
    long candidateSeed = 1000L * seed;
    RunParameters parameters;
    do {
      simulation = new Simulation(Scenario.SPLIT_BURST, candidateSeed++, _ -> {});
      parameters = simulation.environment.parameters();
    } while (parameters.tuning().chunkBytes() > 256
        || parameters.settings().shardCount() > 1
        || parameters.settings().maxCellSize() < parameters.idCount());
    simulation.convergence.waitUntilConverged();
  }

  /** Uses the first seed from {@code 100 * seed} on that gives five nodes and several shards. */
  private void startCluster(int seed) {
    long candidateSeed = 100L * seed;
    do {
      simulation = new Simulation(Scenario.STEADY_STATE, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() != 5 || getShardCount() < 2);
    measureUpsertNanos();
    simulation.convergence.waitUntilConverged();
    simulation.events.runFor(SECONDS.toNanos(2));
  }

  private void delayMessages(String delayedType, long durationNanos) {
    simulation.faults.addRule(
        (_, _, type) -> type.equals(delayedType) ? durationNanos : 0, durationNanos / 2);
  }

  private long measureUpsertNanos() {
    long startNanos = simulation.events.getNowNanos();
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("while every group had a majority");
    return simulation.events.getNowNanos() - startNanos;
  }

  private WriteRequest createWrite(int shardIndex, float[] vector) {
    long id = 1_000_000;
    while (Ids.findShardIndex(id, getShardCount()) != shardIndex) {
      id++;
    }
    return new WriteRequest(shardIndex, "test", 1, 1, new long[] {id}, vector, 10_000);
  }

  private int getShardCount() {
    return simulation.environment.parameters().settings().shardCount();
  }

  private SimulatedMachine getLeader(long groupId) {
    return requireNonNull(simulation.cluster.findLeader(groupId));
  }
}
