package dev.coppice.simulation;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends group leaders the orders that a planner would, whatever else the groups are doing. They
 * race with those of the real planner, as the delayed orders of a deposed one would.
 */
final class Operator {
  /** The kinds of order. */
  enum Order {
    SPLIT,
    MERGE,
    MOVE,
    TRANSFER_LEADER,
    ADD_LEARNER,
    DRAIN_LEAVES,
    REBUILD_TREE,
    DROP_UNUSED_BALLS
  }

  private static final int MAX_CELL_COUNT = 10;

  private final Environment environment;
  private final EventQueue events;
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final Rpc rpc;

  /** Above the labels that the directory assigns in one run. */
  private long nextLabel = 1 << 20;

  private int generation;

  Operator(Environment environment, SimulatedCluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
    events = environment.events();
    process = new SimulatedProcess(environment);
    rpc =
        new Rpc(
            process, environment.network().createTransport("operator:1", process, Role.NODE), null);
  }

  /** Sends one of {@code orders} per {@code interval} until {@link #stop}. */
  void start(List<Order> orders, DurationRange interval) {
    scheduleOrder(orders, interval, ++generation);
  }

  void stop() {
    generation++;
  }

  /** Sends {@code request} to a node, bypassing the checks of the client. */
  void call(String address, Message request, Consumer<Message> onReply) {
    process.execute(() -> rpc.call(address, request, TimeUnit.SECONDS.toNanos(5), onReply));
  }

  /**
   * Sends {@code order} to a random group. A split and a merge replace each other at the limits.
   */
  void sendOrder(Order order) {
    List<Placement> cells = cluster.getCellPlacements();
    if (cells.isEmpty()) {
      return;
    }
    Order possibleOrder =
        switch (order) {
          case SPLIT -> cells.size() < MAX_CELL_COUNT ? order : Order.MERGE;
          case MERGE -> cells.size() > 1 ? order : Order.SPLIT;
          default -> order;
        };
    boolean isForAnyGroup =
        (order == Order.MOVE || order == Order.TRANSFER_LEADER)
            && events.getRandom().nextInt(3) == 0;
    sendOrder(
        possibleOrder,
        events.chooseElement(
            isForAnyGroup ? List.copyOf(cluster.getPlacements().values()) : cells));
  }

  /** Sends {@code order} to the group's leader. Does nothing if the order is impossible now. */
  void sendOrder(Order order, Placement placement) {
    SimulatedMachine leader = cluster.findLeader(placement.groupId());
    Operation operation = leader == null ? null : createOperation(order, placement, leader);
    if (operation instanceof Operation.EstimateTree estimate) {
      startEstimate(estimate);
    } else if (leader != null && operation != null) {
      environment.writeTrace(
          order + " " + Ids.formatGroup(placement.groupId()) + " leader=" + leader.getAddress());
      process.execute(() -> rpc.send(leader.getAddress(), new OperationOrder(operation)));
    }
  }

  private void startEstimate(Operation.EstimateTree estimate) {
    SimulatedMachine machine = cluster.findLeader(Ids.DIRECTORY);
    if (machine != null) {
      environment.writeTrace(estimate.toString());
      machine
          .getProcess()
          .execute(
              () -> {
                Replica replica = machine.findReplica(Ids.DIRECTORY);
                if (replica != null && replica.getLeaderRole() instanceof DirectoryLeader leader) {
                  leader.estimateTree(estimate);
                }
              });
    }
  }

  private void scheduleOrder(List<Order> orders, DurationRange interval, int startGeneration) {
    events.schedule(
        events.drawNanos(interval),
        () -> {
          if (generation == startGeneration) {
            sendOrder(events.chooseElement(orders));
            scheduleOrder(orders, interval, startGeneration);
          }
        });
  }

  private @Nullable Operation createOperation(
      Order order, Placement placement, SimulatedMachine leader) {
    long groupId = placement.groupId();
    long[] voters = placement.voterNodeIds();
    long[] learners = placement.learnerNodeIds();
    var nodeIds =
        new ArrayList<>(
            cluster.getReadyMachines().stream().map(SimulatedMachine::getNodeId).toList());
    Collections.shuffle(nodeIds, events.getRandom());
    long unusedNodeId =
        nodeIds.stream().filter(nodeId -> !placement.hasNode(nodeId)).findFirst().orElse(0L);
    int voterIndex = events.getRandom().nextInt(voters.length);
    return switch (order) {
      case SPLIT -> {
        int voterCount = Math.min(CELL_VOTER_COUNT, cluster.getMachines().size());
        long[] newVoters = nodeIds.stream().limit(voterCount).mapToLong(Long::longValue).toArray();
        long[] newLearners =
            nodeIds.stream()
                .skip(voterCount)
                .limit(learners.length)
                .mapToLong(Long::longValue)
                .toArray();
        yield newVoters.length < voterCount
            ? null
            : new Operation.Split(
                groupId, Operation.SplitCause.SIZE, nextLabel++, newVoters, newLearners);
      }
      case MERGE -> {
        List<Placement> recipients =
            cluster.getCellPlacements().stream().filter(cell -> cell.groupId() != groupId).toList();
        yield recipients.isEmpty()
            ? null
            : new Operation.Merge(groupId, events.chooseElement(recipients).groupId());
      }
      case MOVE -> {
        long[] newVoters = voters.clone();
        newVoters[voterIndex] = unusedNodeId;
        yield unusedNodeId == 0 ? null : new Operation.Reconfigure(groupId, newVoters, learners, 0);
      }
      case TRANSFER_LEADER ->
          new Operation.Reconfigure(groupId, voters, learners, voters[voterIndex]);
      case ADD_LEARNER -> {
        long[] newLearners =
            LongStream.concat(Arrays.stream(learners), LongStream.of(unusedNodeId)).toArray();
        yield unusedNodeId == 0 ? null : new Operation.Reconfigure(groupId, voters, newLearners, 0);
      }
      case DRAIN_LEAVES -> new Operation.DrainLeaves(groupId, new long[0]);
      case DROP_UNUSED_BALLS -> new Operation.DropUnusedBalls(groupId);
      case REBUILD_TREE -> {
        int idCount = environment.parameters().idCount();
        yield leader.getNode().getContext().map().getTreeOf(groupId).getSuccessorId() != 0
            ? new Operation.DrainLeaves(groupId, new long[0])
            : new Operation.EstimateTree(
                groupId, idCount, idCount / events.getRandom().nextInt(2, 5), 0, true);
      }
    };
  }
}
