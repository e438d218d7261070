package dev.coppice.index;

import java.util.SplittableRandom;

/**
 * Searches synthetic rows until the JIT compiler has compiled the scan. The rows and queries vary
 * in code width, boxes, deletions and radius, since a branch that is first taken later discards the
 * compiled code.
 */
final class WarmUp {
  /** Enough for C2 to compile what runs once per search. Most of them run after it has. */
  private static final int BATCH_COUNT = 6000;

  private static final int CLUSTER_COUNT = 4;
  private static final int COMPONENT_COUNT = 1 << 18;
  private static final int MIN_ROW_COUNT = 256;
  private static final int MAX_ROW_COUNT = 4096;
  private static final int BUFFERED_ROW_COUNT = 8;
  private static final int QUERY_COUNT = 61;

  private final SplittableRandom random = new SplittableRandom(0);
  private final int dimension;

  WarmUp(int dimension) {
    this.dimension = dimension;
  }

  void run(SegmentCatalog catalog) {
    var store = new PointStore(dimension, true, catalog);
    try {
      int rowCount = Math.clamp(COMPONENT_COUNT / dimension, MIN_ROW_COUNT, MAX_ROW_COUNT) - 1;
      insertRows(store, 0, rowCount);
      for (MaintenanceTask task; (task = store.startMaintenance(true)) != null; ) {
        try {
          task.run();
        } finally {
          store.finishMaintenance(task);
        }
      }
      insertRows(store, rowCount, rowCount + BUFFERED_ROW_COUNT);
      for (int id = 0; id < rowCount + BUFFERED_ROW_COUNT; id += 7) {
        store.remove(id, 0);
      }
      Snapshot snapshot = store.acquireSnapshot();
      try {
        runSearches(snapshot);
      } finally {
        snapshot.release();
      }
    } finally {
      store.close();
    }
  }

  private void insertRows(PointStore store, int from, int to) {
    for (int id = from; id < to; id++) {
      store.insert(id, 0, createVector(id % CLUSTER_COUNT), 0);
    }
  }

  /** Cluster 0 is isotropic; the variances of the others decay at different rates. */
  private float[] createVector(int cluster) {
    float[] vector = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      vector[index] = (float) (2 * cluster + random.nextGaussian() / (1 + cluster * index / 4.0));
    }
    return vector;
  }

  private void runSearches(Snapshot snapshot) {
    float[][] pool = new float[QUERY_COUNT][];
    for (int index = 0; index < QUERY_COUNT; index++) {
      pool[index] = createVector(index % (CLUSTER_COUNT + 1));
    }
    var searcher = new Searcher();
    float[][] queries = new float[2][];
    var collectors = new NeighborCollector[2];
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      for (int index = 0; index < queries.length; index++) {
        queries[index] = pool[random.nextInt(QUERY_COUNT)];
        collectors[index] = new NeighborCollector(random.nextInt(1, 21));
        if (random.nextBoolean()) {
          collectors[index].limitRadius(random.nextDouble(dimension) * random.nextDouble());
        }
      }
      searcher.search(snapshot, queries, collectors, 1 + batch % 2);
    }
  }
}
