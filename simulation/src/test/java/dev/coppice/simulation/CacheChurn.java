package dev.coppice.simulation;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.random.RandomGenerator;

/**
 * Keeps caches of all cells, whatever their load, and changes their sets at random. The sets may
 * name voters and absent nodes, and change their order, as those of a planner would not.
 */
final class CacheChurn {
  private static final DurationRange INTERVAL = new DurationRange(20, 300);
  private static final int ROUNDS_PER_CHANGE = 30;

  private final EventQueue events;
  private final SimulatedCluster cluster;
  private boolean isRunning;

  CacheChurn(EventQueue events, SimulatedCluster cluster) {
    this.events = events;
    this.cluster = cluster;
  }

  void start() {
    if (!isRunning) {
      isRunning = true;
      runRound();
    }
  }

  /** Leaves the present sets to the planner. */
  void stop() {
    isRunning = false;
  }

  private void runRound() {
    if (!isRunning) {
      return;
    }
    events.schedule(events.drawNanos(INTERVAL), this::runRound);
    SimulatedMachine leader = cluster.findLeader(Ids.DIRECTORY);
    if (leader == null) {
      return;
    }
    for (Placement cell : cluster.getCellPlacements()) {
      if (leader.getNode().getContext().map().getCacheNodeIds(cell.groupId()).length == 0
          || events.getRandom().nextInt(ROUNDS_PER_CHANGE) == 0) {
        long[] nodeIds = chooseNodes();
        leader.getProcess().execute(() -> setCaches(leader, cell.groupId(), nodeIds));
      }
    }
  }

  private long[] chooseNodes() {
    RandomGenerator random = events.getRandom();
    var machines = new ArrayList<>(cluster.getReadyMachines());
    if (random.nextInt(4) == 0) {
      Collections.shuffle(machines, random);
    }
    return machines.stream()
        .filter(_ -> random.nextInt(8) > 0)
        .mapToLong(SimulatedMachine::getNodeId)
        .toArray();
  }

  static void setCaches(SimulatedMachine machine, long label, long[] nodeIds) {
    Replica replica = machine.findReplica(Ids.DIRECTORY);
    if (replica != null && replica.getLeaderRole() instanceof DirectoryLeader directory) {
      directory.setCaches(label, nodeIds);
    }
  }
}
