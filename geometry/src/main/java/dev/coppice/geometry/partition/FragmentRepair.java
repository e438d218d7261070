package dev.coppice.geometry.partition;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.DisjointSets;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Plans to unite data that the same queries need. Overlapping clusters that arrive one after
 * another are spread over many cells, each of which holds a <em>fragment</em>: leaves that the same
 * queries visit. A fragment goes to a cell that holds more of those queries' data, so the leaves
 * gather in the largest holder, which collapses them and is split afresh if it is then too large.
 */
final class FragmentRepair {
  private static final int RECIPIENT_COUNT = 32;

  /** A part can move to a cell if this share of its visitors visit that cell already. */
  private static final double MIN_SHARED_SHARE = 0.6;

  /** A fragment moves only if that saves a visit for this share of its visitors. */
  private static final double MIN_GAIN_SHARE = 0.4;

  /** The least number of sampled queries for which a fragment must save a visit. */
  static final int MIN_GAIN = 4;

  /** A fragment of at most this share of the maximum cell size moves whatever it joins. */
  private static final double SMALL_SIZE = 0.15;

  /**
   * A larger one moves only if it and its counterpart in the recipient total at most this share. A
   * size split leaves parts that total more, so it is not undone.
   */
  private static final double MAX_UNITED_SIZE = 0.85;

  /** Limits the points that one plan moves, as a share of the maximum cell size. */
  private static final double MAX_MOVED_SIZE = 0.5;

  /** Leaves with the indexes of the queries that visit them, and their share of a full cell. */
  private record Part(LongList leafIds, BitSet visitors, double size) {
    static Part unite(List<Part> parts) {
      LongList leafIds = new LongArrayList();
      BitSet visitors = new BitSet();
      for (Part part : parts) {
        leafIds.addAll(part.leafIds());
        visitors.or(part.visitors());
      }
      return new Part(leafIds, visitors, parts.stream().mapToDouble(Part::size).sum());
    }
  }

  private record Candidate(RepairPlan plan, int gain) {}

  private final List<QueryRoute> routes;
  private final long label;
  private final Map<Long, Part> partsByLeafId = new LinkedHashMap<>();

  /** For each node, its outermost ancestor that is a ball, or the node itself. */
  private final Long2LongOpenHashMap outerBallIds = new Long2LongOpenHashMap();

  /** {@code points} is a uniform sample of the cell's points. */
  FragmentRepair(
      CellSample sample,
      List<float[]> points,
      List<QueryRoute> routes,
      long label,
      int maxCellSize) {
    this.routes = routes;
    this.label = label;
    RoutingTree tree = sample.createTree();
    Long2IntOpenHashMap pointCounts = new Long2IntOpenHashMap();
    points.forEach(point -> pointCounts.addTo(tree.findLeaf(point).id(), 1));
    double pointSize = (double) sample.pointCount() / Math.max(1, points.size()) / maxCellSize;
    for (long id : sample.leafIds()) {
      partsByLeafId.put(
          id, new Part(LongList.of(id), new BitSet(), pointSize * pointCounts.get(id)));
    }
    for (int index = 0; index < routes.size(); index++) {
      int queryIndex = index;
      QueryBall query = sample.queries().get(index);
      query.visitLeaves(
          tree,
          leaf -> {
            Part part = partsByLeafId.get(leaf.id());
            if (part != null) {
              part.visitors().set(queryIndex);
            }
          });
    }
    tree.getNodes().forEach(this::recordOuterBalls);
  }

  /**
   * Returns the plan that saves most visits. It tries whole balls, which take along the leaves that
   * no sampled query visits, and single leaves.
   */
  Optional<RepairPlan> findBestPlan() {
    List<Part> balls = groupLeaves(id -> outerBallIds.getOrDefault(id, id));
    List<Part> leaves = List.copyOf(partsByLeafId.values());
    BitSet allQueries = new BitSet();
    allQueries.set(0, routes.size());
    return countHomes(allQueries).long2IntEntrySet().stream()
        .filter(entry -> entry.getLongKey() != label && entry.getLongKey() != TreeNode.NO_OWNER)
        .sorted(Comparator.comparingInt(entry -> -entry.getIntValue()))
        .limit(RECIPIENT_COUNT)
        .map(Long2IntMap.Entry::getLongKey)
        .flatMap(recipient -> Stream.of(balls, leaves).map(parts -> planRepair(parts, recipient)))
        .flatMap(Optional::stream)
        .max(Comparator.comparingInt(Candidate::gain))
        .map(Candidate::plan);
  }

  private void recordOuterBalls(TreeNode node) {
    for (int index = 0; index < node.getChildCount(); index++) {
      long childId = node.firstChildId() + index;
      if (outerBallIds.containsKey(node.id())) {
        outerBallIds.put(childId, outerBallIds.get(node.id()));
      } else if (node.division() instanceof Division.Balls balls && index < balls.centerCount()) {
        outerBallIds.put(childId, childId);
      }
    }
  }

  private List<Part> groupLeaves(LongUnaryOperator getKey) {
    Map<Long, List<Part>> partsByKey = new LinkedHashMap<>();
    partsByLeafId.forEach(
        (id, part) ->
            partsByKey.computeIfAbsent(getKey.applyAsLong(id), _ -> new ArrayList<>()).add(part));
    return partsByKey.values().stream().map(Part::unite).toList();
  }

  private Optional<Candidate> planRepair(List<Part> parts, long recipient) {
    BitSet sharedQueries = new BitSet();
    for (int query = 0; query < routes.size(); query++) {
      sharedQueries.set(query, routes.get(query).visitedLabels().contains(recipient));
    }
    List<Part> movableParts = new ArrayList<>();
    BitSet remainingQueries = new BitSet();
    for (Part part : parts) {
      int visitorCount = part.visitors().cardinality();
      if (visitorCount > 0
          && countCommon(part.visitors(), sharedQueries) >= MIN_SHARED_SHARE * visitorCount) {
        movableParts.add(part);
      } else {
        remainingQueries.or(part.visitors());
      }
    }
    LongList movedLeafIds = new LongArrayList();
    double movedSize = 0;
    int totalGain = 0;
    for (Part fragment : findFragments(movableParts)) {
      // A query saves a visit if it leaves this cell, and pays one if the recipient is new to it.
      int gain =
          countCommon(fragment.visitors(), sharedQueries)
              - countCommon(fragment.visitors(), remainingQueries);
      if (gain >= Math.max(MIN_GAIN, MIN_GAIN_SHARE * fragment.visitors().cardinality())
          && movedSize + fragment.size() <= MAX_MOVED_SIZE
          && isAttractedBy(fragment, recipient)) {
        movedLeafIds.addAll(fragment.leafIds());
        movedSize += fragment.size();
        totalGain += gain;
      }
    }
    if (movedLeafIds.isEmpty() || movedLeafIds.size() == partsByLeafId.size()) {
      return Optional.empty();
    }
    SplitPlan plan = new SplitPlan(List.of(), movedLeafIds.toLongArray());
    return Optional.of(new Candidate(new RepairPlan(plan, recipient), totalGain));
  }

  /** Unites the parts that have a visitor in common. */
  private List<Part> findFragments(List<Part> parts) {
    DisjointSets sets = new DisjointSets(parts.size());
    IntList[] partsByQuery = Vectors.createIndexLists(routes.size());
    for (int index = 0; index < parts.size(); index++) {
      for (int query : parts.get(index).visitors().stream().toArray()) {
        partsByQuery[query].add(index);
        sets.unite(partsByQuery[query].getInt(0), index);
      }
    }
    return sets.listSets().stream()
        .map(set -> Part.unite(set.intStream().mapToObj(parts::get).toList()))
        .toList();
  }

  /**
   * Returns whether the recipient is among the largest holders of the fragment's data and has room
   * to keep it together. Queries lie where the points do, so their homes measure each cell's share.
   */
  private boolean isAttractedBy(Part fragment, long recipient) {
    Long2IntMap homeCounts = countHomes(fragment.visitors());
    int ownCount = homeCounts.get(label);
    int recipientCount = homeCounts.get(recipient);
    if (recipientCount <= ownCount
        || 2 * recipientCount < homeCounts.values().intStream().max().orElseThrow()) {
      return false;
    }
    return fragment.size() <= SMALL_SIZE
        || fragment.size() * (ownCount + recipientCount) <= MAX_UNITED_SIZE * ownCount;
  }

  private Long2IntMap countHomes(BitSet queries) {
    Long2IntRBTreeMap counts = new Long2IntRBTreeMap();
    queries.stream().forEach(query -> counts.addTo(routes.get(query).homeLabel(), 1));
    return counts;
  }

  private static int countCommon(BitSet first, BitSet second) {
    BitSet common = (BitSet) first.clone();
    common.and(second);
    return common.cardinality();
  }
}
