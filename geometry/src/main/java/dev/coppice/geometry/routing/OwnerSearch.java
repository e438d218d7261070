package dev.coppice.geometry.routing;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.LeafSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lowest bound among the leaves of each owner, by branch and bound: a router need not
 * tighten the bound of a leaf once that exceeds the bound of another leaf of the same owner.
 */
final class OwnerSearch {
  /** Below every bound, for an owner whose leaves are all skipped. */
  private static final double SKIPPED = Double.NEGATIVE_INFINITY;

  private final List<LeafOwner> foundOwners = new ArrayList<>();
  private @Nullable OwnerVisitor visitor;
  private long searchNumber;
  private double radius;

  void start(OwnerVisitor newVisitor, double newRadius) {
    visitor = newVisitor;
    radius = newRadius;
    searchNumber++;
    foundOwners.clear();
  }

  boolean isActive() {
    return visitor != null;
  }

  /** Returns the highest bound with which a leaf of {@code owner} could change the result. */
  double getBoundLimit(LeafOwner owner) {
    if (owner.searchNumber != searchNumber) {
      LeafSet skipped = requireNonNull(visitor).getSkippedLeaves(owner.label);
      boolean isSkipped = !skipped.isEmpty() && skipped.hasSameLeaves(owner.getLeaves());
      owner.searchNumber = searchNumber;
      owner.skippedLeaves = skipped.isEmpty() || isSkipped ? null : skipped;
      owner.boundLimit = isSkipped ? SKIPPED : radius;
      owner.lowerBound = Double.NaN;
    }
    return owner.boundLimit;
  }

  void offerLeaf(TreeEntry leaf, LeafOwner owner, double lowerBound) {
    if (lowerBound <= getBoundLimit(owner)
        && (owner.skippedLeaves == null || !owner.skippedLeaves.contains(leaf.node.id()))) {
      if (Double.isNaN(owner.lowerBound)) {
        foundOwners.add(owner);
      }
      owner.lowerBound = lowerBound;
      owner.boundLimit = Math.nextDown(lowerBound);
    }
  }

  void visitOwners() {
    for (int index = 0; index < foundOwners.size(); index++) {
      LeafOwner owner = foundOwners.get(index);
      requireNonNull(visitor).visit(owner.label, owner.lowerBound);
    }
  }

  void stop() {
    visitor = null;
  }
}
