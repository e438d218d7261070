package dev.coppice.simulation;

import static dev.coppice.simulation.Scenario.Requirement.AVAILABILITY;
import static dev.coppice.simulation.Scenario.Requirement.DRIFT;
import static dev.coppice.simulation.Scenario.Requirement.EXPENSIVE_SCANS;
import static dev.coppice.simulation.Scenario.Requirement.LONG_LOG;
import static dev.coppice.simulation.Scenario.Requirement.LOW_LATENCY;
import static dev.coppice.simulation.Scenario.Requirement.MANY_POINTS;
import static dev.coppice.simulation.Scenario.Requirement.NO_PLANNER_CHURN;
import static dev.coppice.simulation.Scenario.Requirement.PRODUCTION_SIZE;

import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * What happens between the start of a cluster and its recovery. Each script describes a kind of
 * failure, and leaves its targets, timing and traffic to the seed.
 */
@SuppressWarnings("ImmutableEnumChecker") // The scripts are static methods and the sets are fixed.
enum Scenario {
  RANDOM_FAULTS(250, 1, RandomFaultScripts::injectAnyFaults),
  POWER_CUTS(50, 1, RandomFaultScripts::cutPower),
  LATE_MESSAGES(50, 3, RandomFaultScripts::delayMessages),
  LATE_RETRY(20, 3, LateWriteScripts::delayFirstAttempt),
  ABANDONED_WRITE(10, 3, LateWriteScripts::delayAllAttempts),
  DEPOSED_SHARD_LEADER(20, 4, LateWriteScripts::resumeDeposedShardLeader),
  CLOCK_FAULTS(100, 4, ClockScripts::disturbClocks),
  CORRUPTION(40, 3, RandomFaultScripts::corruptFile),
  BULK_IMPORT(15, 3, RandomFaultScripts::partitionForImport),
  NODE_REPLACEMENT(15, 3, RandomFaultScripts::replaceNode),
  FAULT_AT_STEP(185, 4, RebalancingScripts::injectFaultsAtStep),
  REQUESTS_AT_STEPS(40, 3, RebalancingScripts::sendRequestsAtSteps, AVAILABILITY, LOW_LATENCY),
  MOVING_POINTS(60, 3, RebalancingScripts::movePointsDuringHandoffs, AVAILABILITY),
  LOST_DEPARTURES(10, 5, RebalancingScripts::movePointsWhileDeparturesAreLost),
  DRIFTING_CLUSTERS(10, 3, RebalancingScripts::replaceClusters, DRIFT, MANY_POINTS),
  REBUILD_FAULTS(30, 3, RebuildScripts::rebuildDuringFaults),
  REBUILD_QUERIES(15, 3, RebuildScripts::rebuildDuringSlowQueries),
  OVERLAPPING_ORDERS(30, 4, RebalancingScripts::sendOverlappingOrders, AVAILABILITY, LOW_LATENCY),
  SPLIT_BURST(2, 3, RebalancingScripts::splitWithSlowFollower, AVAILABILITY, LONG_LOG, MANY_POINTS),
  STALLED_COPY(2, 4, RebalancingScripts::stallCopy, AVAILABILITY, NO_PLANNER_CHURN),
  STEADY_STATE(10, 3, RebalancingScripts::waitForSteadyState, AVAILABILITY, NO_PLANNER_CHURN),
  HOT_CELL(6, 4, RebalancingScripts::overloadCell, EXPENSIVE_SCANS),
  CACHE_FAULTS(40, 9, CacheScripts::failSourcesInTurn),
  LAGGING_CACHES(20, 7, CacheScripts::delayPulls, AVAILABILITY),
  CACHED_MOVING_POINTS(20, 7, CacheScripts::movePointsThroughCaches, AVAILABILITY),
  REPLACED_CACHES(10, 7, CacheScripts::replaceCachesDuringSlowQueries),
  CUT_OFF_REPLICA(60, 3, ReplicaScripts::cutOffReplica),
  LAGGING_REPLICAS(30, 3, ReplicaScripts::delayEachReplica),
  STALE_REPLICA(20, 3, ReplicaScripts::restartStaleReplica),
  LOST_DISK(40, 3, ReplicaScripts::loseDiskWhileReplicaLags, NO_PLANNER_CHURN),
  HIDDEN_ROLLBACK(20, 3, ReplicaScripts::restoreDiskWhileVoterIsAbsent, NO_PLANNER_CHURN),
  NEW_CELL(30, 2, NewGroupScripts::failVoterOfNewCell, NO_PLANNER_CHURN),
  MISSED_CELL(10, 4, NewGroupScripts::restartAfterVoterMissedCreation, NO_PLANNER_CHURN),
  FORGOTTEN_CELL(20, 3, NewGroupScripts::restoreDiskFromBeforeCell, NO_PLANNER_CHURN),
  RESTORED_DISKS(60, 2, RandomFaultScripts::restoreDisks),

  ABSENT_VOTER(20, 3, ReplicaScripts::restartWhileNodeIsDown, NO_PLANNER_CHURN),
  INTACT_RESTARTS(20, 3, IntactDiskScripts::restartBeforeDemotion, NO_PLANNER_CHURN),
  ROLLBACK_WITHOUT_REBOOT(20, 3, IntactDiskScripts::startOldDiskWithoutReboot, NO_PLANNER_CHURN),
  CHANGING_MACHINES(20, 3, IntactDiskScripts::changeMachines),
  STOP_TICKETS(10, 5, IntactDiskScripts::changeMachinesWithTickets),
  SINGLE_FAILURES(40, 3, AvailabilityScripts::failNodesInTurn, AVAILABILITY),
  CUT_LINKS(30, 3, AvailabilityScripts::cutLinksOfOneNode, AVAILABILITY),
  FULL_DISK(20, 3, AvailabilityScripts::fillOneDisk, AVAILABILITY),
  INVALID_VALUES(5, 1, AvailabilityScripts::sendInvalidValues, AVAILABILITY),
  CELL_OUTAGE(25, 5, MajorityOutage::stopCell, AVAILABILITY, NO_PLANNER_CHURN),
  DIRECTORY_OUTAGE(10, 9, MajorityOutage::stopDirectory, AVAILABILITY, NO_PLANNER_CHURN),
  LOST_CELL(15, 5, RepairScripts::loseCell),
  LOST_SHARD(4, 12, RepairScripts::loseShardOrDirectory),
  LOST_NODES(4, 3, RepairScripts::loseMostNodes),
  LOST_ACTIVE_VOTER(10, 3, RepairScripts::loseActiveVoter),
  HALTED_GROUP(10, 1, RepairScripts::haltGroup),
  /** Runs only by name, because one seed takes minutes. */
  LARGE_CLUSTER(0, 1000, RandomFaultScripts::injectAnyFaults, PRODUCTION_SIZE);

  /** What a scenario needs of the run. */
  enum Requirement {
    /** No request may fail, except those whose failure the script has taken. */
    AVAILABILITY,
    /** No node fails, so no request may wait for a timeout. */
    LOW_LATENCY,
    /** The planner issues no random operations. */
    NO_PLANNER_CHURN,
    /** Leaders retain enough entries that a healthy follower needs no snapshot. */
    LONG_LOG,
    MANY_POINTS,

    /** The points belong to clusters that replace each other. */
    DRIFT,
    /** The default number of ID shards, and about one cell per two nodes. */
    PRODUCTION_SIZE,
    /** A few hundred queries per second saturate a node. */
    EXPENSIVE_SCANS
  }

  private final int weight;
  private final int minNodeCount;
  private final Consumer<Simulation> script;
  private final Set<Requirement> requirements;

  Scenario(int weight, int minNodeCount, Consumer<Simulation> script, Requirement... requirements) {
    this.weight = weight;
    this.minNodeCount = minNodeCount;
    this.script = script;
    this.requirements = Set.of(requirements);
  }

  /** Returns the scenario of {@code seed}; each is as likely as its weight. */
  static Scenario chooseScenario(long seed) {
    int totalWeight = Arrays.stream(values()).mapToInt(scenario -> scenario.weight).sum();
    int remainingWeight = new SplittableRandom(~seed).nextInt(totalWeight);
    int index = 0;
    while (remainingWeight >= values()[index].weight) {
      remainingWeight -= values()[index++].weight;
    }
    return values()[index];
  }

  int getMinNodeCount() {
    return minNodeCount;
  }

  boolean hasRequirement(Requirement requirement) {
    return requirements.contains(requirement);
  }

  void runScript(Simulation simulation) {
    script.accept(simulation);
  }
}
