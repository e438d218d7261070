package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.stream.IntStream;

/**
 * A hotspot from many clients, on {@link MeteredHost}s.
 *
 * <p>At full size 2,000 clients send 100,000 queries/s and 5,000 writes/s to one cell. A {@code
 * costFactor} multiplies the costs and divides the number of clients, which keeps the utilization
 * and saves events. Fewer servers get fewer clients. {@code main SERVERS COST_FACTOR SEED} prints
 * one line per second.
 */
final class HotspotSimulation {
  private static final int FULL_SERVER_COUNT = 128;
  private static final int FULL_CLUSTER_COUNT = 40;
  private static final int FULL_CLIENT_COUNT = 2000;
  private static final double HOT_QUERIES_PER_CLIENT = 50;
  private static final double HOT_WRITES_PER_CLIENT = 2.5;
  private static final double UNIFORM_QUERIES_PER_CLIENT = 10;

  final MeteredCluster cluster;

  HotspotSimulation(int serverCount, int costFactor, long seed) {
    this(serverCount, costFactor, seed, /* warmUpSeconds= */ 12);
  }

  /** Forms and fills the cluster, and starts the uniform load. */
  HotspotSimulation(int serverCount, int costFactor, long seed, int warmUpSeconds) {
    int clientCount = FULL_CLIENT_COUNT * serverCount / FULL_SERVER_COUNT / costFactor;
    int clusterCount = FULL_CLUSTER_COUNT * serverCount / FULL_SERVER_COUNT;
    cluster = new MeteredCluster(serverCount, clientCount, clusterCount, true, seed);
    cluster.repeat(UNIFORM_QUERIES_PER_CLIENT, () -> cluster.search(cluster.chooseCluster()));
    cluster.events.runFor(SECONDS.toNanos(warmUpSeconds));
    cluster.setCostFactor(costFactor);
    cluster.runSecond();
  }

  public static void main(String[] arguments) {
    var simulation =
        new HotspotSimulation(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Long.parseLong(arguments[2]));
    System.out.println(simulation.runSecond());
    simulation.startHotQueries();
    simulation.cluster.repeat(HOT_WRITES_PER_CLIENT, () -> simulation.cluster.upsert(0));
    IntStream.range(0, 10).forEach(_ -> System.out.println(simulation.runSecond()));
  }

  void startHotQueries() {
    cluster.repeat(HOT_QUERIES_PER_CLIENT, () -> cluster.search(0));
  }

  MeteredCluster.Second runSecond() {
    return cluster.runSecond();
  }
}
