package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.data.Dataset;
import dev.coppice.bench.data.Family;
import dev.coppice.bench.data.Rows;
import dev.coppice.client.BulkImporter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.TreeReader;
import dev.coppice.geometry.CoverInvariants;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.TreeNode;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The root is so wide that only one cell stores all its centers. */
@Timeout(180)
final class CoverTreeIT {
  private static final int DIMENSION = 64;
  private static final int IMPORTED_COUNT = 16_000;
  private static final int GROWN_COUNT = 6_000;
  private static final int K = 5;

  private final Dataset dataset = Family.BLOBS.createDataset(IMPORTED_COUNT, DIMENSION, 40, 1);

  /** The rows after the imported ones are in new clusters. */
  private final Rows rows =
      new Rows(
          DIMENSION,
          IMPORTED_COUNT + GROWN_COUNT,
          row ->
              row < IMPORTED_COUNT
                  ? dataset.base().readRow(row)
                  : dataset.newVectors().readRow(row));

  @TempDir Path directory;

  @Test
  void invariantsHoldAfterImportGrowthAndRestart() throws Exception {
    var cluster = new TestCluster(directory);
    try {
      cluster.create(3, "--max-cell-size", 3000, "--id-shards", 2);
      int importedBallCount;
      try (CoppiceClient client = cluster.connect()) {
        var importer = new BulkImporter(client, _ -> {});
        importer.partition(rows.readRows(0, IMPORTED_COUNT), IMPORTED_COUNT);
        List<TreeNode> nodes = TreeReader.readNodes(client);
        assertThat(nodes.getFirst().getChildCount()).isGreaterThan(300);
        importedBallCount = CoverInvariants.checkNodes(nodes);
        importer.add(
            LongStream.range(0, rows.count()).toArray(), rows.readRows(0, (int) rows.count()));
        importer.finish();
        while (CoverInvariants.checkNodes(TreeReader.readNodes(client)) < importedBallCount + 50) {
          Thread.sleep(200);
        }
      }
      cluster.stop();
      cluster.start();
      try (CoppiceClient client = cluster.connect()) {
        assertSearchesAreExact(client);
        assertThat(CoverInvariants.checkNodes(TreeReader.readNodes(client)))
            .isGreaterThan(importedBallCount);
      }
    } finally {
      cluster.destroy();
    }
  }

  private void assertSearchesAreExact(CoppiceClient client) {
    float[] vectors = rows.readRows(0, (int) rows.count());
    for (long row = 0; row < rows.count(); row += 500) {
      float[] query = rows.readRow(row);
      List<Long> expectedIds =
          LongStream.range(0, rows.count())
              .boxed()
              .sorted(
                  Comparator.comparingDouble(
                      id ->
                          Distance.computeSquaredDistance(
                              query, vectors, id.intValue() * DIMENSION)))
              .limit(K)
              .toList();
      assertThat(client.search(query, K)).map(neighbor -> neighbor.id()).isEqualTo(expectedIds);
    }
  }
}
