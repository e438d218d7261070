package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A group halts after the commit of an import by files, before the cells have copied all rows. */
final class ImportKnownIssuesTest {
  private final ImportCluster test = new ImportCluster(2, 5, /* hasChurn= */ false);
  private final ManualCluster cluster = test.cluster;
  private final SimulatedImporter importer;

  ImportKnownIssuesTest() {
    cluster.network.addRule(
        (_, _, type) -> type.equals("FillPage") ? Rule.DROP : 0, SECONDS.toNanos(30));
    importer = test.startImporter();
    cluster.waitUntil(() -> test.getImport().stage() == BulkImport.Stage.FILLING);
  }

  @Test
  void repairOfAShardKeepsTheRowsOfACommittedImport() {
    int shardIndex = test.collection.getFirstShardIndex();
    importer.kill();
    cluster.haltGroups(test.addresses, Ids.getShardGroupId(shardIndex));

    assertThat(cluster.runRepair(test.addresses).state()).isEqualTo(RecoveryReport.State.SUCCEEDED);
    cluster.waitUntil(() -> !test.getImport().isRunning());

    List<Neighbor> neighbors = cluster.await(test::startSearchOfAllPoints).neighbors();
    assertThat(neighbors)
        .isSubsetOf(
            test.expectedById.values().stream().map(ImportCluster::createNeighbor).toList());
    var missingIds = new TreeSet<>(test.expectedById.keySet());
    neighbors.forEach(neighbor -> missingIds.remove(neighbor.id()));
    assertThat(missingIds).isEmpty();
  }

  @Test
  void healthyCellAcceptsWritesAfterTheAbortOfAnImportWithALostCell() {
    Row row = test.rows.getFirst();
    long lostLabel =
        test.rows.stream()
            .mapToLong(this::findOwner)
            .filter(label -> label != findOwner(row))
            .findFirst()
            .orElseThrow();
    cluster.haltGroups(test.addresses, lostLabel);

    importer.abort();
    cluster.runSeconds(200);

    String error =
        cluster.await(
            () ->
                test.startUpsert(row)
                    .handle((_, failure) -> failure == null ? "" : failure.getMessage()));
    expectFailure("takes no writes while an import fills it", () -> assertThat(error).isEmpty());
  }

  private long findOwner(Row row) {
    return test.getMap().getTree(test.collection.id()).findLeaf(row.vector(), 0).owner();
  }
}
