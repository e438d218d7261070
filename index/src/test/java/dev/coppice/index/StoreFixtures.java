package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.index.search.Neighbors;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.ScanResult;
import dev.coppice.index.search.Searcher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Builds stores and checks searches against a linear scan. */
public final class StoreFixtures {
  private record Neighbor(long id, double squaredDistance) {}

  private StoreFixtures() {}

  /** Runs maintenance until none is left, and returns the number of rows that it wrote. */
  public static long runMaintenance(PointStore store, boolean isIdle) {
    long writtenRowCount = 0;
    for (MaintenanceTask task; (task = store.startMaintenance(isIdle)) != null; ) {
      task.run();
      writtenRowCount += task.getRowCount();
      store.finishMaintenance(task);
    }
    return writtenRowCount;
  }

  /** Inserts rows at version 1. Their ids are distinct and half of them have the sign bit set. */
  public static List<Row> insertRows(
      PointStore store, Supplier<float[]> sampler, int first, int count) {
    List<Row> rows = new ArrayList<>();
    for (int index = first; index < first + count; index++) {
      var row = new Row(index * 0x9E3779B97F4A7C15L, 1, sampler.get());
      store.insert(row.id(), row.version(), row.vector(), 0);
      rows.add(row);
    }
    return rows;
  }

  /** Searches for {@code queries} together, checks the answers, and returns the rows scanned. */
  public static long checkSearch(
      Searcher searcher, Snapshot snapshot, Collection<Row> rows, ScanQuery... queries) {
    ScanResult result = searcher.search(snapshot, List.of(queries));
    for (int index = 0; index < queries.length; index++) {
      Neighbors neighbors = result.neighbors().get(index);
      assertMatchesLinearScan(neighbors, rows, queries[index]);
      if (neighbors.ids().length > 0) {
        assertThat(
                searcher.mayHaveRowWithin(
                    snapshot, queries[index].vector(), neighbors.squaredDistances()[0]))
            .as("the ball through the nearest row is not excluded")
            .isTrue();
      }
    }
    return result.scannedRowCount();
  }

  public static void assertMatchesLinearScan(
      Neighbors actual, Collection<Row> rows, ScanQuery query) {
    Set<Long> seenIds = new HashSet<>();
    List<Neighbor> expected =
        rows.stream()
            .map(
                row ->
                    new Neighbor(
                        row.id(), Distance.computeSquaredDistance(query.vector(), row.vector())))
            .filter(neighbor -> neighbor.squaredDistance() <= query.squaredRadius())
            .sorted(
                Comparator.comparingDouble(Neighbor::squaredDistance)
                    .thenComparing(Neighbor::id, Long::compareUnsigned))
            .filter(neighbor -> seenIds.add(neighbor.id()))
            .limit(query.k())
            .toList();
    assertThat(actual.squaredDistances())
        .isEqualTo(expected.stream().mapToDouble(Neighbor::squaredDistance).toArray());
    assertThat(actual.ids()).isEqualTo(expected.stream().mapToLong(Neighbor::id).toArray());
    assertThat(actual.squaredRadius())
        .isEqualTo(
            expected.size() == query.k()
                ? expected.getLast().squaredDistance()
                : query.squaredRadius());
  }
}
