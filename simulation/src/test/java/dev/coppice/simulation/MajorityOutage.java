package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.Operator.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks promises 4 and 5 while a group has no majority. It stops a majority of one group's voters,
 * derives which groups that stops, and predicts the outcome of each request from the groups that
 * the request needs.
 */
final class MajorityOutage {
  /** The other groups elect their leaders within this time. */
  private static final long SETTLE_NANOS = SECONDS.toNanos(2);

  /** Covers the settling and two rounds of requests that take their whole timeout. */
  private static final long OUTAGE_NANOS = SECONDS.toNanos(23);

  private static final int REQUEST_COUNT = 16;
  private static final DurationRange ACTIVITY_INTERVAL = new DurationRange(50, 500);

  private final Simulation simulation;
  private final Workload workload;
  private final Coverage coverage;
  private final Set<Long> lostGroupIds = new TreeSet<>();

  /** The tree at the start. The leaves of the lost cells cannot change during the outage. */
  private final RoutingTree tree;

  /** A target's query loops still answer probes and scans, although no write can commit. */
  private boolean mayLostCellsServeReads;

  private MajorityOutage(Simulation simulation) {
    this.simulation = simulation;
    workload = simulation.workload;
    coverage = simulation.environment.coverage();
    for (int count = 0; count < 4; count++) {
      simulation.operator.sendOrder(Order.SPLIT);
      simulation.events.runFor(simulation.events.drawNanos(ACTIVITY_INTERVAL));
    }
    simulation.convergence.waitUntilConverged();
    tree = simulation.copyRoutingTree();
  }

  static void stopCell(Simulation simulation) {
    var outage = new MajorityOutage(simulation);
    outage.run(simulation.events.chooseElement(simulation.cluster.getCellPlacements()).groupId());
  }

  static void stopDirectory(Simulation simulation) {
    new MajorityOutage(simulation).run(Ids.DIRECTORY);
  }

  private void run(long groupId) {
    stopMajority(groupId);
    simulation.events.runFor(SETTLE_NANOS);
    for (int count = 0; count < REQUEST_COUNT; count++) {
      Query query = workload.createQuery();
      workload.chooseClient().search(query, result -> checkSearch(query, result));
    }
    workload.takeFailure();
    for (long id : workload.drawIds(REQUEST_COUNT, workload.getVectorsById().size())) {
      boolean isDelete = simulation.events.getRandom().nextInt(4) == 0;
      workload
          .chooseClient()
          .write(new long[] {id}, workload.createVectors(isDelete ? 0 : 1), this::checkWrite);
    }
    workload.takeFailure();
    if (lostGroupIds.equals(Set.of(Ids.DIRECTORY))) {
      // Routes go stale, and the nodes must repair them among themselves.
      workload.start(ACTIVITY_INTERVAL);
      simulation.operator.start(List.of(Order.SPLIT, Order.MERGE), ACTIVITY_INTERVAL);
      simulation.events.runFor(SECONDS.toNanos(3));
      simulation.operator.stop();
      workload.stop();
      workload.requireSuccess("while only the directory had no majority");
      coverage.increment("outages_of_directory_alone");
    }
  }

  private void stopMajority(long groupId) {
    SimulatedCluster cluster = simulation.cluster;
    Map<Long, Placement> placements = cluster.getPlacements();
    var voters = new ArrayList<>(cluster.getVoters(requireNonNull(placements.get(groupId))));
    List<SimulatedMachine> targets = voters.subList(0, voters.size() / 2 + 1);
    // Half of the runs look for targets that stop no other group.
    int attemptCount = simulation.events.getRandom().nextBoolean() ? 1 : 20;
    for (int attempt = 0; attempt < attemptCount && lostGroupIds.size() != 1; attempt++) {
      Collections.shuffle(voters, simulation.events.getRandom());
      lostGroupIds.clear();
      for (Placement placement : placements.values()) {
        long lostCount = cluster.getVoters(placement).stream().filter(targets::contains).count();
        if (2 * lostCount >= placement.voterNodeIds().length) {
          lostGroupIds.add(placement.groupId());
        }
      }
    }
    simulation.environment.writeTrace("lostGroupIds=" + lostGroupIds);
    List<Fault> faults = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE);
    for (SimulatedMachine target : targets) {
      simulation.faults.injectFault(simulation.events.chooseElement(faults), target, OUTAGE_NANOS);
      mayLostCellsServeReads |= target.getProcess().hasOnlyOwnerPaused();
    }
  }

  private void checkSearch(Query query, @Nullable SearchResult result) {
    double squaredRadius =
        workload.getVectorsById().values().stream()
            .mapToDouble(vector -> Distance.computeSquaredDistance(query.vector(), vector))
            .sorted()
            .skip(query.k() - 1L)
            .findFirst()
            .orElse(Double.POSITIVE_INFINITY);
    var neededLabels = new TreeSet<Long>();
    tree.findLeaves(query.vector(), squaredRadius, (leaf, _) -> neededLabels.add(leaf.owner()));
    neededLabels.retainAll(lostGroupIds);
    boolean isExpected =
        switch (result) {
          case SearchResult.Exact _ -> neededLabels.isEmpty() || mayLostCellsServeReads;
          case SearchResult.Partial partial ->
              !neededLabels.isEmpty()
                  && (partial.missingCells().containsAll(neededLabels) || mayLostCellsServeReads)
                  && lostGroupIds.containsAll(partial.missingCells());
          case null -> !neededLabels.isEmpty() && !query.allowPartial();
        };
    if (!isExpected) {
      throw new AssertionError(
          "a query with allowPartial=%b needs the lost cells %s of %s, but got result=%s"
              .formatted(query.allowPartial(), neededLabels, lostGroupIds, result));
    }
    coverage.increment(
        switch (result) {
          case SearchResult.Exact _ -> "outage_searches_exact";
          case SearchResult.Partial _ -> "outage_searches_partial";
          case null -> "outage_searches_failed";
        });
  }

  private void checkWrite(WriteRequest write) {
    long id = write.ids()[0];
    boolean isShardLost = lostGroupIds.contains(workload.getShardGroupId(id));
    boolean isCellLost =
        isInLostCell(requireNonNull(workload.getVectorsById().get(id)))
            || (write.vectors().length > 0 && isInLostCell(write.vectors()));
    if (write.error().isEmpty() == (isShardLost || isCellLost)) {
      throw new AssertionError(
          "a write with isShardLost=%b and isCellLost=%b has error='%s'"
              .formatted(isShardLost, isCellLost, write.error()));
    }
    if (isShardLost) {
      coverage.increment("outage_writes_without_shard");
    } else if (isCellLost) {
      // After an attempt at an unresponsive node the client reports "unknown". The shard must have
      // refused
      // the write all the same.
      coverage.increment(
          write.refusedIds().length > 0 ? "outage_writes_refused" : "outage_writes_unknown");
      workload.getHistory().markRefused(write);
    } else {
      coverage.increment("outage_writes_acknowledged");
    }
  }

  private boolean isInLostCell(float[] vector) {
    return lostGroupIds.contains(tree.findLeaf(vector).owner());
  }
}
