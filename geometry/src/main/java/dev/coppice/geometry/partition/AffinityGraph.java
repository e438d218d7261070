package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.DisjointSets;
import dev.coppice.geometry.clustering.LinkageOrder;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Groups units, which are sets of leaves that stay together, so that few probes visit more than one
 * group. An edge counts the probes that are members of one unit and visit another.
 */
final class AffinityGraph {
  /** Units are joined up to each of these shares of the total weight before a side is chosen. */
  private static final double[] BLOCK_SHARES = {0.8, 0.49, 0.35, 0.2, 0.1, 0};

  private static final int START_COUNT = 8;

  /** Added to the share of straddling probes, so that balance decides between clean splits. */
  private static final double BASE_COST = 0.02;

  /**
   * Two sides that cover all units.
   *
   * @param cost the share of probes that straddle the sides, per share of weight on the first side
   */
  record Bipartition(List<Region> first, List<Region> second, double cost) {}

  private record Edge(int home, int visited, int probeCount, double strength) {}

  private final List<List<Region>> units;
  private final int[] weights;
  private final int totalWeight;
  private final List<Edge> edges = new ArrayList<>();

  /** All units, with those joined by strong edges adjacent. */
  private final IntList order;

  AffinityGraph(List<List<Region>> units) {
    this.units = units;
    weights = units.stream().mapToInt(Region::computeWeight).toArray();
    totalWeight = Arrays.stream(weights).sum();
    IdentityHashMap<Probe, Integer> homesByProbe = new IdentityHashMap<>();
    for (int unit = 0; unit < units.size(); unit++) {
      for (Region leaf : units.get(unit)) {
        for (Probe probe : leaf.members) {
          homesByProbe.put(probe, unit);
        }
      }
    }
    int[] counts = new int[units.size()];
    for (int unit = 0; unit < units.size(); unit++) {
      IntList homes = new IntArrayList();
      for (Probe probe : collectVisitors(units.get(unit))) {
        int home = homesByProbe.getOrDefault(probe, unit);
        if (home != unit && counts[home]++ == 0) {
          homes.add(home);
        }
      }
      for (int home : homes) {
        double strength = counts[home] / (1.0 + Math.min(weights[home], weights[unit]));
        edges.add(new Edge(home, unit, counts[home], strength));
        counts[home] = 0;
      }
    }
    edges.sort(
        Comparator.comparingDouble(Edge::strength)
            .reversed()
            .thenComparingInt(Edge::home)
            .thenComparingInt(Edge::visited));
    order = computeOrder();
  }

  /** Returns the distinct probes that visit {@code leaves}, in no reproducible order. */
  private static Set<Probe> collectVisitors(List<Region> leaves) {
    Set<Probe> probes = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Region leaf : leaves) {
      probes.addAll(leaf.visitors);
    }
    return probes;
  }

  /** Returns the cheapest split found whose first side has a share of the weight in the range. */
  Optional<Bipartition> findBipartition(double minShare, double maxShare) {
    double bestCost = Double.POSITIVE_INFINITY;
    boolean[] bestSides = null;
    for (double blockShare : BLOCK_SHARES) {
      List<IntList> blocks = joinUnits(blockShare * totalWeight);
      int startCount = Math.min(START_COUNT, blocks.size());
      for (int start = 0; start < startCount; start++) {
        boolean[] isFirst = new boolean[units.size()];
        int weight = 0;
        for (int index = 0; index < blocks.size(); index++) {
          IntList block = blocks.get((index + start * blocks.size() / startCount) % blocks.size());
          int blockWeight = sumWeights(block);
          if (blockWeight > 0 && weight + blockWeight <= maxShare * totalWeight) {
            weight += blockWeight;
            block.forEach(unit -> isFirst[unit] = true);
          }
        }
        if (weight > 0 && weight >= minShare * totalWeight) {
          double cost = (sumCutEdges(isFirst) + BASE_COST * totalWeight) / weight;
          if (cost < bestCost) {
            bestCost = cost;
            bestSides = isFirst;
          }
        }
      }
    }
    if (bestSides == null) {
      return Optional.empty();
    }
    List<Region> first = new ArrayList<>();
    List<Region> second = new ArrayList<>();
    for (int unit = 0; unit < units.size(); unit++) {
      (bestSides[unit] ? first : second).addAll(units.get(unit));
    }
    return Optional.of(new Bipartition(first, second, bestCost));
  }

  /**
   * Packs the units into groups of at most {@code capacity}, unless one unit is heavier. Units that
   * share probes are joined first; best-fit decreasing then packs the blocks. Groups that share
   * probes are adjacent, and a bulk import gives adjacent groups the same nodes.
   *
   * @param findLabel returns the cell that stores a vector now, or {@link TreeNode#NO_OWNER}.
   *     Blocks of one such cell share a group as far as they fit, so that a rebuild need not move
   *     them.
   */
  List<List<Region>> packGroups(double capacity, ToLongFunction<float[]> findLabel) {
    record Group(int firstBlock, int weight) {}
    List<IntList> blocks = joinByCell(joinUnits(capacity), capacity, findLabel);
    int[] blockWeights = blocks.stream().mapToInt(this::sumWeights).toArray();
    int[] heaviestFirst = IntStream.range(0, blocks.size()).toArray();
    IntArrays.stableSort(heaviestFirst, IntComparator.comparingInt(block -> -blockWeights[block]));
    NavigableSet<Group> groups =
        new TreeSet<>(Comparator.comparingInt(Group::weight).thenComparingInt(Group::firstBlock));
    Map<Integer, List<Region>> leavesByFirstBlock = new TreeMap<>();
    for (int block : heaviestFirst) {
      int weight = blockWeights[block];
      Group group =
          weight == 0
              ? groups.pollFirst()
              : groups.floor(new Group(Integer.MAX_VALUE, (int) Math.floor(capacity - weight)));
      if (group == null) {
        group = new Group(block, 0);
      }
      groups.remove(group);
      groups.add(new Group(group.firstBlock(), group.weight() + weight));
      List<Region> leaves =
          leavesByFirstBlock.computeIfAbsent(group.firstBlock(), _ -> new ArrayList<>());
      blocks.get(block).forEach(unit -> leaves.addAll(units.get(unit)));
    }
    return new AffinityGraph(List.copyOf(leavesByFirstBlock.values())).sortByLinkage();
  }

  private List<IntList> joinByCell(
      List<IntList> blocks, double capacity, ToLongFunction<float[]> findLabel) {
    Map<Long, IntList> blocksByLabel = new HashMap<>();
    List<IntList> joinedBlocks = new ArrayList<>();
    for (IntList block : blocks) {
      long label = findMainLabel(block, findLabel);
      IntList joined = label == TreeNode.NO_OWNER ? null : blocksByLabel.get(label);
      if (joined != null && sumWeights(joined) + sumWeights(block) <= capacity) {
        joined.addAll(block);
      } else {
        joinedBlocks.add(block);
        if (joined == null || sumWeights(block) < sumWeights(joined)) {
          blocksByLabel.put(label, block);
        }
      }
    }
    return joinedBlocks;
  }

  private long findMainLabel(IntList block, ToLongFunction<float[]> findLabel) {
    LabelCounts counts = new LabelCounts();
    block
        .intStream()
        .mapToObj(units::get)
        .flatMap(List::stream)
        .flatMap(leaf -> leaf.members.stream())
        .forEach(probe -> counts.addPoint(findLabel.applyAsLong(probe.center())));
    return counts.findMainLabel();
  }

  private List<List<Region>> sortByLinkage() {
    var linkage = new LinkageOrder(units.size());
    edges.forEach(edge -> linkage.addEdge(edge.home(), edge.visited(), edge.probeCount()));
    return linkage.computeOrder().intStream().mapToObj(units::get).toList();
  }

  /** Joins units along the strongest edges into blocks, and returns them in {@link #order}. */
  private List<IntList> joinUnits(double capacity) {
    DisjointSets sets = new DisjointSets(units.size());
    int[] blockWeights = weights.clone();
    for (Edge edge : edges) {
      int first = sets.findRoot(edge.home());
      int second = sets.findRoot(edge.visited());
      if (first != second && canJoin(blockWeights[first], blockWeights[second], capacity)) {
        int weight = blockWeights[first] + blockWeights[second];
        blockWeights[sets.unite(first, second)] = weight;
      }
    }
    IntList[] blocksByRoot = Vectors.createIndexLists(units.size());
    List<IntList> blocks = new ArrayList<>();
    for (int unit : order) {
      IntList block = blocksByRoot[sets.findRoot(unit)];
      if (block.isEmpty()) {
        blocks.add(block);
      }
      block.add(unit);
    }
    return blocks;
  }

  private static boolean canJoin(int firstWeight, int secondWeight, double capacity) {
    return firstWeight + secondWeight <= capacity || firstWeight == 0 || secondWeight == 0;
  }

  /** Returns the leaf order of the single-linkage dendrogram. */
  private IntList computeOrder() {
    DisjointSets sets = new DisjointSets(units.size());
    IntList[] sequences = new IntList[units.size()];
    Arrays.setAll(sequences, IntArrayList::of);
    for (Edge edge : edges) {
      int first = sets.findRoot(edge.home());
      int second = sets.findRoot(edge.visited());
      if (first != second) {
        int absorbed = Math.max(first, second);
        sequences[sets.unite(first, second)].addAll(sequences[absorbed]);
        sequences[absorbed] = IntList.of();
      }
    }
    IntList result = new IntArrayList();
    Arrays.stream(sequences).forEach(result::addAll);
    return result;
  }

  private int sumWeights(IntList block) {
    return block.intStream().map(unit -> weights[unit]).sum();
  }

  private long sumCutEdges(boolean[] isFirst) {
    long sum = 0;
    for (Edge edge : edges) {
      if (isFirst[edge.home()] != isFirst[edge.visited()]) {
        sum += edge.probeCount();
      }
    }
    return sum;
  }
}
