package dev.coppice.server.handoff;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.runtime.NodeContext;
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
