package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** The leaves of one cell and the tentative refinements below them, which have no ids yet. */
final class DraftTree {
  private record Placement(Region region, long id, long version) {}

  private final List<Placement> ownedLeaves = new ArrayList<>();

  /** Starts a draft from the given leaves and routes {@code probes} to them. */
  DraftTree(int dimension, List<TreeNode> pathNodes, long[] leafIds, List<Probe> probes) {
    RoutingTree tree = RoutingTree.createForCell(dimension, pathNodes);
    Long2ObjectOpenHashMap<Region> regionsById = new Long2ObjectOpenHashMap<>();
    for (long id : leafIds) {
      TreeNode leaf = tree.getNode(id);
      if (leaf == null || !leaf.isLeaf()) {
        throw new IllegalArgumentException("id=%d is not a leaf of pathNodes".formatted(id));
      }
      Region region = createRegion(tree, id);
      regionsById.put(id, region);
      ownedLeaves.add(new Placement(region, id, leaf.version()));
    }
    for (Probe probe : probes) {
      long homeId = tree.findLeaf(probe.center()).id();
      tree.findLeaves(
          probe.center(),
          probe.radius() * probe.radius(),
          (leaf, _) -> {
            Region region = regionsById.get(leaf.id());
            if (region != null) {
              region.visitors.add(probe);
              if (leaf.id() == homeId) {
                region.members.add(probe);
              }
            }
          });
    }
  }

  DraftTree(CellSample sample, List<Probe> probes) {
    this(sample.dimension(), sample.pathNodes(), sample.leafIds(), probes);
  }

  List<Region> listLeaves() {
    return ownedLeaves.stream().flatMap(leaf -> leaf.region().listLeaves().stream()).toList();
  }

  /**
   * Allocates ids and returns the records. A draft subtree whose leaves are all in one group
   * becomes one leaf, because its divisions would separate nothing.
   *
   * @param groups disjoint sets of regions that cover all leaves of the draft
   */
  BulkPlan build(List<List<Region>> groups, long label, long firstFreeNodeId) {
    IdentityHashMap<Region, Integer> groupsByLeaf = new IdentityHashMap<>();
    List<LongArrayList> leafGroups = new ArrayList<>();
    for (List<Region> group : groups) {
      for (Region region : group) {
        region.listLeaves().forEach(leaf -> groupsByLeaf.put(leaf, leafGroups.size()));
      }
      leafGroups.add(new LongArrayList());
    }
    List<TreeNode> refinements = new ArrayList<>();
    ArrayDeque<Placement> pending = new ArrayDeque<>(ownedLeaves);
    long nextId = firstFreeNodeId;
    for (int placedCount = 0; !pending.isEmpty(); placedCount++) {
      Placement placement = pending.removeFirst();
      Region region = placement.region();
      int[] groupIndexes =
          region.listLeaves().stream()
              .mapToInt(leaf -> Objects.requireNonNull(groupsByLeaf.get(leaf)))
              .distinct()
              .toArray();
      if (groupIndexes.length == 1) {
        leafGroups.get(groupIndexes[0]).add(placement.id());
        if (placedCount >= ownedLeaves.size()) {
          refinements.add(TreeNode.createLeaf(placement.id(), label));
        }
      } else {
        refinements.add(
            new TreeNode(
                placement.id(), placement.version() + 1, label, region.getDivision(), nextId));
        for (Region child : region.getChildren()) {
          pending.add(new Placement(child, nextId++, 0));
        }
      }
    }
    return new BulkPlan(refinements, leafGroups.stream().map(LongArrayList::toLongArray).toList());
  }

  /** Returns the plan that moves {@code moved} and keeps {@code kept}. */
  SplitPlan buildSplit(List<Region> moved, List<Region> kept, long label, long firstFreeNodeId) {
    BulkPlan plan = build(List.of(moved, kept), label, firstFreeNodeId);
    return new SplitPlan(plan.nodes(), plan.leafGroups().getFirst());
  }

  private static Region createRegion(RoutingTree tree, long leafId) {
    LongArrayList path = new LongArrayList();
    for (long id = leafId;
        id != TreeNode.ROOT_ID && id != tree.getSuccessorId();
        id = tree.getParentId(id)) {
      path.add(id);
    }
    Region region = new Region();
    while (!path.isEmpty()) {
      long id = path.popLong();
      TreeNode parent = Objects.requireNonNull(tree.getNode(tree.getParentId(id)));
      region =
          region.createChild(
              Objects.requireNonNull(parent.division()), (int) (id - parent.firstChildId()));
    }
    return region;
  }
}
