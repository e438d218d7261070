package dev.coppice.repair;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.repair.RowHolder.Kind;
import dev.coppice.repair.RowHolder.Region;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.RecoveryResult.CellSurvivor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The halted replicas of cells, indexed by the regions that each owned when it stopped. */
final class CellSurvivors {
  private final RoutingTree tree;
  private final CollectionSpec collection;
  private final List<RowHolder> holders = new ArrayList<>();
  private final Map<Long, Set<RowHolder>> holdersByLeafId = new HashMap<>();

  /** {@code tree} is the current, complete one. */
  CellSurvivors(RoutingTree tree, CollectionSpec collection) {
    this.tree = tree;
    this.collection = collection;
  }

  void addSurvivor(RowSource source, CellSurvivor survivor, boolean hasAllCommits) {
    var regions = new ArrayList<Region>();
    for (LeafTransfer region : survivor.regions()) {
      Predicate<float[]> area =
          createArea(region.getPaths()).or(createForwardedArea(region.getPaths()));
      if (hasAllCommits) {
        area = area.or(createOwnedArea(region.getPaths(), source.groupId()));
      }
      regions.add(new Region(area, region.watermarks()));
    }
    Kind kind = survivor.hasHandoff() ? Kind.OTHER : Kind.STABLE;
    var holder = new RowHolder(source, kind, collection, regions, survivor.unappliedChanges());
    holders.add(holder);
    for (LeafTransfer region : survivor.regions()) {
      for (long leafId : region.getPaths().getLeafIds()) {
        // A rebuild may have removed or forwarded the leaf, whose vectors can then be anywhere.
        long indexedId =
            tree.getNode(leafId) == null || tree.getSuccessorId() != 0 ? TreeNode.ROOT_ID : leafId;
        holdersByLeafId.computeIfAbsent(indexedId, _ -> new LinkedHashSet<>()).add(holder);
      }
    }
  }

  List<RowHolder> getAll() {
    return holders;
  }

  /** Returns the replicas that may cover the routing vector {@code vector}. */
  List<RowHolder> findHolders(float[] vector) {
    return streamPathIds(tree.findLeaf(vector))
        .boxed()
        .flatMap(nodeId -> holdersByLeafId.getOrDefault(nodeId, Set.of()).stream())
        .toList();
  }

  /**
   * The current tree stands in for incomplete paths only if they are current, because a dropped
   * ball enlarges a leaf, and only for old leaves, because each step of a rebuild enlarges new
   * ones. Otherwise the area is empty, so that the replica excludes no row in it.
   */
  private Predicate<float[]> createArea(LeafPaths paths) {
    long[] leafIds = paths.getLeafIds();
    if (paths.partialNodes().isEmpty()) {
      RoutingTree ownTree = RoutingTree.create(tree.getDimension(), paths.nodes());
      return vector -> {
        TreeNode leaf = ownTree.findLeaf(vector);
        return leaf.version() > 0 && Arrays.binarySearch(leafIds, leaf.id()) >= 0;
      };
    }
    boolean isCurrent =
        paths.partialNodes().stream().allMatch(node -> hasVersion(node.id(), node.version()))
            && paths.nodes().stream()
                .allMatch(node -> node.isLeaf() || hasVersion(node.id(), node.version()));
    return vector ->
        isCurrent
            && streamPathIds(tree.findOldLeaf(vector))
                .anyMatch(id -> Arrays.binarySearch(leafIds, id) >= 0);
  }

  /**
   * Returns the space that the new leaves of {@code paths} have got by forwarding. A cell forwards
   * a row only to a leaf that it owns. So if another cell has forwarded the row, that was before
   * the new leaf got its current owner, and every replica with the leaf's current version has had
   * the row.
   */
  private Predicate<float[]> createForwardedArea(LeafPaths paths) {
    if (tree.getSuccessorId() == 0) {
      return _ -> false;
    }
    var versionsById = new HashMap<Long, Long>();
    paths.nodes().forEach(node -> versionsById.put(node.id(), node.version()));
    Predicate<TreeNode> isInPaths =
        node -> versionsById.getOrDefault(node.id(), -1L) == node.version();
    return vector -> {
      TreeNode oldLeaf = tree.findOldLeaf(vector);
      TreeNode newLeaf = tree.findNewLeaf(vector);
      return oldLeaf.isForwarded()
          && isInPaths.test(newLeaf)
          && (oldLeaf.owner() != newLeaf.owner() || isInPaths.test(oldLeaf));
    };
  }

  /**
   * Returns what the cell {@code label} still owns of the leaves of {@code paths}, and of the nodes
   * into which it has collapsed them. Only its own log can have enlarged those, so a replica with
   * every commit has their rows, whichever balls other cells have dropped.
   */
  private Predicate<float[]> createOwnedArea(LeafPaths paths, long label) {
    long[] leafIds = paths.getLeafIds();
    var versionsById = new HashMap<Long, Long>();
    paths.nodes().forEach(node -> versionsById.put(node.id(), node.version()));
    paths.partialNodes().forEach(node -> versionsById.put(node.id(), node.version()));
    return vector -> {
      TreeNode leaf = tree.findLeaf(vector);
      return leaf.owner() == label
          && (leaf.version() > versionsById.getOrDefault(leaf.id(), Long.MAX_VALUE)
              || streamPathIds(leaf).anyMatch(id -> Arrays.binarySearch(leafIds, id) >= 0));
    };
  }

  private boolean hasVersion(long nodeId, long version) {
    TreeNode node = tree.getNode(nodeId);
    return node != null && node.version() == version;
  }

  /** Returns the ids of {@code leaf} and its ancestors. */
  private LongStream streamPathIds(TreeNode leaf) {
    return LongStream.concat(
        LongStream.iterate(leaf.id(), id -> id != TreeNode.ROOT_ID, tree::getParentId),
        LongStream.of(TreeNode.ROOT_ID));
  }
}
