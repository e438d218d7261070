package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Plans the handoffs that let {@link CollapsePlanner} drop the balls of deleted clusters. Only the
 * owner of a chain's last remainder can drop a ball, and only while it owns the ball and each part
 * of a later leaf that the ball overlaps. So other cells return their unused balls to it, and it
 * requests the {@link BallOverlap}s. Afterwards those are unused balls, which it returns in turn.
 */
public final class UnusedBalls {
  /**
   * Moving the overlaps costs two handoffs per cell, and must drop a ball for each this many cells.
   */
  private static final int MAX_DONORS_PER_BALL = 2;

  /** These bound the time of one operation and the nodes that it adds meanwhile. */
  private static final int MAX_DONOR_COUNT = 128;

  private static final int MAX_OVERLAP_COUNT = 4096;

  /** Queries at a point that is within this multiple of a ball's radius probably visit the ball. */
  private static final double NEAR_RADIUS_RATIO = 1.25;

  private static final int NEAR_POINT_COUNT = 256;

  private final RoutingTree tree;
  private final long label;

  /** For each of the cell's unused balls, the cell that can drop it. */
  private final Long2LongMap recipientsByLeafId = new Long2LongLinkedOpenHashMap();

  /**
   * Finds the cell's balls without a sampled point, apart from those that save queries their visit
   * to the cell that would drop them.
   *
   * @param tree the complete routing tree, which the calling thread must own
   */
  public UnusedBalls(CellSample sample, RoutingTree tree, long label) {
    this.tree = tree;
    this.label = label;
    findBalls(sample.leafIds());
    for (int offset = 0;
        offset < sample.points().length && !recipientsByLeafId.isEmpty();
        offset += sample.dimension()) {
      recipientsByLeafId.remove(tree.findLeaf(sample.points(), offset).id());
    }
    recipientsByLeafId.keySet().removeIf((long id) -> isNearPoints(getBall(id), sample));
    for (QueryBall query : sample.queries()) {
      LongSet visitedLabels = QueryRoute.find(tree, query).visitedLabels();
      query.visitLeaves(
          tree,
          leaf -> {
            if (!visitedLabels.contains(recipientsByLeafId.get(leaf.id()))) {
              recipientsByLeafId.remove(leaf.id());
            }
          });
    }
  }

  /** Returns one handoff for each other cell that can drop some of the balls. */
  public List<HandoffPlan> planReturns() {
    SortedMap<Long, List<Long>> leafIdsByRecipient = new TreeMap<>();
    recipientsByLeafId.forEach(
        (leafId, recipient) ->
            leafIdsByRecipient.computeIfAbsent(recipient, _ -> new ArrayList<>()).add(leafId));
    leafIdsByRecipient.remove(label);
    List<HandoffPlan> plans = new ArrayList<>();
    leafIdsByRecipient.forEach(
        (recipient, leafIds) -> {
          long[] movedLeafIds = leafIds.stream().mapToLong(Long::longValue).toArray();
          plans.add(new HandoffPlan(new SplitPlan(List.of(), movedLeafIds), recipient));
        });
    return plans;
  }

  /** Returns the overlaps to request from each cell; empty until they are worth the handoffs. */
  public SortedMap<Long, List<BallOverlap>> planOverlaps() {
    Map<Long, List<ChainBall>> ballsByLeafId = new TreeMap<>();
    LongSet donorLabels = new LongOpenHashSet();
    LongSet selectedIds = new LongOpenHashSet();
    int overlapCount = 0;
    for (long id : recipientsByLeafId.keySet().longStream().sorted().toArray()) {
      TreeNode link = getNode(tree.getParentId(id));
      // A node can lose only its first balls.
      if (recipientsByLeafId.get(id) != label
          || (id > link.firstChildId() && !selectedIds.contains(id - 1))) {
        continue;
      }
      ChainBall ball = getBall(id);
      List<TreeNode> foreignLeaves =
          ball.findSuccessors(tree::getNode)
              .longStream()
              .mapToObj(this::getNode)
              .filter(leaf -> leaf.owner() != label)
              .toList();
      LongSet labels = new LongOpenHashSet(donorLabels);
      foreignLeaves.forEach(leaf -> labels.add(leaf.owner()));
      if (!labels.contains(TreeNode.NO_OWNER)
          && labels.size() <= MAX_DONOR_COUNT
          && overlapCount + foreignLeaves.size() <= MAX_OVERLAP_COUNT) {
        selectedIds.add(id);
        donorLabels = labels;
        overlapCount += foreignLeaves.size();
        foreignLeaves.forEach(
            leaf -> ballsByLeafId.computeIfAbsent(leaf.id(), _ -> new ArrayList<>()).add(ball));
      }
    }
    SortedMap<Long, List<BallOverlap>> overlapsByDonor = new TreeMap<>();
    if (donorLabels.size() <= MAX_DONORS_PER_BALL * selectedIds.size()) {
      ballsByLeafId.forEach(
          (leafId, balls) ->
              overlapsByDonor
                  .computeIfAbsent(getNode(leafId).owner(), _ -> new ArrayList<>())
                  .add(new BallOverlap(leafId, createDivision(balls))));
    }
    return overlapsByDonor;
  }

  private ChainBall getBall(long id) {
    TreeNode link = getNode(tree.getParentId(id));
    return ChainBall.of(link, (int) (id - link.firstChildId()));
  }

  /** Keeps the balls that queries probably visit while the query sample is still empty. */
  private boolean isNearPoints(ChainBall ball, CellSample sample) {
    if (recipientsByLeafId.get(ball.link().firstChildId() + ball.index()) == label) {
      return false;
    }
    double reach = NEAR_RADIUS_RATIO * ball.radius();
    return IntStream.range(
            0, Math.min(NEAR_POINT_COUNT, sample.points().length / sample.dimension()))
        .anyMatch(
            row ->
                Distance.computeSquaredDistance(
                        ball.center(), sample.points(), row * sample.dimension())
                    < reach * reach);
  }

  private static Division.Balls createDivision(List<ChainBall> balls) {
    List<ChainBall> sorted =
        balls.stream().sorted(Comparator.comparingDouble(ChainBall::radius)).toList();
    return new Division.Balls(
        Vectors.concatenate(sorted.stream().map(ChainBall::center).toList()),
        sorted.stream().mapToDouble(ChainBall::radius).toArray());
  }

  private void findBalls(long[] leafIds) {
    Long2LongMap recipientsByLinkId = new Long2LongOpenHashMap();
    for (long id : leafIds) {
      // The root counts as its own parent, and the tree may have it divided although the cell does
      // not.
      TreeNode link =
          id == TreeNode.ROOT_ID || tree.getNode(id) == null ? null : getNode(tree.getParentId(id));
      if (link != null
          && link.division() instanceof Division.Balls balls
          && id != link.firstChildId() + balls.centerCount()) {
        long recipient =
            recipientsByLinkId.computeIfAbsent(link.id(), (long _) -> findRemainderOwner(link));
        if (recipient != TreeNode.NO_OWNER) {
          recipientsByLeafId.put(id, recipient);
        }
      }
    }
  }

  private long findRemainderOwner(TreeNode link) {
    TreeNode node = link;
    while (node.division() instanceof Division.Balls balls) {
      node = getNode(node.firstChildId() + balls.centerCount());
    }
    return node.isLeaf() ? node.owner() : TreeNode.NO_OWNER;
  }

  private TreeNode getNode(long id) {
    return requireNonNull(tree.getNode(id));
  }
}
