import dev.coppice.bench.npy.NpyArray;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.protocol.net.TransportSecurity;

/**
 * Closed-loop searches through the Java client, as the reference of http_throughput.py. The process
 * serves all rounds, so that the JIT compiler warms up once.
 *
 * <p>Arguments: seed address, queries file, ids file, k, the number of clients, and optionally the
 * CA certificate and the token file. Each input line is "vector SECONDS" or "id SECONDS", and gets
 * an output line with the number of successful searches.
 */
void main(String[] arguments) throws Exception {
  ClientOptions options = ClientOptions.create(List.of(arguments[0]));
  NpyArray queries = NpyArray.open(Path.of(arguments[1]));
  NpyArray ids = NpyArray.open(Path.of(arguments[2]));
  int k = Integer.parseInt(arguments[3]);
  int clientCount = Integer.parseInt(arguments[4]);
  if (arguments.length > 5) {
    options =
        options.withCredentials(
            Path.of(arguments[5]), TransportSecurity.readToken(Path.of(arguments[6])));
  }
  var clients = new ArrayList<CoppiceClient>();
  while (clients.size() < clientCount) {
    clients.add(CoppiceClient.connect(options));
  }
  Function<float[], Query> createQuery = vector -> Query.create(vector, k);
  Map<String, Search> modes =
      Map.of(
          "vector",
          (client, index) -> client.searchAsync(createQuery.apply(readRow(queries, index))),
          "id",
          (client, index) ->
              client.searchByIdAsync(ids.getLong(index % ids.getRowCount()), createQuery));
  for (String line; (line = IO.readln()) != null; ) {
    String[] fields = line.split(" ");
    long deadlineNanos = System.nanoTime() + (long) (Double.parseDouble(fields[1]) * 1e9);
    var successCount = new LongAdder();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (CoppiceClient client : clients) {
        threads.execute(
            () -> runSearches(client, modes.get(fields[0]), deadlineNanos, successCount));
      }
    }
    IO.println(successCount);
  }
  clients.forEach(CoppiceClient::close);
}

/** As many as in one batch of the HTTP load. */
static final int IN_FLIGHT_COUNT = 256;

interface Search {
  CompletableFuture<?> start(CoppiceClient client, long queryIndex);
}

float[] readRow(NpyArray array, long index) {
  var vector = new float[array.getColumnCount()];
  array.readRows(index % array.getRowCount(), 1, vector);
  return vector;
}

void runSearches(CoppiceClient client, Search search, long deadlineNanos, LongAdder successCount) {
  var permits = new Semaphore(IN_FLIGHT_COUNT);
  for (long index = new Random().nextInt(1 << 30); System.nanoTime() < deadlineNanos; index++) {
    permits.acquireUninterruptibly();
    search
        .start(client, index)
        .whenComplete(
            (_, failure) -> {
              successCount.add(failure == null ? 1 : 0);
              permits.release();
            });
  }
  permits.acquireUninterruptibly(IN_FLIGHT_COUNT);
}
