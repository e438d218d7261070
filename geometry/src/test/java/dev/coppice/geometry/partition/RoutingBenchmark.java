package dev.coppice.geometry.partition;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.SyntheticData.Family;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of routing on a tree of the shape that a bulk import gives, built from the
 * true clusters: one ball per cluster for {@code blobs}, and scene centers above cluster centers
 * for {@code drives}. Each cluster is then cut in two.
 *
 * <p>Arguments: {@code blobs|drives CLUSTER_COUNT}.
 */
final class RoutingBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int DIMENSION = SyntheticData.DIMENSION;
  private static final int QUERY_COUNT = 20_000;

  /** The clusters of 50,000 points on a node that stores 22.5 million. */
  private static final int HOSTED_CLUSTER_COUNT = 450;

  /** Radii as multiples of the mean distance of a cluster's points from its center. */
  private static final double BALL_RATIO = 2.55;

  private static final double BLOBS_QUERY_RATIO = 1.05;
  private static final double DRIVES_QUERY_RATIO = 0.5;

  private record Cluster(int index, float[] center, double spread) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Family family;
  private final SyntheticData data;
  private final List<Cluster> clusters;
  private final List<TreeNode> nodes = new ArrayList<>();
  private long nextId = 1;

  private RoutingBenchmark(Family family, int clusterCount) {
    this.family = family;
    data = new SyntheticData(family, clusterCount, random);
    clusters = IntStream.range(0, clusterCount).mapToObj(this::fitCluster).toList();
    if (family == Family.BLOBS) {
      List<Cluster> sorted =
          clusters.stream().sorted(Comparator.comparingDouble(Cluster::spread)).toList();
      double[] radii = sorted.stream().mapToDouble(each -> BALL_RATIO * each.spread()).toArray();
      cutClusters(addNode(0, new Division.Balls(concatenateCenters(sorted), radii)), sorted);
    } else {
      addScenes();
    }
  }

  public static void main(String[] arguments) {
    System.out.println(String.join(" ", arguments));
    new RoutingBenchmark(
            Family.valueOf(arguments[0].toUpperCase(Locale.ROOT)), Integer.parseInt(arguments[1]))
        .run();
  }

  private void run() {
    List<QueryBall> anyQueries = createQueries(() -> random.nextInt(clusters.size()));
    int[] hosted = random.ints(HOSTED_CLUSTER_COUNT, 0, clusters.size()).toArray();
    IntSupplier hostedCluster = () -> hosted[random.nextInt(hosted.length)];
    RoutingTree tree = new RoutingTree(DIMENSION);
    Consumer<QueryBall> routeInClient = query -> tree.findLikelyLeaf(query.center());
    long[] leafCount = {0};
    Consumer<QueryBall> routeInCoordinator =
        query -> {
          tree.findLeaf(query.center());
          tree.findLeaves(
              query.center(), query.radius() * query.radius(), (_, _) -> leafCount[0]++);
        };
    measure(
        "merge %d nodes and route once".formatted(nodes.size()),
        anyQueries.subList(0, 1),
        routeInClient.andThen(_ -> tree.merge(nodes)).andThen(routeInClient));
    for (int run = 0; run < 3; run++) {
      measure("client", anyQueries, routeInClient);
    }
    measure("coordinator, all clusters, empty cache", anyQueries, routeInCoordinator);
    System.out.printf("  leaves per query: %.2f%n", (double) leafCount[0] / QUERY_COUNT);
    for (int run = 0; run < 4; run++) {
      measure("coordinator, hosted clusters", createQueries(hostedCluster), routeInCoordinator);
    }
    long correctCount =
        anyQueries.stream()
            .filter(
                query -> tree.findLikelyLeaf(query.center()).equals(tree.findLeaf(query.center())))
            .count();
    System.out.printf("  correct client guesses: %.2f%%%n", 100.0 * correctCount / QUERY_COUNT);
    Consumer<QueryBall> addBall =
        query -> {
          float[] center = data.samplePoint(random);
          center[0] += 1000;
          TreeNode leaf = tree.findLikelyLeaf(center);
          Division ball = new Division.Balls(center, new double[] {0.01});
          tree.merge(List.of(new TreeNode(leaf.id(), leaf.version() + 1, 1, ball, nextId)));
          nextId += 2;
        };
    measure("add a ball and route", anyQueries.subList(0, 200), addBall.andThen(routeInClient));
  }

  private static void measure(String name, List<QueryBall> queries, Consumer<QueryBall> route) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    queries.forEach(route);
    System.out.printf(
        "  %s: %.1f us%n",
        name, (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / queries.size());
  }

  private List<QueryBall> createQueries(IntSupplier chooseCluster) {
    double ratio = family == Family.BLOBS ? BLOBS_QUERY_RATIO : DRIVES_QUERY_RATIO;
    return IntStream.generate(chooseCluster)
        .limit(QUERY_COUNT)
        .mapToObj(
            cluster ->
                new QueryBall(
                    data.samplePoint(cluster, random),
                    ratio * clusters.get(cluster).spread(),
                    true))
        .toList();
  }

  private Cluster fitCluster(int index) {
    List<float[]> points =
        Stream.generate(() -> data.samplePoint(index, random)).limit(32).toList();
    float[] center = Vectors.computeMean(points);
    double[] distances =
        points.stream()
            .mapToDouble(point -> Math.sqrt(Distance.computeSquaredDistance(center, point)))
            .sorted()
            .toArray();
    return new Cluster(index, center, distances[distances.length / 2]);
  }

  private void addScenes() {
    List<List<Cluster>> scenes =
        IntStream.range(0, SyntheticData.SCENE_COUNT)
            .mapToObj(
                scene ->
                    clusters.stream().filter(each -> data.getScene(each.index()) == scene).toList())
            .filter(scene -> scene.size() > 1)
            .toList();
    List<float[]> sceneCenters =
        scenes.stream()
            .map(scene -> Vectors.computeMean(scene.stream().map(Cluster::center).toList()))
            .toList();
    long id =
        addNode(0, new Division.NearestCenter(Vectors.concatenate(sceneCenters), scenes.size()));
    for (List<Cluster> scene : scenes) {
      Division division = new Division.NearestCenter(concatenateCenters(scene), scene.size());
      cutClusters(addNode(id++, division), scene);
    }
  }

  private void cutClusters(long firstId, List<Cluster> children) {
    for (int index = 0; index < children.size(); index++) {
      int cluster = children.get(index).index();
      List<float[]> centers =
          List.of(data.samplePoint(cluster, random), data.samplePoint(cluster, random));
      long id =
          addNode(firstId + index, new Division.NearestCenter(Vectors.concatenate(centers), 2));
      nodes.add(TreeNode.createLeaf(id, 1));
      nodes.add(TreeNode.createLeaf(id + 1, 1));
    }
  }

  /** Adds an inner node, and returns the id of its first child. */
  private long addNode(long id, Division division) {
    long firstChildId = nextId;
    nodes.add(new TreeNode(id, 1, 1, division, firstChildId));
    nextId += division.getChildCount();
    return firstChildId;
  }

  private static float[] concatenateCenters(List<Cluster> clusters) {
    return Vectors.concatenate(clusters.stream().map(Cluster::center).toList());
  }
}
