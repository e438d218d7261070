package dev.coppice.bench.load;

import dev.coppice.bench.data.Rows;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.bench.report.RunRecord.StaleClientResult;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.message.CoppiceException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Clients that cache the routing tree before a run and send their first query after it. */
final class StaleClients {
  /** A client fetches its map delta in the background after a reply. */
  private static final long SYNC_WAIT_NANOS = 2 * RunClock.NANOS_PER_SECOND;

  private final ClientPool pool;
  private final List<CoppiceClient> clients;

  StaleClients(ClientPool pool, int clientCount) {
    this.pool = pool;
    clients = pool.connectClients(clientCount).stream().flatMap(List::stream).toList();
  }

  /**
   * Sends each client's first query and adds its answer to {@code answers}. Null without clients.
   */
  @Nullable StaleClientResult sendFirstQueries(Rows queries, int k, List<Answer> answers) {
    if (clients.isEmpty() || queries.count() == 0) {
      return null;
    }
    CoppiceClient freshClient = pool.connectClient(0);
    List<StaleClientResult> results = new ArrayList<>();
    for (CoppiceClient client : clients) {
      results.add(
          compareQuery(
              client,
              freshClient,
              Query.create(queries.readRow(results.size() % queries.count()), k),
              answers));
    }
    RunClock.sleepUntil(RunClock.getNanos() + SYNC_WAIT_NANOS);
    long syncedFactCount =
        clients.stream().mapToLong(client -> client.getStats().syncedFactCount()).sum();
    return results.stream()
        .reduce(
            new StaleClientResult(
                0, 0, 0, 0, 0, syncedFactCount, freshClient.getStats().treeNodeCount()),
            StaleClientResult::addResult);
  }

  private static StaleClientResult compareQuery(
      CoppiceClient staleClient, CoppiceClient freshClient, Query query, List<Answer> answers) {
    try {
      long startNanos = RunClock.getNanos();
      SearchResult result = staleClient.search(query);
      answers.add(
          QuerySender.createAnswer(query, IdFilter.ALL, result, startNanos, RunClock.getNanos()));
      int staleCount = result.stats().cellsVisited();
      int freshCount = freshClient.search(query).stats().cellsVisited();
      return new StaleClientResult(
          1, 0, staleCount, freshCount, staleCount > freshCount ? 1 : 0, 0, 0);
    } catch (CoppiceException _) {
      return new StaleClientResult(1, 1, 0, 0, 0, 0, 0);
    }
  }
}
