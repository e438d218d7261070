import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.formats.npy.NpyArray;
import dev.coppice.payload.Filter;

/**
 * Closed-loop filtered searches through the Java client, for filter_benchmark.py. The process
 * serves all cases, so that the JIT compiler warms up once.
 *
 * <p>Arguments: seed address, collection, queries file and k. Each input line is "SECONDS FILE",
 * where the file has one filter per query, or an empty line for none. The output line has the
 * number of searches, and then the ids that each query found last, as JSON.
 */
void main(String[] arguments) throws Exception {
  NpyArray vectors = NpyArray.open(Path.of(arguments[2]));
  try (CoppiceClient cluster = CoppiceClient.connect(ClientOptions.create(List.of(arguments[0])))) {
    CoppiceClient client = cluster.getCollection(arguments[1]);
    for (String line; (line = IO.readln()) != null; ) {
      String[] fields = line.split(" ", 2);
      var queries = new ArrayList<Query>();
      for (String filter : Files.readAllLines(Path.of(fields[1]))) {
        var vector = new float[vectors.getColumnCount()];
        vectors.readRows(queries.size(), 1, vector);
        Query query = Query.create(vector, Integer.parseInt(arguments[3]));
        queries.add(filter.isEmpty() ? query : query.withFilter(Filter.parse(filter)));
      }
      IO.println(runSearches(client, queries, Double.parseDouble(fields[0])));
    }
  }
}

static final int IN_FLIGHT_COUNT = 64;

String runSearches(CoppiceClient client, List<Query> queries, double seconds) {
  long deadlineNanos = System.nanoTime() + (long) (seconds * 1e9);
  var permits = new Semaphore(IN_FLIGHT_COUNT);
  var results = new ArrayList<CompletableFuture<SearchResult>>();
  while (results.size() < queries.size() || System.nanoTime() < deadlineNanos) {
    permits.acquireUninterruptibly();
    Query query = queries.get(results.size() % queries.size());
    results.add(client.searchAsync(query).whenComplete((_, _) -> permits.release()));
  }
  var ids = new ArrayList<List<Long>>(Collections.nCopies(queries.size(), List.of()));
  for (int index = 0; index < results.size(); index++) {
    List<SearchResult.Neighbor> neighbors = results.get(index).join().neighbors();
    ids.set(index % queries.size(), neighbors.stream().map(SearchResult.Neighbor::id).toList());
  }
  return results.size() + " " + ids;
}
