package dev.coppice.cli.points;

import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.cli.common.StandardOutput;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.QueryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.client.search.SearchWindow;
import dev.coppice.formats.Table;
import dev.coppice.formats.input.TextValues;
import dev.coppice.formats.reader.PointReader;
import dev.coppice.gateway.message.JsonResponses;
import dev.coppice.protocol.message.CellProfile;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "query",
    description = "Find the exact nearest neighbors of a vector, a stored point or a file's rows.",
    footer = {
      "  coppice query --id 42 -k 5",
      "  coppice query --vector 0.5,-1,2.25",
      "  coppice query --id 42 --filter-file filter.json --with-payload url",
      "  coppice query queries.npy --json > neighbors.jsonl"
    })
public final class QueryCommand implements Callable<Integer> {
  static final class Source {
    @Option(names = "--vector", paramLabel = "X,Y,...", description = "The query's components.")
    private @Nullable String vector;

    @Option(names = "--id", paramLabel = "ID", description = "Search around a stored point.")
    private @Nullable String id;

    @Parameters(paramLabel = "FILE", description = "One query per row, in any import format.")
    private @Nullable Path file;
  }

  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  @Option(
      names = {"-k", "--k"},
      paramLabel = "K",
      description = "The number of neighbors (default: ${DEFAULT-VALUE}).")
  private int k = 20;

  @Option(
      names = "--max-distance",
      paramLabel = "DISTANCE",
      description = "Return only neighbors within this distance, in the collection's metric.")
  private double maxDistance = Double.POSITIVE_INFINITY;

  @Option(
      names = "--allow-partial",
      description = "If a cell is unavailable, return a flagged partial result instead of failing.")
  private boolean isPartialAllowed;

  @Mixin private final SearchOptions searchOptions = new SearchOptions();
  @Mixin private final FileOptions fileOptions = new FileOptions();
  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Option(names = "--json", description = "Print one line of JSON per query.")
  private boolean isJson;

  private QueryOptions queryOptions = QueryOptions.NONE;
  private long printedCount;

  @Override
  public Integer call() throws IOException {
    Arguments.checkRange("-k", k, 1, Limits.MAX_K);
    Limits.checkMaxDistance(maxDistance);
    queryOptions = searchOptions.toQueryOptions();
    try (CoppiceClient client = connection.connect()) {
      if (source.file != null) {
        searchFile(client, source.file);
      } else if (source.id != null) {
        printResult(
            client.searchByIdAsync(TextValues.parseId(source.id), this::createQuery).join());
      } else if (source.vector != null) {
        printResult(client.search(createQuery(parseVector(source.vector))));
      }
    }
    return ExitCode.OK;
  }

  private static float[] parseVector(String text) {
    var vector = new FloatArrayList();
    for (String component : TextValues.splitList(text.strip())) {
      vector.add(TextValues.parseComponent(component));
    }
    return vector.toFloatArray();
  }

  private Query createQuery(float[] vector) {
    return new Query(vector, k, isPartialAllowed, null, maxDistance, queryOptions);
  }

  private void searchFile(CoppiceClient client, Path file) throws IOException {
    int dimension = client.getSettings().dimension();
    SearchWindow window = SearchWindow.createForTimeout(client.getTimeout());
    Deque<CompletableFuture<SearchResult>> results = new ArrayDeque<>();
    try (var reader = new PointReader(file, fileOptions.toVectorOptions(dimension, "test"))) {
      reader.warnAboutMetric(client.getSpec().metric());
      reader.forEachBatch(
          0,
          batch -> {
            for (int offset = 0; offset < batch.vectors().length; offset += dimension) {
              while (results.size() >= window.getSize()) {
                printResult(results.remove().join());
              }
              float[] vector = Arrays.copyOfRange(batch.vectors(), offset, offset + dimension);
              long searchNumber = window.recordStart();
              long startNanos = System.nanoTime();
              results.add(
                  client
                      .searchAsync(createQuery(vector))
                      .whenComplete(
                          (result, failure) -> {
                            if (failure == null) {
                              window.recordResult(result);
                            }
                            window.recordAnswer(searchNumber, System.nanoTime() - startNanos);
                          }));
            }
          });
    }
    results.forEach(result -> printResult(result.join()));
  }

  private void printResult(SearchResult result) {
    // After a lost line, the position of a later result would name another query.
    StandardOutput.checkWritten(spec.commandLine());
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(JsonResponses.formatResult(result));
      return;
    }
    if (source.file != null) {
      output.printf("Query %d%n", printedCount++);
    }
    output.printf("%s", createNeighborTable(result));
    if (!result.profile().isEmpty()) {
      output.printf("%n%s", createProfileTable(result.profile()));
    }
    if (result instanceof SearchResult.Partial partial) {
      output.printf(
          "PARTIAL: cells %s are %s; the result is exact within distance %.7g.%n",
          partial.missingCells(),
          queryOptions.maxCellCount() > 0 ? "unread" : "unavailable",
          partial.exactWithinDistance());
    } else if (Double.isFinite(maxDistance) && result.hasMore()) {
      output.printf(
          "MORE: over %d points are within distance %s; raise -k (at most %d) or lower"
              + " --max-distance.%n",
          k, maxDistance, Limits.MAX_K);
    }
  }

  private static Table createNeighborTable(SearchResult result) {
    List<String> payloads = result.payloads();
    var table =
        payloads.isEmpty()
            ? new Table(">RANK", ">ID", ">DISTANCE")
            : new Table(">RANK", ">ID", ">DISTANCE", "PAYLOAD");
    for (int index = 0; index < result.neighbors().size(); index++) {
      SearchResult.Neighbor neighbor = result.neighbors().get(index);
      var cells =
          new ArrayList<Object>(
              List.of(
                  index + 1,
                  Long.toUnsignedString(neighbor.id()),
                  "%.7g".formatted(neighbor.distance())));
      if (!payloads.isEmpty()) {
        cells.add(payloads.get(index));
      }
      table.addRow(cells.toArray());
    }
    return table;
  }

  private static Table createProfileTable(List<CellProfile> profile) {
    var table = new Table(">CELL", ">NODE", ">QUEUE MS", ">SCAN MS", ">VECTORS", ">NEIGHBORS");
    for (CellProfile scan : profile) {
      table.addRow(
          scan.cell(),
          scan.nodeId(),
          "%.3f".formatted(scan.queueNanos() / 1e6),
          "%.3f".formatted(scan.scanNanos() / 1e6),
          scan.vectorsScanned(),
          scan.neighborCount());
    }
    return table;
  }
}
