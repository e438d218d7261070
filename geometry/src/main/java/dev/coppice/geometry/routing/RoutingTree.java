package dev.coppice.geometry.routing;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all or part of the routing tree. Every vector belongs to exactly one leaf; a child
 * whose record is absent is a placeholder leaf, and so is the root of a new tree.
 *
 * <p>During a rebuild the root has a <em>successor</em>, the root of the new tree. A vector whose
 * old leaf is forwarded belongs to the leaf that the new tree gives it.
 *
 * <p>One thread owns a tree: searches write to caches. No operation recurses, so depth is not
 * limited. Vectors must be finite.
 */
public final class RoutingTree {
  private static final Comparator<TreeEntry> PARENTS_FIRST =
      Comparator.<TreeEntry>comparingInt(entry -> entry.depth)
          .thenComparingLong(entry -> entry.node.id());

  private final int dimension;
  private final TreeEntry root = new TreeEntry(TreeNode.ROOT_ID, null);
  private final Long2ObjectOpenHashMap<TreeEntry> entriesById = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<LeafOwner> ownersByLabel = new Long2ObjectOpenHashMap<>();
  private final Traversal traversal;
  private final BallDrops drops = new BallDrops();
  private LongConsumer removalListener = _ -> {};
  private @Nullable TreeEntry successor;

  /** The highest {@link TreeEntry#unknownDropNumber} of a forwarded leaf in the last traversal. */
  private long visitedForwardNumber;

  private int nodeCount;
  private boolean isVisiting;

  public RoutingTree(int dimension) {
    if (dimension < 1) {
      throw new IllegalArgumentException("dimension=%d is not positive".formatted(dimension));
    }
    this.dimension = dimension;
    traversal = new Traversal(dimension);
    entriesById.put(TreeNode.ROOT_ID, root);
    addToOwner(root);
  }

  /** Returns a tree with the given records; see {@link #merge}. */
  public static RoutingTree create(int dimension, Collection<TreeNode> nodes) {
    RoutingTree tree = new RoutingTree(dimension);
    tree.merge(nodes);
    return tree;
  }

  /**
   * Returns a tree that routes the points of one cell, from the cell's leaves and their complete
   * ancestors. A point that is in no old leaf of the cell came through a forwarded one.
   */
  public static RoutingTree createForCell(int dimension, Collection<TreeNode> pathNodes) {
    RoutingTree tree = create(dimension, pathNodes);
    tree.merge(
        tree.listOldLeaves().stream()
            .filter(leaf -> leaf.version() == 0)
            .map(leaf -> leaf.withSuccessor(tree.getSuccessorId()))
            .toList());
    return tree;
  }

  /**
   * Checks records from an untrusted source: they must be well formed and make up one subtree that
   * starts at {@code nodes.get(0)}, parents first. Children may be absent.
   *
   * @throws IllegalArgumentException naming the first invalid record
   */
  public static void validate(List<TreeNode> nodes, int dimension) {
    TreeValidator.validate(nodes, dimension);
  }

  public int getDimension() {
    return dimension;
  }

  /**
   * Sets the listener that {@link #merge} calls with the id of each node, placeholders included,
   * that a rebuild made unreachable. The listener must not use this tree.
   */
  public void setRemovalListener(LongConsumer listener) {
    removalListener = listener;
  }

  /**
   * Keeps the highest version of each node. The records may be in any order. Those that are not
   * reachable from the root afterwards are ignored, as are leaves that forward to an unknown tree.
   *
   * @return the records that changed the tree, parents first
   * @throws IllegalArgumentException if the id of a new child is in use outside the subtree; the
   *     records before that one stay merged
   */
  public List<TreeNode> merge(Collection<TreeNode> nodes) {
    checkNotVisiting();
    Long2ObjectOpenHashMap<TreeNode> newestById = new Long2ObjectOpenHashMap<>(nodes.size());
    List<TreeEntry> outdatedEntries = new ArrayList<>();
    for (TreeNode node : nodes) {
      newestById.merge(node.id(), node, (old, next) -> next.version() > old.version() ? next : old);
      TreeEntry entry = entriesById.get(node.id());
      if (entry != null && node.version() > entry.node.version()) {
        outdatedEntries.add(entry);
      }
    }
    outdatedEntries.sort(PARENTS_FIRST);
    List<TreeNode> changes = new ArrayList<>();
    ArrayDeque<TreeEntry> pending = new ArrayDeque<>(outdatedEntries);
    while (!pending.isEmpty()) {
      TreeEntry entry = pending.removeFirst();
      long id = entry.node.id();
      TreeNode node = newestById.get(id);
      if (node != null
          && node.version() > entry.node.version()
          && entriesById.get(id) == entry
          && (!node.isForwarded() || node.successorId() == getSuccessorId())) {
        replaceNode(entry, node, pending);
        changes.add(node);
      }
    }
    return changes;
  }

  /** Returns the node, which may be a placeholder, or null if the tree has no such id. */
  public @Nullable TreeNode getNode(long id) {
    TreeEntry entry = entriesById.get(id);
    return entry == null ? null : entry.node;
  }

  /**
   * Returns the id of the parent; for the root and its successor, {@link TreeNode#ROOT_ID}.
   *
   * @throws IllegalArgumentException if the tree has no such id
   */
  public long getParentId(long id) {
    TreeEntry parent = getEntry(id).parent;
    return parent == null ? TreeNode.ROOT_ID : parent.node.id();
  }

  /** Returns the root of the new tree during a rebuild, and otherwise 0. */
  public long getSuccessorId() {
    return successor == null ? 0 : successor.node.id();
  }

  /** Returns the leaves and placeholders that a rebuild has yet to forward; none without one. */
  public List<TreeNode> listOldLeaves() {
    long successorId = getSuccessorId();
    return successorId == 0
        ? List.of()
        : listSubtree(root, id -> id == successorId).stream()
            .map(entry -> entry.node)
            .filter(TreeNode::isActiveLeaf)
            .toList();
  }

  /** Returns the leaf that will contain {@code vector} once the rebuild, if any, has ended. */
  public TreeNode findNewLeaf(float[] vector) {
    checkLength(vector);
    checkNotVisiting();
    traversal.start(vector, 0);
    return descend(successor == null ? root : successor, Router::findChild);
  }

  /** Returns the leaf of {@code vector} without the successor, which may be a forwarded one. */
  public TreeNode findOldLeaf(float[] vector) {
    checkLength(vector);
    checkNotVisiting();
    traversal.start(vector, 0);
    TreeEntry entry = root;
    while (!entry.node.isLeaf()) {
      entry = getRouter(entry).findChild(traversal);
    }
    return entry.node;
  }

  /** Returns the leaf that contains {@code vector}. */
  public TreeNode findLeaf(float[] vector) {
    checkLength(vector);
    return findLeaf(vector, 0);
  }

  /** Returns the leaf that contains the row that starts at {@code rows[offset]}. */
  public TreeNode findLeaf(float[] rows, int offset) {
    checkNotVisiting();
    traversal.start(rows, offset);
    return descend(root, Router::findChild);
  }

  /**
   * Returns a leaf that probably contains {@code vector}. Among many sibling balls it may return a
   * later ball that also contains the vector, and needs no distance table in exchange. Use it only
   * where a wrong leaf costs no more than an extra hop.
   */
  public TreeNode findLikelyLeaf(float[] vector) {
    checkLength(vector);
    checkNotVisiting();
    traversal.start(vector, 0);
    return descend(root, Router::findLikelyChild);
  }

  private TreeNode descend(TreeEntry top, BiFunction<Router, Traversal, TreeEntry> findChild) {
    TreeEntry entry = top;
    while (!entry.node.isActiveLeaf()) {
      entry =
          entry.node.isLeaf()
              ? requireNonNull(successor)
              : findChild.apply(getRouter(entry), traversal);
    }
    return entry.node;
  }

  /**
   * Returns the leaf {@code likelyLeafId}, which another copy of the tree has found for {@code
   * vector}. If this copy has no such leaf, it returns the one that contains the vector.
   */
  public TreeNode resolveLikelyLeaf(float[] vector, long likelyLeafId) {
    TreeNode node = getNode(likelyLeafId);
    return node != null && node.isActiveLeaf() ? node : findLeaf(vector);
  }

  /**
   * Visits every leaf that can contain a vector whose squared distance from {@code query} is at
   * most {@code squaredRadius}, which may be infinite. The distances computed by the previous
   * search are reused if it had an equal query. The visitor must not search or change this tree.
   */
  public void findLeaves(float[] query, double squaredRadius, LeafVisitor visitor) {
    findLeaves(query, squaredRadius, TreeNode.ROOT_ID, visitor);
  }

  /** Returns the number of owners of the leaves that the ball can intersect. */
  public int countCells(float[] query, double squaredRadius) {
    var labels = new LongOpenHashSet();
    findLeaves(query, squaredRadius, (leaf, _) -> labels.add(leaf.owner()));
    return labels.size();
  }

  /**
   * The same, and faster if {@code likelyLeafId} is the leaf that contains {@code query}. Any other
   * id, even an unknown one, is harmless.
   */
  public void findLeaves(
      float[] query, double squaredRadius, long likelyLeafId, LeafVisitor visitor) {
    double radius = startSearch(query, squaredRadius, likelyLeafId);
    try {
      traverse(radius, visitor);
    } finally {
      isVisiting = false;
    }
  }

  /**
   * Visits the owners of the leaves that {@link #findLeaves} would visit. That is faster, because
   * only the nearest leaf of each owner matters.
   */
  public void findOwners(
      float[] query, double squaredRadius, long likelyLeafId, OwnerVisitor visitor) {
    double radius = startSearch(query, squaredRadius, likelyLeafId);
    OwnerSearch search = traversal.getOwnerSearch();
    search.start(visitor, radius);
    try {
      traverse(radius, (_, _) -> {});
      search.visitOwners();
    } finally {
      search.stop();
      isVisiting = false;
    }
  }

  /** Returns the leaves of {@code owner}. It returns the same object until they change. */
  public LeafSet getOwnedLeaves(long owner) {
    LeafOwner leafOwner = ownersByLabel.get(owner);
    return leafOwner == null ? LeafSet.EMPTY : leafOwner.getLeaves();
  }

  /** Returns the radius. */
  private double startSearch(float[] query, double squaredRadius, long likelyLeafId) {
    checkLength(query);
    checkNotVisiting();
    if (!(squaredRadius >= 0)) {
      throw new IllegalArgumentException(
          "squaredRadius=%s is negative or NaN".formatted(squaredRadius));
    }
    traversal.start(query, 0);
    traversal.setLikelyLeaf(entriesById.get(likelyLeafId));
    isVisiting = true;
    return Math.sqrt(squaredRadius);
  }

  private void traverse(double radius, LeafVisitor visitor) {
    visitedForwardNumber = 0;
    double forwardedBound = traverseSubtree(root, 0, radius, visitor);
    if (!Double.isNaN(forwardedBound)) {
      traverseSubtree(requireNonNull(successor), forwardedBound, radius, visitor);
    }
  }

  /**
   * Returns the lowest bound of a forwarded leaf within {@code radius}, or NaN if there is none.
   */
  private double traverseSubtree(
      TreeEntry top, double topBound, double radius, LeafVisitor visitor) {
    double forwardedBound = Double.NaN;
    traversal.push(top, topBound);
    while (!traversal.isEmpty()) {
      double lowerBound = traversal.peekLowerBound();
      TreeEntry entry = traversal.pop();
      if (!entry.node.isLeaf()) {
        getRouter(entry).pushChildren(traversal, radius, lowerBound);
      } else if (entry.node.isForwarded()) {
        forwardedBound = forwardedBound < lowerBound ? forwardedBound : lowerBound;
        visitedForwardNumber = Math.max(visitedForwardNumber, entry.unknownDropNumber);
      } else {
        visitor.visit(entry.node, lowerBound);
      }
    }
    return forwardedBound;
  }

  /**
   * Returns the given nodes and their ancestors, parents first, without placeholders.
   *
   * @throws IllegalArgumentException if the tree lacks one of the ids
   */
  public List<TreeNode> getPathNodes(long[] leafIds) {
    LongOpenHashSet addedIds = new LongOpenHashSet();
    List<TreeNode> nodes = new ArrayList<>();
    for (long leafId : leafIds) {
      List<TreeNode> path = new ArrayList<>();
      for (TreeEntry entry = getEntry(leafId);
          entry != null && addedIds.add(entry.node.id());
          entry = entry.parent) {
        if (entry.node.version() > 0) {
          path.add(entry.node);
        }
      }
      nodes.addAll(path.reversed());
    }
    return nodes;
  }

  /** Returns all nodes except placeholders, parents first. */
  public List<TreeNode> getNodes() {
    return getSubtreeNodes(TreeNode.ROOT_ID);
  }

  /** Like {@link #getNodes}, for one node and its descendants; empty if there is no such id. */
  public List<TreeNode> getSubtreeNodes(long id) {
    TreeEntry top = entriesById.get(id);
    if (top == null) {
      return List.of();
    }
    List<TreeNode> nodes = new ArrayList<>();
    for (TreeEntry entry : listSubtree(top, _ -> false)) {
      if (entry.node.version() > 0) {
        nodes.add(entry.node);
      }
    }
    return nodes;
  }

  /** Returns the distinct owners of the leaves in {@link #getSubtreeNodes}, sorted. */
  public long[] findOwners(long id) {
    return getSubtreeNodes(id).stream()
        .filter(TreeNode::isActiveLeaf)
        .mapToLong(TreeNode::owner)
        .sorted()
        .distinct()
        .toArray();
  }

  /** Returns a number that changes whenever a merged record may have enlarged a leaf. */
  public long getBallChangeCount() {
    return drops.getChangeCount();
  }

  /** Returns a number that grows whenever a merged record may have forwarded a leaf. */
  public long getForwardNumber() {
    return drops.getLastForwardNumber();
  }

  /**
   * Returns whether a dropped ball or a forwarded leaf may have enlarged a leaf within {@code
   * squaredRadius} of {@code query} since {@link #getBallChangeCount} returned {@code
   * ballChangeCount}. A read from before that does not cover the leaf's region in this tree.
   */
  public boolean hasEnlargedLeaves(long ballChangeCount, float[] query, double squaredRadius) {
    if (drops.intersectsKnownDrop(ballChangeCount, query, Math.sqrt(squaredRadius))) {
      return true;
    }
    boolean[] isAffected = {false};
    if (drops.hasUnknownDrop(ballChangeCount)) {
      findLeaves(
          query,
          squaredRadius,
          (leaf, _) -> {
            for (TreeEntry entry = getEntry(leaf.id());
                entry != null && !isAffected[0];
                entry = entry.parent) {
              isAffected[0] = entry.unknownDropNumber > ballChangeCount;
            }
          });
      isAffected[0] |= visitedForwardNumber > ballChangeCount;
    }
    return isAffected[0];
  }

  /** Returns the number of nodes that are not placeholders. */
  public int getNodeCount() {
    return nodeCount;
  }

  /** Installs {@code node}, and adds the children that this creates to {@code pending}. */
  private void replaceNode(TreeEntry entry, TreeNode node, Collection<TreeEntry> pending) {
    int childCount = node.getChildCount();
    boolean hasSameChildren =
        childCount == entry.children.length
            && (childCount == 0 || node.firstChildId() == entry.node.firstChildId());
    if (!hasSameChildren) {
      drops.recordChange(entry, node);
      replaceChildren(entry, node, pending);
    }
    if (node.isForwarded() && !entry.node.isForwarded()) {
      drops.recordForwarding(entry);
    } else if (entry.equals(root) && node.successorId() != getSuccessorId()) {
      replaceSuccessor(node.successorId(), pending);
    }
    if (entry.node.version() == 0) {
      nodeCount++;
    }
    removeFromOwner(entry);
    entry.node = node;
    addToOwner(entry);
  }

  /** An earlier successor is gone already, because the root has taken over its children. */
  private void replaceSuccessor(long successorId, Collection<TreeEntry> pending) {
    successor = successorId == 0 ? null : addPlaceholder(successorId, root, pending);
  }

  private TreeEntry addPlaceholder(long id, TreeEntry parent, Collection<TreeEntry> pending) {
    TreeEntry entry = new TreeEntry(id, parent);
    entriesById.put(id, entry);
    addToOwner(entry);
    pending.add(entry);
    return entry;
  }

  private void addToOwner(TreeEntry entry) {
    if (entry.node.isActiveLeaf()) {
      ownersByLabel.computeIfAbsent(entry.node.owner(), LeafOwner::new).addLeaf(entry);
    }
  }

  private void removeFromOwner(TreeEntry entry) {
    LeafOwner owner = entry.owner;
    if (owner != null) {
      owner.removeLeaf(entry);
      if (!owner.hasLeaves()) {
        ownersByLabel.remove(owner.label);
      }
    }
  }

  /** Keeps the subtrees of the new children that are descendants already, and removes the rest. */
  private void replaceChildren(TreeEntry entry, TreeNode node, Collection<TreeEntry> pending) {
    int childCount = node.getChildCount();
    for (int index = 0; index < childCount; index++) {
      TreeEntry child = entriesById.get(node.firstChildId() + index);
      if (child != null && !isDescendant(child, entry)) {
        throw new IllegalArgumentException(
            "node id=%d: child id=%d is already in use".formatted(node.id(), child.node.id()));
      }
    }
    if (!entry.node.isLeaf()) {
      discardRouters(entry);
      removeDescendants(
          entry, id -> id - node.firstChildId() >= 0 && id - node.firstChildId() < childCount);
    }
    entry.children = childCount == 0 ? TreeEntry.NO_CHILDREN : new TreeEntry[childCount];
    for (int index = 0; index < childCount; index++) {
      TreeEntry child = entriesById.get(node.firstChildId() + index);
      if (child == null) {
        child = addPlaceholder(node.firstChildId() + index, entry, pending);
      }
      child.parent = entry;
      entry.children[index] = child;
    }
  }

  private static boolean isDescendant(TreeEntry entry, TreeEntry ancestor) {
    TreeEntry current = entry.parent;
    while (current != null && current.depth > ancestor.depth) {
      current = current.parent;
    }
    return ancestor.equals(current);
  }

  /**
   * Discards the router of {@code entry} and that of the chain of balls that it belongs to. The
   * refinement of a leaf discards nothing: a {@link BallRouter} follows its chain as that grows.
   */
  private static void discardRouters(TreeEntry entry) {
    TreeEntry link = entry;
    link.router = null;
    while (link.isRemainder()) {
      link = requireNonNull(link.parent);
      link.router = null;
    }
  }

  private void removeDescendants(TreeEntry entry, LongPredicate isKept) {
    List<TreeEntry> subtree = listSubtree(entry, isKept);
    for (TreeEntry descendant : subtree.subList(1, subtree.size())) {
      entriesById.remove(descendant.node.id());
      removeFromOwner(descendant);
      if (descendant.node.version() > 0) {
        nodeCount--;
      }
      removalListener.accept(descendant.node.id());
    }
  }

  private List<TreeEntry> listSubtree(TreeEntry top, LongPredicate isExcluded) {
    List<TreeEntry> entries = new ArrayList<>();
    entries.add(top);
    if (top.equals(root) && successor != null && !isExcluded.test(successor.node.id())) {
      entries.add(successor);
    }
    for (int index = 0; index < entries.size(); index++) {
      for (TreeEntry child : entries.get(index).children) {
        if (!isExcluded.test(child.node.id())) {
          entries.add(child);
        }
      }
    }
    return entries;
  }

  private Router getRouter(TreeEntry entry) {
    if (entry.router == null) {
      entry.router =
          entry.node.division() instanceof Division.NearestCenter division
              ? new CenterRouter(dimension, division, entry.children)
              : new BallRouter(dimension, entry);
    }
    return entry.router;
  }

  private TreeEntry getEntry(long id) {
    TreeEntry entry = entriesById.get(id);
    if (entry == null) {
      throw new IllegalArgumentException("id=%d is not in the routing tree".formatted(id));
    }
    return entry;
  }

  private void checkLength(float[] vector) {
    if (vector.length != dimension) {
      throw new IllegalArgumentException(
          "vector length=%d differs from dimension=%d".formatted(vector.length, dimension));
    }
  }

  private void checkNotVisiting() {
    if (isVisiting) {
      throw new IllegalStateException("a LeafVisitor must not search or change the routing tree");
    }
  }
}
