package dev.coppice.geometry.partition;

import dev.coppice.geometry.CoverScope;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A node of a {@link DraftTree}, with the probes that intersect it. Compared by identity. */
final class Region {
  /** The radius of the smallest ball that this region descends from, or infinity. */
  final double enclosingRadius;

  final CoverScope scope;

  /** The probes whose centers are in this region. */
  final List<Probe> members = new ArrayList<>();

  /** The probes that a router would send here, members included. */
  final List<Probe> visitors = new ArrayList<>();

  private @Nullable Division division;
  private List<Region> children = List.of();

  /** Creates the region of all space. */
  Region() {
    this(Double.POSITIVE_INFINITY, CoverScope.ROOT);
  }

  private Region(double enclosingRadius, CoverScope scope) {
    this.enclosingRadius = enclosingRadius;
    this.scope = scope;
  }

  /** Returns child {@code index} of a node in this region, without probes. */
  Region createChild(Division parentDivision, int index) {
    double radius =
        parentDivision instanceof Division.Balls balls && index < balls.centerCount()
            ? Math.min(enclosingRadius, balls.radii()[index])
            : enclosingRadius;
    return new Region(radius, scope.createChildScope(parentDivision, index));
  }

  @Nullable Division getDivision() {
    return division;
  }

  List<Region> getChildren() {
    return children;
  }

  /** Returns the number of counted members. */
  int computeWeight() {
    return (int) members.stream().filter(Probe::isCounted).count();
  }

  static int computeWeight(List<Region> regions) {
    return regions.stream().mapToInt(Region::computeWeight).sum();
  }

  /** Divides this leaf, routes its probes to the children, and returns the children. */
  List<Region> refine(Division newDivision) {
    division = newDivision;
    children = new ArrayList<>();
    for (int index = 0; index < newDivision.getChildCount(); index++) {
      children.add(createChild(newDivision, index));
    }
    RoutingTree tree = createTree(newDivision);
    LongFunction<Region> getChild = id -> children.get((int) id - 1);
    int memberIndex = 0;
    for (Probe probe : visitors) {
      // The members are a subsequence of the visitors.
      if (memberIndex < members.size() && members.get(memberIndex).equals(probe)) {
        memberIndex++;
        getChild.apply(tree.findLeaf(probe.center()).id()).members.add(probe);
      }
      tree.findLeaves(
          probe.center(),
          probe.radius() * probe.radius(),
          (leaf, _) -> getChild.apply(leaf.id()).visitors.add(probe));
    }
    return children;
  }

  /** Returns a tree of one division, in which child {@code i} has the id {@code i + 1}. */
  static RoutingTree createTree(Division division) {
    return RoutingTree.create(
        division.centers().length / division.centerCount(),
        List.of(new TreeNode(TreeNode.ROOT_ID, 1, TreeNode.NO_OWNER, division, 1)));
  }

  static List<Region> listLeaves(List<Region> regions) {
    return regions.stream().flatMap(region -> region.listLeaves().stream()).toList();
  }

  /** Returns the leaves at or below this region, in child order. */
  List<Region> listLeaves() {
    return children.isEmpty() ? List.of(this) : listLeaves(children);
  }
}
