package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToDoubleFunction;

/**
 * Finds the subtrees whose rebuild is worth a {@link RebuildEstimate}: those of a few cells that
 * have taken many writes for their size since their last estimate. The writes thus amortize the
 * estimates and the copies, and a cluster without writes has no candidates.
 *
 * <p>Sizes are in units of the maximum cell size. A cell's points and writes are assumed to be
 * spread evenly over its leaves; the estimate has the true size.
 */
public final class RebuildCandidates {
  private static final int MAX_OWNER_COUNT = (int) (4 * RebuildEstimate.MAX_SIZE);
  private static final double MIN_WRITTEN_SHARE = 0.3;

  /**
   * A subtree with several owners.
   *
   * @param ownerLabels sorted
   * @param collectorLabel the owner that probably holds most of the subtree's points
   */
  public record Candidate(long subtreeId, long[] ownerLabels, long collectorLabel, int nodeCount) {}

  /** The totals of an inner node's subtree. */
  private static final class Summary {
    /** Stops growing past {@link #MAX_OWNER_COUNT} entries. */
    final Long2DoubleRBTreeMap sizesByOwner = new Long2DoubleRBTreeMap();

    int nodeCount = 1;
    double writtenSinceUpdate;
    double writtenSinceEstimate;

    void addSize(long owner, double size) {
      if (sizesByOwner.size() <= MAX_OWNER_COUNT) {
        sizesByOwner.addTo(owner, size);
      }
    }
  }

  private Long2ObjectMap<Summary> summariesById = new Long2ObjectOpenHashMap<>();

  /**
   * Records writes and returns the candidates, the largest subtree first. Takes time linear in the
   * size of the tree.
   *
   * @param getSize returns the size of a cell
   * @param getWrittenSize returns the size of a cell's writes since the previous call
   */
  public List<Candidate> updateCandidates(
      RoutingTree tree, LongToDoubleFunction getSize, LongToDoubleFunction getWrittenSize) {
    List<TreeNode> nodes = tree.getNodes();
    Long2IntOpenHashMap leafCounts = new Long2IntOpenHashMap();
    nodes.stream().filter(TreeNode::isLeaf).forEach(leaf -> leafCounts.addTo(leaf.owner(), 1));
    Long2ObjectMap<Summary> summaries = new Long2ObjectOpenHashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    for (TreeNode node : nodes.reversed()) {
      if (node.isLeaf()) {
        continue;
      }
      Summary summary = new Summary();
      for (long childId : node.streamChildIds().toArray()) {
        Summary child = summaries.get(childId);
        if (child == null) {
          long owner = requireNonNull(tree.getNode(childId)).owner();
          int leafCount = Math.max(1, leafCounts.get(owner));
          summary.nodeCount++;
          summary.addSize(owner, getSize.applyAsDouble(owner) / leafCount);
          summary.writtenSinceUpdate += getWrittenSize.applyAsDouble(owner) / leafCount;
        } else {
          summary.nodeCount += child.nodeCount;
          child.sizesByOwner.forEach(summary::addSize);
          summary.writtenSinceUpdate += child.writtenSinceUpdate;
        }
      }
      Summary previous = summariesById.get(node.id());
      summary.writtenSinceEstimate =
          summary.writtenSinceUpdate + (previous == null ? 0 : previous.writtenSinceEstimate);
      summaries.put(node.id(), summary);
      if (isDue(summary)) {
        candidates.add(createCandidate(node.id(), summary));
      }
    }
    summariesById = summaries;
    candidates.sort(Comparator.comparingInt(Candidate::nodeCount).reversed());
    return candidates;
  }

  /**
   * Notes that {@code candidate} gets its estimate. So, in effect, do the subtrees within it that
   * have most of its nodes, such as the rest of a chain of balls.
   */
  public void recordEstimate(RoutingTree tree, Candidate candidate) {
    for (TreeNode node : tree.getSubtreeNodes(candidate.subtreeId())) {
      Summary summary = summariesById.get(node.id());
      if (summary != null && 2 * summary.nodeCount > candidate.nodeCount()) {
        summary.writtenSinceEstimate = 0;
      }
    }
  }

  private static boolean isDue(Summary summary) {
    Long2DoubleMap sizes = summary.sizesByOwner;
    double size = sizes.values().doubleStream().sum();
    return summary.writtenSinceEstimate > MIN_WRITTEN_SHARE * size
        && sizes.size() > 1
        && sizes.size() <= MAX_OWNER_COUNT
        && !sizes.containsKey(TreeNode.NO_OWNER)
        && size <= RebuildEstimate.MAX_SIZE;
  }

  private static Candidate createCandidate(long subtreeId, Summary summary) {
    Long2DoubleMap sizes = summary.sizesByOwner;
    return new Candidate(
        subtreeId,
        sizes.keySet().toLongArray(),
        Collections.max(
                sizes.long2DoubleEntrySet(),
                Comparator.comparingDouble(Long2DoubleMap.Entry::getDoubleValue))
            .getLongKey(),
        summary.nodeCount);
  }
}
