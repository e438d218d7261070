package dev.coppice.geometry.partition;

import dev.coppice.geometry.CoverScope;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node of a {@link DraftTree}, with the probes that intersect it. Compared by identity. */
final class Region {
  /** Only a bulk import has more probes than this, so a node's plans use one thread. */
  private static final int MAX_SEQUENTIAL_PROBE_COUNT = 1 << 16;

  /**
   * A probe visits only this many children, the nearest, which bounds the time where little prunes.
   */
  private static final int MAX_VISIT_COUNT = 8;

  private static final int PROBES_PER_TASK = 1 << 14;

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

  /** Returns the number of members. */
  int computeWeight() {
    return members.size();
  }

  static int computeWeight(List<Region> regions) {
    return regions.stream().mapToInt(Region::computeWeight).sum();
  }

  boolean allowsParallelTasks() {
    return visitors.size() > MAX_SEQUENTIAL_PROBE_COUNT;
  }

  /** Divides this leaf, routes its probes to the children, and returns the children. */
  List<Region> refine(Division newDivision) {
    division = newDivision;
    children = new ArrayList<>();
    for (int index = 0; index < newDivision.getChildCount(); index++) {
      children.add(createChild(newDivision, index));
    }
    int chunkCount = Math.ceilDiv(visitors.size(), PROBES_PER_TASK);
    IntStream chunks = IntStream.range(0, chunkCount);
    List<IntList> routesByChunk =
        (allowsParallelTasks() ? chunks.parallel() : chunks)
            .mapToObj(chunk -> routeVisitors(newDivision, chunk * PROBES_PER_TASK))
            .toList();
    int visitorIndex = 0;
    int memberIndex = 0;
    for (IntList routes : routesByChunk) {
      for (int index = 0; index < routes.size(); index++) {
        Probe probe = visitors.get(visitorIndex);
        int child = routes.getInt(index);
        if (child >= 0) {
          children.get(child).visitors.add(probe);
          continue;
        }
        visitorIndex++;
        // The members are a subsequence of the visitors.
        if (memberIndex < members.size() && members.get(memberIndex).equals(probe)) {
          memberIndex++;
          children.get(~child).members.add(probe);
        }
      }
    }
    return children;
  }

  /** Lists, for each probe of one task, the children that it visits and then its own, inverted. */
  private IntList routeVisitors(Division newDivision, int firstIndex) {
    RoutingTree tree = createTree(newDivision);
    IntList routes = new IntArrayList();
    // Each has a lower bound in its high half, whose bits sort like its value, and a child.
    LongArrayList visits = new LongArrayList();
    for (Probe probe :
        visitors.subList(firstIndex, Math.min(firstIndex + PROBES_PER_TASK, visitors.size()))) {
      visits.clear();
      tree.findLeaves(
          probe.center(),
          probe.radius() * probe.radius(),
          (leaf, bound) ->
              visits.add(
                  (long) Float.floatToIntBits((float) bound) << Integer.SIZE | leaf.id() - 1));
      int home = (int) tree.findLeaf(probe.center()).id() - 1;
      if (visits.size() > MAX_VISIT_COUNT) {
        Arrays.sort(visits.elements(), 0, visits.size());
        visits.size(MAX_VISIT_COUNT);
      }
      routes.add(home);
      visits.forEach(
          (long visit) -> {
            if ((int) visit != home) {
              routes.add((int) visit);
            }
          });
      routes.add(~home);
    }
    return routes;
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
