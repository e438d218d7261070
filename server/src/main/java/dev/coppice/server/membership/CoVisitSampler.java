package dev.coppice.server.membership;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.planner.message.ReplicaReport.CoVisit;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.cell.Cell;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes recent queries of the local cells, to find the other cells that those queries need. */
final class CoVisitSampler {
  /** Routing these takes about 1 ms. */
  private static final int QUERY_COUNT = 32;

  /** Fewer queries are routed if they visit more cells than this in all, which bounds that time. */
  private static final int MAX_VISIT_COUNT = 512;

  private static final int MAX_REPORTED_CELL_COUNT = 24;

  private final ClusterMap map;
  private final Long2ObjectMap<List<CoVisit>> unreportedByLabel = new Long2ObjectOpenHashMap<>();

  CoVisitSampler(ClusterMap map) {
    this.map = map;
  }

  /** Examines the cell that has gathered the most queries since it was last examined. */
  void examineNext(List<Cell> cells) {
    cells.stream()
        .max(Comparator.comparingInt(cell -> cell.getLoad().getUnexaminedQueryCount()))
        .filter(cell -> cell.getLoad().getUnexaminedQueryCount() >= QUERY_COUNT)
        .ifPresent(this::sampleCell);
  }

  void sampleCell(Cell cell) {
    List<QueryBall> queries = cell.getLoad().takeUnexaminedQueries(QUERY_COUNT);
    if (queries.isEmpty()) {
      return;
    }
    var countsByLabel = new Long2IntLinkedOpenHashMap();
    int[] visitCount = {0};
    int queryCount = 0;
    while (queryCount < queries.size() && visitCount[0] < MAX_VISIT_COUNT) {
      QueryBall query = queries.get(queryCount++);
      map.getTree(cell.getCollection().id())
          .findOwners(
              query.center(),
              query.radius() * query.radius(),
              TreeNode.ROOT_ID,
              (label, _) -> {
                countsByLabel.addTo(label, 1);
                visitCount[0]++;
              });
    }
    countsByLabel.remove(cell.getLabel());
    float routedCount = queryCount;
    unreportedByLabel.put(
        cell.getLabel(),
        countsByLabel.long2IntEntrySet().stream()
            .map(entry -> new CoVisit(entry.getLongKey(), entry.getIntValue() / routedCount))
            .sorted(Comparator.comparingDouble(visit -> -visit.share()))
            .limit(MAX_REPORTED_CELL_COUNT)
            .toList());
  }

  @Nullable List<CoVisit> getUnreported(long label) {
    return unreportedByLabel.get(label);
  }

  void clearUnreported() {
    unreportedByLabel.clear();
  }
}
