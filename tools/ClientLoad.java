import dev.coppice.bench.npy.NpyArray;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.protocol.net.TransportSecurity;

/**
 * Closed-loop searches through the Java client, as the reference of http_throughput.py. The process
 * serves all rounds, so that the JIT compiler warms up once.
 *
 * <p>Arguments: seed address, queries file, ids file, k, searches in flight, and optionally the CA
 * certificate and the token file. Each input line is "vector SECONDS" or "id SECONDS", and gets an
 * output line with the number of successful searches.
 */
void main(String[] arguments) throws Exception {
  ClientOptions options = ClientOptions.create(List.of(arguments[0]));
  NpyArray queries = NpyArray.open(Path.of(arguments[1]));
  NpyArray ids = NpyArray.open(Path.of(arguments[2]));
  int k = Integer.parseInt(arguments[3]);
  int inFlightCount = Integer.parseInt(arguments[4]);
  if (arguments.length > 5) {
    options =
        options.withCredentials(
            Path.of(arguments[5]), TransportSecurity.readToken(Path.of(arguments[6])));
  }
  try (CoppiceClient client = CoppiceClient.connect(options)) {
    Function<float[], Query> createQuery = vector -> Query.create(vector, k);
    Map<String, LongFunction<CompletableFuture<?>>> modes =
        Map.of(
            "vector",
            index -> client.searchAsync(createQuery.apply(readRow(queries, index))),
            "id",
            index -> client.searchByIdAsync(ids.getLong(index % ids.getRowCount()), createQuery));
    for (String line; (line = IO.readln()) != null; ) {
      String[] fields = line.split(" ");
      IO.println(runSearches(modes.get(fields[0]), inFlightCount, Double.parseDouble(fields[1])));
    }
  }
}

float[] readRow(NpyArray array, long index) {
  var vector = new float[array.getColumnCount()];
  array.readRows(index % array.getRowCount(), 1, vector);
  return vector;
}

long runSearches(LongFunction<CompletableFuture<?>> startSearch, int inFlightCount, double seconds)
    throws InterruptedException {
  long deadlineNanos = System.nanoTime() + (long) (seconds * 1e9);
  var permits = new Semaphore(inFlightCount);
  var successCount = new LongAdder();
  for (long index = 0; System.nanoTime() < deadlineNanos; index++) {
    permits.acquire();
    startSearch
        .apply(index)
        .whenComplete(
            (_, failure) -> {
              successCount.add(failure == null ? 1 : 0);
              permits.release();
            });
  }
  permits.acquire(inFlightCount);
  return successCount.sum();
}
