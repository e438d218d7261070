package dev.coppice.geometry.routing;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records the merges that may have dropped balls or forwarded leaves. Those are the only changes
 * that enlarge a leaf, and they do so only within that ball or leaf. A copy of the tree that missed
 * versions of a node may never have known it, so that node's whole region counts as affected.
 */
final class BallDrops {
  static final int MAX_RECORD_COUNT = 64;

  private record KnownDrop(long number, List<Division.Balls> balls) {}

  private final ArrayDeque<KnownDrop> knownDrops = new ArrayDeque<>();
  private long changeCount;
  private long lastEvictedNumber;
  private long lastUnknownNumber;
  private long lastForwardNumber;

  long getChangeCount() {
    return changeCount;
  }

  /** Returns the number of the last change that may have forwarded a leaf, or 0. */
  long getLastForwardNumber() {
    return lastForwardNumber;
  }

  void recordForwarding(TreeEntry leaf) {
    lastForwardNumber = ++changeCount;
    recordUnknownDrop(leaf);
  }

  /** Notes that {@code node}, which has other children, is about to replace that of the entry. */
  void recordChange(TreeEntry entry, TreeNode node) {
    boolean isRefinement = entry.node.isLeaf() && node.version() == entry.node.version() + 1;
    // Any other division of the root may have ended a rebuild, which has forwarded all old leaves.
    boolean isRoot = entry.parent == null;
    if (isRefinement || node.isLeaf() || !(isRoot || node.division() instanceof Division.Balls)) {
      return;
    }
    changeCount++;
    List<Division.Balls> droppedBalls = new ArrayList<>();
    for (TreeEntry link = entry;
        link.node.division() instanceof Division.Balls balls;
        link = link.children[balls.centerCount()]) {
      entry.unknownDropNumber = Math.max(entry.unknownDropNumber, link.unknownDropNumber);
      long firstKeptIndex = node.firstChildId() - link.node.firstChildId();
      if (firstKeptIndex >= 0 && firstKeptIndex < balls.centerCount()) {
        droppedBalls.add(copyPrefix(balls, (int) firstKeptIndex));
        knownDrops.addLast(new KnownDrop(changeCount, droppedBalls));
        if (knownDrops.size() > MAX_RECORD_COUNT) {
          lastEvictedNumber = knownDrops.removeFirst().number();
        }
        return;
      }
      droppedBalls.add(balls);
    }
    if (isRoot) {
      lastForwardNumber = changeCount;
    }
    recordUnknownDrop(entry);
  }

  private void recordUnknownDrop(TreeEntry entry) {
    entry.unknownDropNumber = changeCount;
    lastUnknownNumber = changeCount;
  }

  /** Returns whether some {@link TreeEntry#unknownDropNumber} may exceed {@code sinceCount}. */
  boolean hasUnknownDrop(long sinceCount) {
    return lastUnknownNumber > sinceCount;
  }

  /** Returns true also if the drops after {@code sinceCount} are no longer all recorded. */
  boolean intersectsKnownDrop(long sinceCount, float[] query, double radius) {
    if (sinceCount == changeCount) {
      return false;
    }
    return lastEvictedNumber > sinceCount
        || knownDrops.stream()
            .filter(drop -> drop.number() > sinceCount)
            .flatMap(drop -> drop.balls().stream())
            .anyMatch(balls -> intersects(balls, query, radius));
  }

  private static Division.Balls copyPrefix(Division.Balls balls, int count) {
    int dimension = balls.centers().length / balls.centerCount();
    return new Division.Balls(
        Arrays.copyOf(balls.centers(), count * dimension), Arrays.copyOf(balls.radii(), count));
  }

  private static boolean intersects(Division.Balls balls, float[] query, double radius) {
    for (int ball = 0; ball < balls.centerCount(); ball++) {
      double distance =
          Math.sqrt(Distance.computeSquaredDistance(query, balls.centers(), ball * query.length));
      if (Bounds.computeDistanceToBall(distance, balls.radii()[ball]) <= radius) {
        return true;
      }
    }
    return false;
  }
}
