package dev.coppice.server.handoff;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.PointSample;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Snapshot;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.message.HandoffMessage.PointSampleRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a computation on a sample of a cell, off the owner thread. */
record CellSampler(NodeContext context, Cell cell) {
  /** A computation that may also search the snapshot that the sample was taken from. */
  interface Task<T> {
    Optional<T> compute(CellSample sample, Snapshot snapshot, RandomGenerator random);
  }

  /** Returns a supplier, for any thread, of a copy of the node's current routing tree. */
  Supplier<RoutingTree> captureTree() {
    List<TreeNode> nodes = context.map().getTree(cell.getCollection().id()).getNodes();
    int dimension = cell.getCollection().getRoutingDimension();
    return () -> RoutingTree.create(dimension, nodes);
  }

  /**
   * Samples up to {@code maxPointCount} points of the cell's current state. The result is empty if
   * the node's map still lacks the cell's paths, or if the task reads a damaged row; the replica is
   * then repaired.
   */
  <T> void submitTask(
      Workers.Lane lane, int maxPointCount, Task<T> task, Consumer<Optional<T>> onDone) {
    CellRegions regions = cell.getRegions();
    Optional<List<TreeNode>> pathNodes =
        regions.findCompletePaths(context.map().getTree(cell.getCollection().id()));
    if (pathNodes.isEmpty()) {
      context.scheduler().defer(() -> onDone.accept(Optional.empty()));
      return;
    }
    Snapshot snapshot = cell.getPoints().acquireSnapshot();
    List<QueryBall> queries = cell.getLoad().getQuerySample();
    var random = new SplittableRandom(context.scheduler().getRandom().nextLong());
    int dimension = cell.getCollection().getRoutingDimension();
    context
        .workers()
        .<Runnable>submit(
            lane,
            () -> {
              try {
                var sample =
                    new CellSample(
                        dimension,
                        pathNodes.get(),
                        regions.leafIds(),
                        snapshot.getRowCount(),
                        sampleRoutingVectors(snapshot, maxPointCount, random),
                        queries);
                Optional<T> result = task.compute(sample, snapshot, random);
                return () -> onDone.accept(result);
              } catch (CorruptSegmentException failure) {
                return () -> {
                  cell.reportCorruptFile(failure.getFileId());
                  onDone.accept(Optional.empty());
                };
              }
            },
            finish -> {
              snapshot.release();
              finish.run();
            });
  }

  /** Passes the cell's share of a rebuild's sample to {@code onDone}. */
  void samplePoints(PointSampleRequest request, Consumer<Optional<PointSample>> onDone) {
    // The ball of a query for one key is negligible beside the distances of keys.
    boolean hasKey = cell.getCollection().partitionKey() != null;
    submitTask(
        Workers.Lane.CLASSIFICATION,
        drawCount(
            request.pointRate(), cell.getPoints().getRowCount(), context.scheduler().getRandom()),
        (sample, snapshot, random) -> {
          int queryCount = hasKey ? 0 : drawCount(request.queryRate(), sample.pointCount(), random);
          return Optional.of(
              new PointSample(
                  sample.pointCount(),
                  sample.points(),
                  sampleQueries(snapshot, queryCount, random)));
        },
        onDone);
  }

  /** Rounds at random, because a cell's share can be less than one. */
  private static int drawCount(double rate, long rowCount, RandomGenerator random) {
    return (int) (Math.min(1, rate) * rowCount + random.nextDouble());
  }

  private static List<QueryBall> sampleQueries(
      Snapshot snapshot, int count, RandomGenerator random) {
    var searcher = new Searcher();
    var queries = new ArrayList<QueryBall>();
    float[] rows = snapshot.sampleVectors(count, random);
    for (int offset = 0; offset < rows.length; offset += snapshot.getDimension()) {
      float[] center = Arrays.copyOfRange(rows, offset, offset + snapshot.getDimension());
      var scan = new ScanQuery(center, BulkPlanner.NEIGHBOR_COUNT);
      double squaredRadius =
          searcher.search(snapshot, List.of(scan)).neighbors().getFirst().squaredRadius();
      if (Double.isFinite(squaredRadius)) {
        queries.add(new QueryBall(center, Math.sqrt(squaredRadius)));
      }
    }
    return queries;
  }

  private float[] sampleRoutingVectors(Snapshot snapshot, int maxCount, RandomGenerator random) {
    CollectionSpec collection = cell.getCollection();
    if (collection.partitionKey() == null) {
      return snapshot.sampleVectors(maxCount, random);
    }
    float[] vector = new float[collection.dimension()];
    return snapshot.sampleRows(
        maxCount,
        collection.getRoutingDimension(),
        random,
        cursor -> {
          cursor.copyVector(vector, 0);
          return collection.getRoutingVector(vector, cursor.getPayload());
        });
  }
}
