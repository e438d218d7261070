package dev.coppice.server.membership;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.ReplicaReport.CoVisit;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.runtime.TimeSlices;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Routes recent queries of the local cells, to find the other cells that those queries need. */
final class CoVisitSampler {
  /** The queries of one cell that are routed together. */
  static final int QUERY_COUNT = 32;

  /**
   * Fewer queries are routed if they visit more cells than this in all, which bounds their cost.
   */
  private static final int MAX_VISIT_COUNT = 512;

  private static final int MAX_REPORTED_CELL_COUNT = 24;

  private final ClusterMap map;
  private final Scheduler scheduler;
  private final Long2ObjectMap<List<CoVisit>> unreportedByLabel = new Long2ObjectOpenHashMap<>();

  CoVisitSampler(ClusterMap map, Scheduler scheduler) {
    this.map = map;
    this.scheduler = scheduler;
  }

  /** Routes the unexamined queries of {@code cells}, over as many turns as that needs. */
  void examineCells(List<Cell> cells, Runnable onDone) {
    Queue<Examination> examinations = new ArrayDeque<>();
    cells.forEach(cell -> examinations.add(new Examination(cell)));
    TimeSlices.repeatStep(
        scheduler,
        () -> {
          if (!examinations.isEmpty() && !examinations.element().tryRouteQuery()) {
            examinations.remove().storeResult();
          }
          return !examinations.isEmpty();
        },
        onDone);
  }

  @Nullable List<CoVisit> getUnreported(long label) {
    return unreportedByLabel.get(label);
  }

  void clearUnreported() {
    unreportedByLabel.clear();
  }

  /** The routing of one cell's queries. */
  private final class Examination {
    private final long label;
    private final RoutingTree tree;
    private final List<QueryBall> queries;
    private final Long2IntLinkedOpenHashMap countsByLabel = new Long2IntLinkedOpenHashMap();
    private int routedCount;
    private int visitCount;

    Examination(Cell cell) {
      label = cell.getLabel();
      tree = map.getTree(cell.getCollection().id());
      queries = cell.getLoad().takeUnexaminedQueries(QUERY_COUNT);
    }

    /** Returns false if no further query is needed. */
    boolean tryRouteQuery() {
      if (routedCount == queries.size() || visitCount >= MAX_VISIT_COUNT) {
        return false;
      }
      QueryBall query = queries.get(routedCount++);
      tree.findOwners(
          query.center(),
          query.radius() * query.radius(),
          TreeNode.ROOT_ID,
          (owner, _) -> {
            countsByLabel.addTo(owner, 1);
            visitCount++;
          });
      return true;
    }

    void storeResult() {
      if (routedCount == 0) {
        return;
      }
      countsByLabel.remove(label);
      unreportedByLabel.put(
          label,
          countsByLabel.long2IntEntrySet().stream()
              .map(
                  entry ->
                      new CoVisit(entry.getLongKey(), entry.getIntValue() / (float) routedCount))
              .sorted(Comparator.comparingDouble(visit -> -visit.share()))
              .limit(MAX_REPORTED_CELL_COUNT)
              .toList());
    }
  }
}
