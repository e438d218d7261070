package dev.coppice.bench.workload;

import dev.coppice.bench.data.Points;
import java.util.List;

/**
 * A base of points and the phases that run on it, in order.
 *
 * @param staleClientCount the clients that connect before the phases and first query after them
 */
public record Workload(int k, Points base, List<Phase> phases, int staleClientCount) {
  public int getDimension() {
    return base.vectors().dimension();
  }
}
