package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.StoreOptions;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.Scenario.Requirement;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The cluster and the data of one run. Each seed draws its own, because many small, different runs
 * reach more states than few large ones.
 *
 * @param maxClockDrift the largest relative error of the rate of a monotonic clock
 * @param nanosPerVector the CPU time that a node is charged per scanned vector
 * @param queryLoopCount the query loops of each node; 0 for nodes with one core
 */
record RunParameters(
    int nodeCount,
    int clientCount,
    int idCount,
    VectorDistribution distribution,
    Duration requestTimeout,
    double maxClockDrift,
    long nanosPerVector,
    ClusterSettings settings,
    NodeTuning tuning,
    PlannerOptions planner,
    int queryLoopCount) {
  private static final List<Integer> NODE_COUNTS =
      List.of(1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 7);
  private static final int LARGE_SHARD_COUNT = 64;
  private static final DurationRange CHURN_INTERVAL = new DurationRange(300, 2000);

  /** Two clocks then differ by at most 4%, within the 5% that the guarantees allow. */
  private static final double MAX_CLOCK_DRIFT = 0.02;

  private static final int QUERY_LOOP_COUNT = 3;

  static RunParameters drawParameters(
      Scenario scenario, boolean isMultiCore, RandomGenerator random) {
    int nodeCount;
    do {
      nodeCount = NODE_COUNTS.get(random.nextInt(NODE_COUNTS.size()));
    } while (nodeCount < scenario.getMinNodeCount() && scenario.getMinNodeCount() < 7);
    boolean isLarge = scenario.hasRequirement(Requirement.PRODUCTION_SIZE);
    int smallIdCount =
        scenario.hasRequirement(Requirement.MANY_POINTS) ? 200 : 24 << random.nextInt(3);
    int idCount = isLarge ? 4 * scenario.getMinNodeCount() : smallIdCount;
    var settings =
        new ClusterSettings(
            random.nextInt(10) == 0 ? random.nextInt(5, 20) : random.nextInt(1, 5),
            isLarge ? LARGE_SHARD_COUNT : random.nextInt(1, 4),
            isLarge ? 12 : Math.max(12, idCount / random.nextInt(1, 6)),
            true,
            // Clusters of earlier releases have stored either value, which must have no effect.
            /* isLeaseEnabled= */ random.nextBoolean(),
            /* isDiskTrusted= */ false);
    boolean hasChurn =
        !scenario.hasRequirement(Requirement.NO_PLANNER_CHURN) && random.nextInt(3) == 0;
    boolean mayFail = !scenario.hasRequirement(Requirement.AVAILABILITY);
    return new RunParameters(
        Math.max(nodeCount, scenario.getMinNodeCount()),
        random.nextInt(1, 4),
        idCount,
        scenario.hasRequirement(Requirement.DRIFT)
            ? VectorDistribution.DRIFTING
            : VectorDistribution.draw(random),
        Duration.ofSeconds(mayFail && random.nextBoolean() ? random.nextInt(2, 6) : 10),
        random.nextInt(4) == 0 ? MAX_CLOCK_DRIFT : 0.0005,
        scenario.hasRequirement(Requirement.EXPENSIVE_SCANS) ? MILLISECONDS.toNanos(1) / 5 : 1000,
        settings,
        drawTuning(scenario, random),
        PlannerOptions.createAccelerated()
            .withChurnInterval(hasChurn ? CHURN_INTERVAL.drawNanos(random) : 0),
        isMultiCore ? QUERY_LOOP_COUNT : 0);
  }

  /** Keeps the production timeouts, and shrinks the sizes so that a short run exceeds them. */
  private static NodeTuning drawTuning(Scenario scenario, RandomGenerator random) {
    long retainedBytes =
        scenario.hasRequirement(Requirement.LONG_LOG) ? 1 << 20 : 256 << random.nextInt(7);
    int walFileBytes = 2048 << random.nextInt(4);
    return new NodeTuning(
            NodeTuning.createDefault()
                .raft()
                .withByteLimits(1024, 4096, retainedBytes, Math.max(retainedBytes, 16384)),
            new StoreOptions(random.nextInt(8, 64), 128),
            walFileBytes,
            2L * walFileBytes,
            256 << random.nextInt(4),
            SECONDS.toNanos(1) / random.nextInt(1, 5),
            64L * walFileBytes)
        .withCacheFanOut(1);
  }
}
