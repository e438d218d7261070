package dev.coppice.geometry.partition;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Enclosure;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Refines a cell's leaves so that each group of queries from other cells, far from this cell's
 * points, gets leaves of its own, which a {@link FragmentRepair} can then hand away. One division
 * serves all groups: a cut for each in turn would multiply the leaves. Where nothing prunes, no
 * bisector saves a visit and planning ends here.
 */
final class VisitorSeparator {
  /** The number of points that a query's distance from the cell's data is measured against. */
  private static final int POINT_COUNT = 512;

  /** A query joins a group whose mean is within this share of its distance from the points. */
  private static final double MAX_GROUP_DISTANCE_RATIO = 0.75;

  /** That distance ignores this share of the points, which may be a fragment of its own data. */
  private static final double NEAREST_POINT_SHARE = 0.1;

  /** A group gets a center in a leaf only if that saves a visit for this share of its visitors. */
  private static final double MIN_PRUNED_SHARE = 0.5;

  private static final int MIN_GROUP_SIZE = 3;

  /** A query with a radius over this multiple of the median is an outlier, and shapes no region. */
  private static final double MAX_RADIUS_RATIO = 2;

  private final List<List<Probe>> groups = new ArrayList<>();

  /** The members of the groups, and the cell's own points and queries, which have no cluster. */
  private final List<Probe> probes = new ArrayList<>();

  /** {@code points} must be in random order; {@code routes} belong to {@code queries}. */
  VisitorSeparator(
      List<float[]> points, List<QueryBall> queries, List<QueryRoute> routes, long label) {
    List<float[]> ownPoints = points.subList(0, Math.min(POINT_COUNT, points.size()));
    ownPoints.forEach(point -> probes.add(new Probe(point, 0, Probe.NO_CLUSTER, true)));
    List<QueryBall> foreignQueries = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      if (routes.get(index).homeLabel() == label) {
        probes.add(queries.get(index).toProbe(true));
      } else {
        foreignQueries.add(queries.get(index));
      }
    }
    if (!ownPoints.isEmpty() && !foreignQueries.isEmpty()) {
      for (List<Probe> group : groupQueries(foreignQueries, Vectors.createEstimator(ownPoints))) {
        if (group.size() >= MIN_GROUP_SIZE) {
          List<Probe> members =
              group.stream().map(each -> each.withCluster(groups.size())).toList();
          groups.add(members);
          probes.addAll(members);
        }
      }
    }
  }

  /** Returns the refinements, parents first; empty if no leaf serves two groups. */
  List<TreeNode> planRefinements(CellSample sample, long label, long firstFreeNodeId) {
    if (groups.isEmpty()) {
      return List.of();
    }
    List<Enclosure> enclosures = groups.stream().map(Enclosure::fit).toList();
    DraftTree draft = new DraftTree(sample, probes);
    draft.listLeaves().forEach(leaf -> divideLeaf(leaf, enclosures));
    return draft
        .build(draft.listLeaves().stream().map(List::of).toList(), label, firstFreeNodeId)
        .nodes();
  }

  private static List<List<Probe>> groupQueries(List<QueryBall> queries, DistanceEstimator points) {
    double medianRadius =
        queries.stream().mapToDouble(QueryBall::radius).sorted().toArray()[queries.size() / 2];
    double[] squaredDistances = new double[points.getCenterCount()];
    List<List<Probe>> groups = new ArrayList<>();
    List<float[]> means = new ArrayList<>();
    for (QueryBall query : queries) {
      if (Double.isInfinite(query.radius()) || query.radius() > MAX_RADIUS_RATIO * medianRadius) {
        continue;
      }
      points.estimateSquaredDistances(query.center(), squaredDistances);
      Arrays.sort(squaredDistances);
      double limit =
          MAX_GROUP_DISTANCE_RATIO
              * Math.sqrt(squaredDistances[(int) (NEAREST_POINT_SHARE * squaredDistances.length)]);
      if (limit <= query.radius()) {
        continue;
      }
      int nearest = groups.size();
      for (int group = 0; group < groups.size(); group++) {
        double distance =
            Math.sqrt(Distance.computeSquaredDistance(query.center(), means.get(group)));
        if (distance < limit) {
          limit = distance;
          nearest = group;
        }
      }
      if (nearest == groups.size()) {
        groups.add(new ArrayList<>());
        means.add(query.center());
      }
      groups.get(nearest).add(query.toProbe(false));
      means.set(nearest, Vectors.computeMean(Probe.listCenters(groups.get(nearest))));
    }
    return groups;
  }

  /** Uses balls in unbounded space, which must stay whole for later clusters; else bisectors. */
  private static void divideLeaf(Region leaf, List<Enclosure> enclosures) {
    Int2IntSortedMap visitorCounts = Probe.countByCluster(leaf.visitors);
    List<Enclosure> visitingGroups =
        visitorCounts
            .keySet()
            .intStream()
            .filter(group -> group != Probe.NO_CLUSTER && visitorCounts.get(group) > 1)
            .mapToObj(enclosures::get)
            .toList();
    if (visitingGroups.isEmpty()) {
      return;
    }
    if (Double.isInfinite(leaf.enclosingRadius)) {
      leaf.refine(Enclosure.createBalls(visitingGroups));
      return;
    }
    // The owner's part of the leaf stays with its own queries, or else with the largest group.
    int dominant =
        Collections.max(
                visitorCounts.int2IntEntrySet(),
                Comparator.comparingInt(Int2IntMap.Entry::getIntValue))
            .getIntKey();
    int keeper = visitorCounts.containsKey(Probe.NO_CLUSTER) ? Probe.NO_CLUSTER : dominant;
    List<Probe> keptVisitors = listVisitors(leaf, keeper);
    float[] keptCenter = Vectors.computeMean(Probe.listCenters(keptVisitors));
    List<float[]> centers = new ArrayList<>(List.of(keptCenter));
    for (int group : visitorCounts.keySet().toIntArray()) {
      if (group != keeper && visitorCounts.get(group) > 1) {
        float[] center = enclosures.get(group).center();
        long prunedCount =
            listVisitors(leaf, group).stream()
                .filter(each -> each.isBeyondBisector(center, keptCenter))
                .count();
        long crossingCount =
            keptVisitors.stream()
                .filter(each -> each.radius() > 0 && !each.isBeyondBisector(keptCenter, center))
                .count();
        if (prunedCount - crossingCount >= MIN_PRUNED_SHARE * visitorCounts.get(group)) {
          centers.add(center);
        }
      }
    }
    if (centers.size() > 1) {
      leaf.refine(new Division.NearestCenter(Vectors.concatenate(centers), centers.size()));
    }
  }

  private static List<Probe> listVisitors(Region leaf, int group) {
    return leaf.visitors.stream().filter(probe -> probe.cluster() == group).toList();
  }
}
