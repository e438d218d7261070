package dev.coppice.bench.workload;

import dev.coppice.bench.workload.CellStores.Answer;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The passes over cells that answer some queries, and their expected answers. As in a cluster, a
 * query scans its own cell and then, with that radius, the other cells that its ball meets. A batch
 * is what a node has waiting for all of its cells, so a pass takes only some of it.
 */
final class ScanPlan {
  private static final int CHECKED_QUERY_COUNT = Integer.getInteger("checkedQueries", 64);

  private record Pass(int cell, List<float[]> queries, double[] squaredRadii, int answerHash) {}

  private record Neighbor(double squaredDistance, long id) {}

  private static final Comparator<Neighbor> NEIGHBOR_ORDER =
      Comparator.comparingDouble(Neighbor::squaredDistance)
          .thenComparing(Neighbor::id, Long::compareUnsigned);

  private final List<float[]> queries;
  private final int k;
  private final List<Pass> passes = new ArrayList<>();

  /** By query: the radius after the scan of its own cell. */
  private final double[] squaredRadii;

  /** By checked query: the neighbors of all cells. */
  private final List<List<Neighbor>> neighbors = new ArrayList<>();

  /** Routes the queries, and records the answers of {@code stores}. */
  ScanPlan(RoutingTree tree, CellStores stores, List<float[]> queries, int k, int batchSize) {
    this.queries = queries;
    this.k = k;
    squaredRadii = new double[queries.size()];
    Arrays.fill(squaredRadii, Double.POSITIVE_INFINITY);
    queries.stream().limit(CHECKED_QUERY_COUNT).forEach(_ -> neighbors.add(new ArrayList<>()));
    for (int first = 0; first < queries.size(); first += batchSize) {
      for (boolean isHome : new boolean[] {true, false}) {
        Map<Integer, List<Integer>> indexesByCell = new TreeMap<>();
        for (int index = first; index < Math.min(queries.size(), first + batchSize); index++) {
          for (int cell :
              isHome ? Set.of(findCell(tree, queries.get(index))) : findOtherCells(tree, index)) {
            indexesByCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(index);
          }
        }
        indexesByCell.forEach((cell, indexes) -> addPass(stores, cell, indexes, isHome));
      }
    }
  }

  static int findCell(RoutingTree tree, float[] vector) {
    return (int) tree.findLeaf(vector).owner() - 1;
  }

  private Set<Integer> findOtherCells(RoutingTree tree, int index) {
    Set<Integer> cells = new LinkedHashSet<>();
    tree.findLeaves(
        queries.get(index), squaredRadii[index], (leaf, _) -> cells.add((int) leaf.owner() - 1));
    cells.remove(findCell(tree, queries.get(index)));
    return cells;
  }

  private void addPass(CellStores stores, int cell, List<Integer> indexes, boolean isHome) {
    List<float[]> vectors = indexes.stream().map(queries::get).toList();
    double[] radii = indexes.stream().mapToDouble(index -> squaredRadii[index]).toArray();
    List<Answer> answers = stores.searchCell(cell, vectors, k, radii);
    passes.add(new Pass(cell, vectors, radii, hashAnswers(answers)));
    for (int position = 0; position < indexes.size(); position++) {
      int index = indexes.get(position);
      Answer answer = answers.get(position);
      if (isHome) {
        squaredRadii[index] = answer.squaredRadius();
      }
      for (int rank = 0; index < neighbors.size() && rank < answer.ids().length; rank++) {
        neighbors.get(index).add(new Neighbor(answer.squaredDistances()[rank], answer.ids()[rank]));
      }
    }
  }

  private static int hashAnswers(List<Answer> answers) {
    int hash = 0;
    for (Answer answer : answers) {
      hash = 31 * hash + Arrays.hashCode(answer.ids()) + Arrays.hashCode(answer.squaredDistances());
    }
    return hash;
  }

  int getScanCount() {
    return passes.stream().mapToInt(pass -> pass.queries().size()).sum();
  }

  /** Runs one slice of the passes, and throws if an answer differs from the recorded one. */
  void runAndCheckPasses(CellStores stores, int slice, int sliceCount) {
    for (Pass pass :
        passes.subList(
            slice * passes.size() / sliceCount, (slice + 1) * passes.size() / sliceCount)) {
      if (hashAnswers(stores.searchCell(pass.cell(), pass.queries(), k, pass.squaredRadii()))
          != pass.answerHash()) {
        throw new AssertionError("the builds disagree on a pass over cell=" + pass.cell());
      }
    }
  }

  /** Throws unless the recorded answers of the first queries are the nearest of {@code rows}. */
  void checkAgainstLinearScan(Long2ObjectMap<float[]> rows) {
    List<List<Neighbor>> expected =
        neighbors.stream().<List<Neighbor>>map(_ -> new ArrayList<>()).toList();
    float[][] vectors = queries.subList(0, expected.size()).toArray(float[][]::new);
    for (Long2ObjectMap.Entry<float[]> row : rows.long2ObjectEntrySet()) {
      for (int index = 0; index < vectors.length; index++) {
        if (isWithinRadius(vectors[index], row.getValue(), squaredRadii[index])) {
          double squaredDistance = Distance.computeSquaredDistance(vectors[index], row.getValue());
          expected.get(index).add(new Neighbor(squaredDistance, row.getLongKey()));
        }
      }
    }
    IntStream.range(0, vectors.length)
        .filter(
            index ->
                expected.get(index).size() < Math.min(k, rows.size())
                    || !findNearest(expected.get(index)).equals(findNearest(neighbors.get(index))))
        .forEach(
            index -> {
              throw new AssertionError("query %d differs from a linear scan".formatted(index));
            });
  }

  /** Adds as {@link Distance} does, and stops as soon as the sum exceeds the radius. */
  private static boolean isWithinRadius(float[] query, float[] row, double squaredRadius) {
    double sum = 0;
    for (int index = 0; index < query.length; index++) {
      double difference = (double) query[index] - row[index];
      sum += difference * difference;
      if (index % 16 == 15 && sum > squaredRadius) {
        return false;
      }
    }
    return sum <= squaredRadius;
  }

  private List<Neighbor> findNearest(List<Neighbor> candidates) {
    return candidates.stream().sorted(NEIGHBOR_ORDER).limit(k).toList();
  }
}
