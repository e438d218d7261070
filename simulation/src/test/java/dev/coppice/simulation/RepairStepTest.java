package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.Operator.Order;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Interrupts {@code recover} at each of its steps, by a crash and the loss of further nodes, and
 * repeats it. Each id must keep the newest state that a remaining disk had before the first run.
 */
final class RepairStepTest {
  private static final long FOREVER_NANOS = HOURS.toNanos(100);
  private static final int MAX_RUN_COUNT = 6;

  /** What is lost at the step, besides the memory of the coordinator. */
  enum Loss {
    NO_NODE,
    COORDINATOR,
    OTHER_NODE
  }

  /** With three of five nodes, the ID shards keep their majority until a further node is lost. */
  @ParameterizedTest
  @CsvSource({"0, 4, 2, 1", "1, 5, 3, 1", "4, 4, 2, 4", "2, 6, 2, 4", "11, 7, 2, 4"})
  void keepsNewestStateOnRemainingDisks(
      long seed, int nodeCount, int remainingCount, int roundsPerStep) {
    for (Loss loss : Loss.values()) {
      int stepIndex = 0;
      while (new Run(seed, nodeCount, remainingCount, roundsPerStep, loss, stepIndex)
          .checkRecovery()) {
        stepIndex++;
      }
      assertThat(stepIndex).as("steps of the recovery").isGreaterThan(5);
    }
  }

  /** What a replica had when its machine stopped, and the rows that writes had removed from it. */
  private record Knowledge(ReplicaRows replica, List<Row> removedRows) {}

  private static final class Run {
    final Simulation simulation;
    final EventQueue events;
    final int remainingCount;
    final int roundsPerStep;
    final Loss loss;
    final int faultStepIndex;
    final String description;
    final List<SimulatedMachine> remainingMachines;
    final Map<SimulatedMachine, Map<Long, Knowledge>> knowledgeByMachine = new HashMap<>();
    final List<Row> allRows = new ArrayList<>();
    Map<Long, Row> latestRowsById = Map.of();
    int stepIndex = -1;
    long stepNanos;
    List<Object> phase = List.of();
    int roundCount;
    long runId;
    String lastReply = "";

    Run(
        long seed,
        int nodeCount,
        int remainingCount,
        int roundsPerStep,
        Loss loss,
        int faultStepIndex) {
      this.roundsPerStep = roundsPerStep;
      this.remainingCount = remainingCount;
      this.loss = loss;
      this.faultStepIndex = faultStepIndex;
      description = "seed=%d loss=%s faultStepIndex=%d".formatted(seed, loss, faultStepIndex);
      long candidateSeed = 1000 * seed;
      Simulation candidate;
      do {
        candidate = new Simulation(Scenario.LOST_DISK, candidateSeed++, _ -> {});
      } while (candidate.cluster.getMachines().size() != nodeCount);
      simulation = candidate;
      events = simulation.events;
      remainingMachines = new ArrayList<>(simulation.cluster.getMachines());
      Collections.shuffle(remainingMachines, events.getRandom());
    }

    /** Returns false if the first run had no step {@code faultStepIndex}. */
    boolean checkRecovery() {
      simulation.workload.upsertAll();
      simulation.workload.requireSuccess("before the first fault");
      simulation.operator.sendOrder(Order.SPLIT);
      events.runFor(SECONDS.toNanos(5));
      simulation.convergence.waitUntilConverged();
      changePoints();
      SimulatedMachine staleMachine = remainingMachines.getFirst();
      // It is back before the others are replaced, and after the loss of the majority.
      staleMachine.crash(SECONDS.toNanos(6), /* isPowerLoss= */ true);
      events.runFor(SECONDS.toNanos(1));
      changePoints();
      changePoints();
      // The other remaining nodes are current.
      while (remainingMachines.size() > remainingCount) {
        remainingMachines.removeLast().crash(FOREVER_NANOS, /* isPowerLoss= */ false);
      }
      events.runFor(SECONDS.toNanos(10));
      forgetRemovedReplicas();

      SimulatedMachine coordinator = events.chooseElement(remainingMachines);
      watchSteps(coordinator);
      int runCount = 1;
      while (!runRecovery(coordinator)) {
        assertThat(runCount++).as("%s %s", description, lastReply).isLessThan(MAX_RUN_COUNT);
        events.runFor(SECONDS.toNanos(3));
        coordinator = events.chooseElement(remainingMachines);
      }
      events.runFor(SECONDS.toNanos(3));
      checkRows();
      return stepIndex >= faultStepIndex;
    }

    /** Overwrites a third of the ids and deletes a third. */
    private void changePoints() {
      Workload workload = simulation.workload;
      Map<Replica, long[]> leafIdsByReplica = new HashMap<>();
      remainingMachines.stream()
          .flatMap(machine -> machine.getReplicas().stream())
          .forEach(replica -> leafIdsByReplica.put(replica, getLeafIds(replica)));
      recordKnowledge(Map.of());
      int idCount = simulation.environment.parameters().idCount();
      long[] ids = workload.drawIds(idCount / 3, idCount);
      workload.chooseClient().write(ids, workload.createVectors(ids.length), _ -> {});
      workload.requireSuccess("before the loss");
      workload.chooseClient().write(workload.drawIds(idCount / 3, idCount), new float[0], _ -> {});
      workload.requireSuccess("before the loss");
      events.runFor(MILLISECONDS.toNanos(300));
      recordKnowledge(leafIdsByReplica);
      latestRowsById = readLeaders(/* readsCells= */ false);
    }

    /** A row counts as removed by a write only if its replica has kept {@code leafIdsByReplica}. */
    private void recordKnowledge(Map<Replica, long[]> leafIdsByReplica) {
      for (SimulatedMachine machine : remainingMachines) {
        Map<Long, Knowledge> knowledge =
            knowledgeByMachine.computeIfAbsent(machine, _ -> new TreeMap<>());
        for (ReplicaRows current : ReplicaRows.readAll(machine)) {
          Replica replica = requireNonNull(machine.findReplica(current.groupId()));
          Knowledge previous = knowledge.get(current.groupId());
          var removedRows = new ArrayList<Row>();
          if (previous != null
              && Arrays.equals(leafIdsByReplica.get(replica), getLeafIds(replica))) {
            removedRows.addAll(previous.removedRows());
            previous.replica().rows().stream()
                .filter(row -> !current.hasRow(row))
                .forEach(removedRows::add);
          } else if (previous != null && leafIdsByReplica.isEmpty()) {
            removedRows.addAll(previous.removedRows());
          }
          knowledge.put(current.groupId(), new Knowledge(current, removedRows));
          allRows.addAll(current.rows());
        }
      }
    }

    /** Drops the replicas that available groups have moved away before the recovery. */
    private void forgetRemovedReplicas() {
      for (SimulatedMachine machine : remainingMachines) {
        requireNonNull(knowledgeByMachine.get(machine))
            .keySet()
            .removeIf(
                groupId -> {
                  Replica replica = machine.findReplica(groupId);
                  return replica == null || GroupReplacer.getAppliedIndex(replica) == 0;
                });
      }
    }

    /**
     * A step starts with each change of the coordinator's map or type of call, and after {@code
     * roundsPerStep} rounds of calls without one.
     */
    private void watchSteps(SimulatedMachine coordinator) {
      simulation
          .environment
          .network()
          .addRule(
              (source, _, type) -> {
                if (stepIndex < faultStepIndex
                    && type.matches("RecoveryRequest|Handoff(Stage|Chunk|Activate)")
                    && source.equals(coordinator.getAddress())
                    && coordinator.isReady()
                    && coordinator.getNode().getContext().map().getRecovery().isRunning()
                    && events.getNowNanos() > stepNanos) {
                  stepNanos = events.getNowNanos();
                  if (startsStep(coordinator, type) && ++stepIndex == faultStepIndex) {
                    events.schedule(0, () -> injectFault(coordinator));
                  }
                }
                return 0;
              },
              FOREVER_NANOS);
    }

    private boolean startsStep(SimulatedMachine coordinator, String type) {
      ClusterMap map = coordinator.getNode().getContext().map();
      List<Object> newPhase =
          List.of(
              type,
              map.getRecovery().version(),
              map.getActivePlacements().stream().map(Placement::version).toList());
      roundCount = newPhase.equals(phase) ? roundCount + 1 : 0;
      phase = newPhase;
      return roundCount % roundsPerStep == 0;
    }

    private void injectFault(SimulatedMachine coordinator) {
      if (loss != Loss.NO_NODE) {
        SimulatedMachine lostMachine =
            events.chooseElement(
                remainingMachines.stream()
                    .filter(machine -> machine.equals(coordinator) == (loss == Loss.COORDINATOR))
                    .toList());
        remainingMachines.remove(lostMachine);
        lostMachine.crash(FOREVER_NANOS, /* isPowerLoss= */ true);
      }
      coordinator.crash(SECONDS.toNanos(1), /* isPowerLoss= */ true);
    }

    private boolean runRecovery(SimulatedMachine coordinator) {
      Message request = new RecoverRequest(++runId, false, true, true);
      while (true) {
        var reply = new CompletableFuture<Message>();
        simulation.operator.call(coordinator.getAddress(), request, reply::complete);
        events.runUntil(reply::isDone, MINUTES.toNanos(1));
        lastReply = reply.join().toString();
        if (!(reply.join() instanceof RecoverReply(RecoveryReport report))) {
          return false;
        }
        if (report.state() == State.SUCCEEDED || report.state() == State.FAILED) {
          return report.state() == State.SUCCEEDED;
        }
        request = new RecoverPoll(runId);
        events.runFor(MILLISECONDS.toNanos(100));
      }
    }

    private void checkRows() {
      Map<Long, Row> rowsById = readLeaders(/* readsCells= */ false);
      assertThat(readLeaders(/* readsCells= */ true))
          .as(description)
          .usingRecursiveComparison()
          .isEqualTo(rowsById);
      List<Knowledge> knowledge =
          remainingMachines.stream()
              .flatMap(machine -> requireNonNull(knowledgeByMachine.get(machine)).values().stream())
              .toList();
      for (long id : simulation.workload.getVectorsById().keySet()) {
        Row row = rowsById.get(id);
        long newestVersion =
            knowledge.stream()
                .flatMap(each -> each.replica().rows().stream())
                .filter(each -> each.id() == id)
                .mapToLong(Row::version)
                .max()
                .orElse(0);
        String subject = "%s id=%d newestVersion=%d".formatted(description, id, newestVersion);
        if (row == null) {
          Row latest = latestRowsById.get(id);
          assertThat(latest == null || latest.version() > newestVersion)
              .as(subject + " is absent")
              .isTrue();
          continue;
        }
        assertThat(allRows)
            .as(subject)
            .anyMatch(each -> hasSameKey(each, row) && Arrays.equals(each.vector(), row.vector()));
        assertThat(row.version()).as(subject).isGreaterThanOrEqualTo(newestVersion);
        assertThat(knowledge.stream().flatMap(each -> each.removedRows().stream()))
            .as(subject + " has returned")
            .noneMatch(each -> hasSameKey(each, row));
      }
    }

    /** Returns the rows of all cells or all ID shards, from the replica that has applied most. */
    private Map<Long, Row> readLeaders(boolean readsCells) {
      int dimension = simulation.environment.parameters().settings().dimension();
      var rowsById = new TreeMap<Long, Row>();
      for (long groupId : simulation.cluster.getPlacements().keySet()) {
        if (readsCells ? Ids.isCell(groupId) : Ids.isShard(groupId)) {
          Replica replica =
              remainingMachines.stream()
                  .flatMap(machine -> machine.getReplicas().stream())
                  .filter(each -> each.getGroupId() == groupId)
                  .max(Comparator.comparingLong(GroupReplacer::getAppliedIndex))
                  .orElseThrow();
          for (Row row : ReplicaRows.readReplica(replica, dimension).rows()) {
            assertThat(rowsById.put(row.id(), row)).as(description).isNull();
          }
        }
      }
      return rowsById;
    }

    private static boolean hasSameKey(Row first, Row second) {
      return first.id() == second.id() && first.version() == second.version();
    }

    private static long[] getLeafIds(Replica replica) {
      return replica.getMachine() instanceof Cell cell ? cell.getRegions().leafIds() : new long[0];
    }
  }
}
