package dev.coppice.server.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.geometry.partition.PointSample;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.partition.RebuildPlan;
import dev.coppice.geometry.partition.RebuildPlanner;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.TreeEstimate;
import dev.coppice.planner.message.Operation.EstimateTree;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.HandoffMessage.PointSampleReply;
import dev.coppice.server.message.HandoffMessage.PointSampleRequest;
import dev.coppice.server.message.HandoffMessage.StartRebuild;
import dev.coppice.server.message.LeaderRequest;
import dev.coppice.server.runtime.NodeContext;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries out one {@link EstimateTree} on the directory's leader. It measures the cost of the tree
 * on queries that the cells sample. If that is high, it plans a tree for a sample of their points,
 * and starts a rebuild if the same queries show a gain. It holds only soft state.
 */
final class TreeEstimator {
  private static final String TASK_NAME = "the estimate of a tree";
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long START_RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_START_ATTEMPT_COUNT = 100;
  private static final int MAX_CALL_COUNT = 8;

  /** A sample may lack one of this many cells, because some always fail in a large cluster. */
  private static final int CELLS_PER_MISSING_SAMPLE = 50;

  /** The share of the heap that a plan may take, and that on a node without other replicas. */
  private static final double HEAP_SHARE = 0.2;

  private static final double DEDICATED_HEAP_SHARE = 0.7;

  /** What a plan needs per sampled row, beside two copies of the vector. */
  private static final int PLAN_BYTES_PER_ROW = 1000;

  private record CostedPlan(RebuildPlan plan, double cost) {}

  private final NodeContext context;
  private final EstimateTree order;
  private final int collectionId;
  private final long startImportId;

  /** Any thread may call it. */
  private final BooleanSupplier isClosed;

  private final Consumer<TreeEstimate> onEnded;
  private List<QueryBall> queries = List.of();
  private double cost;
  private boolean isEnded;

  TreeEstimator(
      NodeContext context,
      EstimateTree order,
      BooleanSupplier isClosed,
      Consumer<TreeEstimate> onEnded) {
    this.context = context;
    this.order = order;
    this.isClosed = isClosed;
    this.onEnded = onEnded;
    collectionId = Ids.getCollectionId(order.groupId());
    startImportId = getImport().id();
  }

  void start() {
    runIfOpen(
        () -> new SampleCollector(0, RebuildPlanner.QUERY_COUNT, this::measureCost).sendRequests());
  }

  private RoutingTree getTree() {
    return context.map().getTree(collectionId);
  }

  private BulkImport getImport() {
    CollectionRecord record = context.map().getCollections().findRecord(collectionId);
    return record == null ? BulkImport.NONE : record.getImport();
  }

  private void measureCost(List<PointSample> samples) {
    queries = samples.stream().flatMap(sample -> sample.queries().stream()).toList();
    runOnTree(
        tree -> Optional.of(RebuildPlanner.computeCost(tree, queries)),
        result -> {
          cost = result.orElseThrow();
          if (cost >= order.minCost() || order.isForced()) {
            new SampleCollector(computeSampleSize(), 0, this::planTree).sendRequests();
          } else {
            endEstimate(TreeEstimate.Outcome.MEASURED, cost);
          }
        });
  }

  private int computeSampleSize() {
    long rowBytes = 2L * Float.BYTES * getTree().getDimension() + PLAN_BYTES_PER_ROW;
    boolean isDedicated =
        context.map().getActivePlacements().stream()
            .noneMatch(each -> each.groupId() != Ids.DIRECTORY && each.hasNode(context.nodeId()));
    double heapShare = isDedicated ? DEDICATED_HEAP_SHARE : HEAP_SHARE;
    return (int)
        Math.min(
            heapShare * Runtime.getRuntime().maxMemory() / rowBytes,
            BulkPlanner.getSampleSize(
                order.pointCount(),
                (int) Math.ceil(BulkPlanner.PLANNED_FILL * order.maxPointCount())));
  }

  private void planTree(List<PointSample> samples) {
    long pointCount = samples.stream().mapToLong(PointSample::pointCount).sum();
    var random = new SplittableRandom(context.scheduler().getRandom().nextLong());
    runOnTree(
        tree ->
            RebuildPlanner.planRebuild(
                    tree, concatenatePoints(samples), pointCount, order.maxPointCount(), random)
                .map(
                    plan ->
                        new CostedPlan(
                            plan, RebuildPlanner.computeCost(tree.getDimension(), plan, queries))),
        result -> {
          if (result.isPresent()
              && (order.isForced() || cost >= RebuildPlanner.MIN_COST_RATIO * result.get().cost)) {
            startRebuild(result.get(), MAX_START_ATTEMPT_COUNT);
          } else {
            endEstimate(TreeEstimate.Outcome.DECLINED, result.map(CostedPlan::cost).orElse(cost));
          }
        });
  }

  /** Empties {@code samples}, so that the plan holds one copy of the points less. */
  private static float[] concatenatePoints(List<PointSample> samples) {
    var points =
        FloatBuffer.allocate(samples.stream().mapToInt(each -> each.points().length).sum());
    samples.forEach(each -> points.put(each.points()));
    samples.clear();
    return points.array();
  }

  /** The owner of the tree's last leaf is the only cell that can change the root. */
  private void startRebuild(CostedPlan plan, int remainingAttemptCount) {
    TreeNode node = requireNonNull(getTree().getNode(TreeNode.ROOT_ID));
    // An import has replaced the sampled points, and cannot fill a tree that has a successor.
    if (node.hasSuccessor()
        || remainingAttemptCount == 0
        || getImport().id() != startImportId
        || getImport().isRunning()) {
      endEstimate(
          node.hasSuccessor() ? TreeEstimate.Outcome.STARTED : TreeEstimate.Outcome.FAILED,
          plan.cost);
      return;
    }
    while (!node.isLeaf()) {
      node = requireNonNull(getTree().getNode(node.firstChildId() + node.getChildCount() - 1));
    }
    callCell(
        new StartRebuild(node.owner(), plan.plan, startImportId),
        reply -> {
          if (reply.equals(new HandoffReply(HandoffStatus.ACCEPTED))) {
            endEstimate(TreeEstimate.Outcome.STARTED, plan.cost);
          } else if (reply instanceof HandoffReply) {
            context
                .scheduler()
                .schedule(
                    START_RETRY_NANOS,
                    () -> runIfOpen(() -> startRebuild(plan, remainingAttemptCount - 1)));
          } else {
            startRebuild(plan, 0);
          }
        });
  }

  /**
   * Runs {@code task} on a copy of the tree. A pool of one thread, which inherits the worker's low
   * priority, keeps its parallel streams on one core. A plan can take minutes, and a node that
   * stops waits for its workers, so the worker abandons it when this leader closes.
   */
  private <T> void runOnTree(
      Function<RoutingTree, Optional<T>> task, Consumer<Optional<T>> onDone) {
    int dimension = getTree().getDimension();
    List<TreeNode> nodes = getTree().getNodes();
    context
        .workers()
        .submitAdvisory(
            Workers.Lane.CLASSIFICATION,
            TASK_NAME,
            () -> {
              var pool = new ForkJoinPool(1);
              ForkJoinTask<Optional<T>> result =
                  pool.submit(() -> task.apply(RoutingTree.create(dimension, nodes)));
              pool.shutdown();
              while (!result.quietlyJoinUninterruptibly(100, MILLISECONDS)) {
                if (isClosed.getAsBoolean()) {
                  return Optional.<T>empty();
                }
              }
              return result.join();
            },
            result -> runIfOpen(() -> onDone.accept(result)),
            this::failEstimate);
  }

  private void callCell(LeaderRequest request, Consumer<Message> onReply) {
    context
        .caller()
        .callLeader(
            request.groupId(),
            () -> request,
            context.nanoTime() + CALL_TIMEOUT_NANOS,
            outcome -> runIfOpen(() -> onReply.accept(outcome.reply())));
  }

  private void runIfOpen(Runnable task) {
    if (!isEnded
        && !isClosed.getAsBoolean()
        && !context.workers().tryRunAdvisory(TASK_NAME, task)) {
      failEstimate();
    }
  }

  private void failEstimate() {
    runIfOpen(() -> endEstimate(TreeEstimate.Outcome.FAILED, cost));
  }

  private void endEstimate(TreeEstimate.Outcome outcome, double plannedCost) {
    isEnded = true;
    onEnded.accept(new TreeEstimate(order.groupId(), outcome, cost, plannedCost));
  }

  /** Asks each cell for its share of one sample. */
  private final class SampleCollector {
    private final long[] labels = getTree().findOwners(TreeNode.ROOT_ID);
    private final List<PointSample> samples = new ArrayList<>();
    private final double pointRate;
    private final double queryRate;
    private final Consumer<List<PointSample>> onCollected;
    private int requestCount;
    private int replyCount;

    SampleCollector(int pointCount, int queryCount, Consumer<List<PointSample>> onCollected) {
      this.onCollected = onCollected;
      pointRate = (double) pointCount / Math.max(1, order.pointCount());
      queryRate = (double) queryCount / Math.max(1, order.pointCount());
    }

    void sendRequests() {
      boolean hasFailed = replyCount - samples.size() > labels.length / CELLS_PER_MISSING_SAMPLE;
      if (replyCount == requestCount && (hasFailed || labels.length == 0)) {
        endEstimate(TreeEstimate.Outcome.FAILED, cost);
      } else if (replyCount == labels.length) {
        onCollected.accept(samples);
      }
      while (!hasFailed
          && requestCount < labels.length
          && requestCount - replyCount < MAX_CALL_COUNT) {
        callCell(
            new PointSampleRequest(labels[requestCount++], pointRate, queryRate),
            reply -> context.scheduler().defer(() -> runIfOpen(() -> recordReply(reply))));
      }
    }

    private void recordReply(Message reply) {
      replyCount++;
      if (reply instanceof PointSampleReply(PointSample sample)) {
        samples.add(sample);
      }
      sendRequests();
    }
  }
}
