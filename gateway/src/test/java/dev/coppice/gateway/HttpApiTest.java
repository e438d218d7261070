package dev.coppice.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.QueryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.gateway.TestConnection.Reply;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.Route;
import dev.coppice.gateway.message.SearchOutcome;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.status.ClusterHealth;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The bodies and statuses of the endpoints. */
class HttpApiTest {
  record Point(String id, float[] vector) {}

  private final FakeCluster cluster = new FakeCluster();
  private HttpServer server;
  private TestConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.start(
            "127.0.0.1:0",
            TransportSecurity.createPlaintext(),
            cluster,
            () -> cluster,
            HttpLimits.createDefault());
    connection = new TestConnection(server);
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    server.close();
  }

  @Test
  void storesSearchesAndDeletesPointsWithExactIds() throws IOException {
    Reply upsert =
        call(
            "PUT /v1/points",
            "{'points':[{'id':18446744073709551615,'vector':[0,0,0]},"
                + "{'vector':[3,4.0,0e0],'id':'9007199254740993'}],'client_id':'c','sequence':4}");
    assertThat(upsert.status()).isEqualTo(200);
    assertThat(cluster.lastWrite.identity()).isEqualTo(new WriteIdentity("c", 4));

    assertBody(
        call("POST /v1/search", "{'id':'18446744073709551615'}"),
        "{'neighbors':[{'id':'18446744073709551615','distance':0.0},"
            + "{'id':'9007199254740993','distance':5.0}],'has_more':true,'next_cursor':null,"
            + "'partial':false,'stats':{'cells_visited':2,'nodes_visited':1,'vectors_scanned':100}}");
    assertBody(
        call("GET /v1/points/9007199254740993", ""),
        "{'id':'9007199254740993','vector':[3.0,4.0,0.0]}");
    assertThat(call("POST /v1/points/delete", "{'ids':[9007199254740993,'5']}").status())
        .isEqualTo(200);
    assertThat(call("GET /v1/points/9007199254740993", "").getErrorCode()).isEqualTo("NOT_FOUND");
    assertThat(cluster.points).containsOnlyKeys(-1L);
  }

  @Test
  void refusesParametersInTheUrlOfARequestWithABody() throws IOException {
    assertThat(call("GET /healthz?time=1", "").status()).isEqualTo(200);
    Reply reply = call("POST /v1/search?k=1", "{'vector':[0,0,0]}");
    assertThat(reply.getErrorCode()).isEqualTo("INVALID_ARGUMENT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'vector':[0,0,0", "{'vector':[0,0,0}"})
  void syntaxErrorNamesNoSettingOfTheParser(String body) throws IOException {
    assertThat(new String(call("POST /v1/search", body).body(), UTF_8))
        .contains("not valid JSON at byte")
        .doesNotContain("Source");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void preservesEveryFiniteFloat(long seed) throws IOException {
    var random = new Random(seed);
    for (int iteration = 0; iteration < 100; iteration++) {
      float value = Float.intBitsToFloat(random.nextInt(0x7f800000));
      float[] expected = {value, -value, iteration % 2 == 0 ? Float.MAX_VALUE : Float.MIN_VALUE};
      call(
          "PUT /v1/points",
          "{'points':[{'id':1,'vector':[%s,%s,%s]}]}"
              .formatted(expected[0], (double) expected[1], expected[2]));
      assertThat(cluster.points.get(1L)).isEqualTo(expected);
      byte[] body = call("GET /v1/points/1", "").body();
      assertThat(JsonMapper.shared().readValue(body, Point.class).vector()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':7,'vector':[1,2]}                      | points[1] (id=7): vector has 2 components
          {'id':7,'vector':[1,2,1e40]}                 | points[1] (id=7): vector[2]=1e40
          {'id':7,'vector':[NaN,2,3]}                  | points[1] (id=7): vector[0]=NaN
          {'id':7,'vector':[1,-Infinity,3]}            | points[1] (id=7): vector[1]=-Infinity
          {'id':7,'vector':[1,null,3]}                 | vector[1] must be a number, not null
          {'id':7,'vector':[1,'2',3]}                  | vector[1] must be a number, not the string
          {'id':7,'vector':[[1,2,3]]}                  | vector[0] must be a number, not an array
          {'id':7,'vector':[1,2,3],'payload':1}        | points[1] (id=7): payload must be a JSON object
          {'id':7,'id':8,'vector':[1,2,3]}             | field 'id' appears twice
          {'id':7}                                     | points[1] (id=7): field 'vector' is missing
          {'id':null,'vector':[1,2,3]}                 | points[1]: field 'id' is missing
          {'id':-1,'vector':[1,2,3]}                   | points[1]: id=-1
          {'id':'+1','vector':[1,2,3]}                 | points[1]: id=+1
          {'id':'','vector':[1,2,3]}                   | points[1]: id= is not
          {'id':1.0,'vector':[1,2,3]}                  | points[1]: id must be an integer
          {'id':18446744073709551616,'vector':[1,2,3]} | points[1]: id=18446744073709551616
          {'id':7,'vector':[1,2,nan]}                  | /points/1/vector
          null                                         | points[1]: the point must be an object
          """)
  void refusesAllPointsIfOneIsInvalid(String point, String expectedMessage) throws IOException {
    assertInvalid(
        call("PUT /v1/points", "{'points':[{'id':1,'vector':[1,2,3]}," + point + "]}"),
        expectedMessage);
    assertThat(cluster.lastWrite).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST /v1/search        | ``                            | the body is empty
          POST /v1/search        | {'vector':[1,2                | not valid JSON
          POST /v1/search        | {'id':1} {}                   | content after
          POST /v1/search        | []                            | must be an object
          POST /v1/search        | {}                            | exactly one
          POST /v1/search        | {'id':1,'vector':[1,2,3]}     | exactly one
          POST /v1/search        | {'vector':[1,2]}              | dimension=3
          POST /v1/search        | {'id':1,'k':0}                | k=0
          POST /v1/search        | {'id':1,'k':4294967297}       | k=4294967297
          POST /v1/search        | {'id':1,'k':2.5}              | k must be an integer
          POST /v1/search        | {'id':1,'timeout_ms':-1}      | timeout_ms=-1
          POST /v1/search        | {'id':1,'allow_partial':1}    | true or false
          POST /v1/search/batch  | {'searches':[{'id':1},{}]}    | searches[1]
          POST /v1/search/batch  | {'searches':[{'vector':[1]}]} | searches[0]: vector has 1
          POST /v1/search/batch  | {}                            | field 'searches' is missing
          POST /v1/points/delete | {'ids':[1,'x']}               | ids[1]=x
          POST /v1/points/delete | {'ids':[1],'sequence':1}      | together
          PUT /v1/points         | {}                            | field 'points' is missing
          GET /v1/points/1e3     | ``                            | id=1e3
          """)
  void refusesInvalidRequest(String target, String body, String expectedMessage)
      throws IOException {
    assertInvalid(call(target, body), expectedMessage);
  }

  @Test
  void refusesTooManyElements() throws IOException {
    assertThat(call("POST /v1/points/delete", createList("ids", "1", 100_000)).status())
        .isEqualTo(200);
    for (Reply reply :
        List.of(
            call("POST /v1/points/delete", createList("ids", "1", 100_001)),
            call("POST /v1/search/batch", createList("searches", "{'id':1}", 10_001)),
            call("POST /v1/search/batch", createList("searches", "{'id':1,'k':1000}", 1001)))) {
      assertThat(reply.status()).isEqualTo(413);
      assertThat(reply.getErrorCode()).isEqualTo("TOO_LARGE");
    }
  }

  @Test
  void listsIdsOfFailedWrite() throws IOException {
    cluster.writeHandler =
        _ ->
            failedFuture(
                new WriteException(
                    ErrorCode.OUTCOME_UNKNOWN, "m", new long[] {-1}, new long[] {2}));
    Reply reply = call("POST /v1/points/delete", "{'ids':[1,2,18446744073709551615]}");
    assertThat(reply.status()).isEqualTo(504);
    assertBody(
        reply,
        "{'error':{'code':'OUTCOME_UNKNOWN','message':'m',"
            + "'refused_ids':['18446744073709551615'],'unknown_ids':['2']}}");

    cluster.writeHandler = _ -> failedFuture(new CoppiceException(ErrorCode.OUTCOME_UNKNOWN, "m"));
    assertThat(call("POST /v1/points/delete", "{'ids':[1,2]}").getText())
        .contains("\"refused_ids\":[],\"unknown_ids\":[\"1\",\"2\"]");
  }

  @Test
  void writeIsTooLargeOnlyIfNothingWasStored() throws IOException {
    cluster.writeHandler =
        _ ->
            failedFuture(new WriteException(ErrorCode.TOO_LARGE, "m", new long[] {1}, new long[0]));

    assertThat(call("POST /v1/points/delete", "{'ids':[1,1]}").status()).isEqualTo(413);
    Reply reply = call("POST /v1/points/delete", "{'ids':[1,2]}");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.getText()).contains("\"refused_ids\":[\"1\"],\"unknown_ids\":[]");
  }

  @Test
  void refusesEveryIdUntilNodeIsReady() throws IOException {
    cluster.isReady = false;
    Reply reply = call("POST /v1/points/upsert", "{'points':[{'id':1,'vector':[1,2,3]}]}");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.getText()).contains("\"refused_ids\":[\"1\"],\"unknown_ids\":[]");
    assertThat(call("GET /readyz", "").status()).isEqualTo(503);
    assertThat(call("GET /healthz", "").status()).isEqualTo(200);

    cluster.isReady = true;
    assertThat(call("GET /readyz", "").status()).isEqualTo(200);
  }

  @Test
  void flagsPartialResultAndForwardsOptions() throws IOException {
    List<Search> searches = Collections.synchronizedList(new ArrayList<>());
    cluster.searchHandler =
        search -> {
          searches.add(search);
          return completedFuture(
              new SearchResult.Partial(List.of(), FakeCluster.STATS, List.of(12L), 0.5));
        };
    assertThat(call("POST /v1/search", "{'id':1,'allow_partial':true,'timeout_ms':70}").getText())
        .contains("\"partial\":true,\"missing_cells\":[\"12\"],\"exact_within_distance\":0.5");
    call("POST /v1/search", "{'id':2,'k':5,'timeout_ms':null}");
    call("POST /v1/search/batch", "{'searches':[{'id':3}]}");
    // The Python client of 0.6.0 sends these headers.
    call("POST /v1/search", "{'id':4}", "Coppice-Time: 1234", "Coppice-Clock-Id: a1");
    assertThat(searches)
        .containsExactly(
            new Search(
                null,
                1,
                20,
                true,
                Duration.ofMillis(70),
                Double.POSITIVE_INFINITY,
                QueryOptions.NONE),
            new Search(null, 2, 5, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE),
            new Search(null, 3, 20, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE),
            new Search(null, 4, 20, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE));
  }

  @Test
  void reportsFailedSearchInItsBatchEntry() throws IOException {
    cluster.points.put(1L, new float[3]);
    Reply reply = call("POST /v1/search/batch", "{'searches':[{'id':2},{'vector':[0,0,2]}]}");
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.getJson().at("/results/0/error/code").asString()).isEqualTo("NOT_FOUND");
    assertThat(reply.getJson().at("/results/1/neighbors/0/distance").asDouble()).isEqualTo(2);
    assertBody(call("POST /v1/search/batch", "{'searches':[]}"), "{'results':[]}");
  }

  @Test
  void adaptsSearchesInFlightToTheirLatencyAndKeepsTheirOrder() {
    List<CompletableFuture<SearchResult>> results = new ArrayList<>();
    cluster.searchHandler =
        _ -> {
          results.add(new CompletableFuture<>());
          return results.getLast();
        };
    var search = new Search(null, 1, 1, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE);
    var clock = new AtomicLong();
    var batch =
        SearchBatch.runSearches(
            cluster::search, Collections.nCopies(2200, search), 0, () -> false, clock::get);

    // Each round answers all searches in flight, the latest first; the first six are fast.
    List<Integer> windowSizes = new ArrayList<>();
    for (int start = 0; !batch.isDone(); start += windowSizes.getLast()) {
      clock.addAndGet(Duration.ofMillis(windowSizes.size() < 6 ? 1 : 30).toNanos());
      windowSizes.add(results.size() - start);
      for (int index = results.size() - 1; index >= start; index--) {
        results.get(index).complete(createResult(index));
      }
    }
    assertThat(windowSizes).startsWith(8, 16, 32, 64, 128, 256, 256, 128, 64, 32, 16, 8, 4, 4);
    for (int index = 0; index < results.size(); index++) {
      assertThat(batch.join().get(index)).isEqualTo(new SearchOutcome.Success(createResult(index)));
    }
  }

  @Test
  void runsSearchesWithALargeFilterOneAtATime() {
    var results = new ArrayList<CompletableFuture<SearchResult>>();
    cluster.searchHandler =
        _ -> {
          results.add(new CompletableFuture<>());
          return results.getLast();
        };
    var search = new Search(null, 1, 1, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE);
    var batch =
        SearchBatch.runSearches(
            cluster::search, Collections.nCopies(20, search), 7 << 20, () -> false, () -> 0);

    for (int index = 0; index < 20; index++) {
      assertThat(results).hasSize(index + 1);
      results.get(index).complete(createResult(index));
    }
    assertThat(batch).isDone();
  }

  /** Each search of the lost cell fails after 3 s, and each other one takes 30 ms. */
  @ParameterizedTest
  @CsvSource({"1,1000", "10,10000"})
  void startsEverySearchOfABatchDespiteALostCell(int lostInterval, int lostEndIndex) {
    record Completion(long nanos, Runnable action) {}
    var clock = new AtomicLong();
    var completions = new PriorityQueue<>(Comparator.comparingLong(Completion::nanos));
    var failure = new CoppiceException(ErrorCode.UNAVAILABLE, "no majority");
    var startedCount = new AtomicLong();
    cluster.searchHandler =
        _ -> {
          long index = startedCount.getAndIncrement();
          var result = new CompletableFuture<SearchResult>();
          completions.add(
              index % lostInterval == 0 && index < lostEndIndex
                  ? new Completion(
                      clock.get() + 3_000_000_000L, () -> result.completeExceptionally(failure))
                  : new Completion(
                      clock.get() + 30_000_000, () -> result.complete(createResult(0))));
          return result;
        };
    var search = new Search(null, 1, 1, false, null, Double.POSITIVE_INFINITY, QueryOptions.NONE);

    var batch =
        SearchBatch.runSearches(
            cluster::search, Collections.nCopies(10_000, search), 0, () -> false, clock::get);
    for (Completion next; (next = completions.poll()) != null; ) {
      clock.set(next.nanos());
      next.action().run();
    }

    assertThat(batch.join().stream().filter(SearchOutcome.Success.class::isInstance).count())
        .isEqualTo(9000);
  }

  @Test
  void refusesInvalidMaxDistance() throws IOException {
    assertInvalid(call("POST /v1/search", "{'id':1,'max_distance':-0.5}"), "max_distance=-0.5");
    assertInvalid(call("POST /v1/search", "{'id':1,'max_distance':'1'}"), "a number");
    byte[] queries = new byte[48];
    writeHeader(queries, "CPQU").putInt(4, 2).putInt(5).putInt(0).putInt(0).putDouble(Double.NaN);
    assertInvalid(connection.callBinary("POST /v1/search/batch", queries), "max_distance=NaN");
  }

  @Test
  void exchangesBinaryBodies() throws IOException {
    assertThat(connection.callBinary("PUT /v1/points", createBinaryUpsert(4)).status())
        .isEqualTo(200);
    assertThat(cluster.lastWrite.identity()).isEqualTo(new WriteIdentity("c", 9));

    byte[] queries = new byte[40];
    writeHeader(queries, "CPQU").putInt(5).putInt(0).putInt(0);
    Reply reply = connection.callBinary("POST /v1/search/batch", queries);
    ByteBuffer expected = ByteBuffer.allocate(46).order(ByteOrder.LITTLE_ENDIAN);
    expected.put("CPRE".getBytes(UTF_8)).putInt(1).putInt(1).putInt(1).putLong(-2).putDouble(5);
    expected.putInt(1).putInt(2).putInt(1).put("[]".getBytes(UTF_8));
    assertThat(reply.body()).isEqualTo(expected.array());
  }

  @Test
  void refusesInvalidBinaryBodies() throws IOException {
    byte[] body = createBinaryUpsert(4);
    for (int length = 0; length < body.length; length++) {
      assertInvalid(connection.callBinary("PUT /v1/points", Arrays.copyOf(body, length)), "header");
    }
    assertInvalid(
        connection.callBinary("PUT /v1/points", createBinaryUpsert(Float.NaN)),
        "id=18446744073709551614");
    assertInvalid(connection.callBinary("POST /v1/search", body), "takes JSON");
    body[4] = 3;
    assertInvalid(connection.callBinary("PUT /v1/points", body), "version=3");
    assertThat(cluster.points).isEmpty();
  }

  @Test
  void describesClusterWithUnroundedLabels() throws IOException {
    JsonNode cell = call("GET /v1/cluster", "").getJson().at("/cells/0");
    assertThat(cell.get("label").stringValue()).isEqualTo("9223372036854775807");
    assertThat(cell.get("point_count").intValue()).isZero();
    assertThat(cell.at("/voters/0").stringValue()).isEqualTo("a:1");
    assertThat(cell.at("/read_replicas/0").stringValue()).isEqualTo("b:1");
  }

  @Test
  void exposesPrometheusMetrics() throws IOException {
    call("GET /v1/points/1", "");
    assertThat(call("GET /metrics", "").getText())
        .contains(
            "coppice_cpu_seconds_total 2.5\n",
            "# HELP coppice_scans_total Help for scans\n",
            "coppice_scans_total 9.0\n",
            "coppice_heap_used_bytes ",
            "coppice_write_duration_seconds_bucket{le=\"0.025\"} 2\n",
            "coppice_write_duration_seconds_bucket{le=\"+Inf\"} 3\n",
            "coppice_cluster_problems{kind=\"NODES_DOWN\"} 0.0\n",
            "coppice_query_p99_seconds 0.004\n",
            "coppice_http_responses_total{route=\"/v1/points/{id}\",status=\"404\"} 1.0\n");
  }

  @Test
  void staysReadyDuringOutageOfOtherNodesAndOmitsUnknownMetrics() throws IOException {
    assertThat(call("GET /readyz/cluster", "").status()).isEqualTo(200);
    var problem = new ClusterHealth.Problem(ClusterHealth.Kind.DIRECTORY_UNAVAILABLE, 1, "");
    cluster.health = new ClusterHealth(List.of(problem), false);
    assertThat(call("GET /readyz", "").status()).isEqualTo(200);
    assertThat(call("GET /readyz/cluster", "").status()).isEqualTo(503);
    assertThat(call("GET /metrics", "").getText())
        .contains("{kind=\"DIRECTORY_UNAVAILABLE\"} 1.0\n")
        .doesNotContain("NODES_DOWN");
    cluster.isSlow = true;
    assertThat(call("GET /readyz", "").status()).isEqualTo(503);
    cluster.isSlow = false;
    cluster.isIsolated = true;
    assertThat(call("GET /readyz", "").status()).isEqualTo(503);
  }

  @Test
  void isolatedNodeRefusesLookupsAndWritesAtOnce() throws IOException {
    cluster.isIsolated = true;

    for (Reply reply :
        List.of(
            call("GET /v1/points/1", ""),
            call("POST /v1/points/get", "{'ids':[1]}"),
            call("POST /v1/points/count", "{}"),
            call("POST /v1/points/scroll", "{}"),
            call("POST /v1/points/delete", "{'ids':[1]}"))) {
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.getText()).contains("the node reaches no majority");
    }
  }

  @Test
  void countsOnlyServerErrorsOfDataRequestsAsFailures() throws IOException {
    call("GET /v1/points/1", "");
    cluster.isReady = false;
    call("GET /readyz", "");
    assertThat(cluster.failureCount).hasValue(0);
    call("GET /v1/points/1", "");
    assertThat(cluster.failureCount).hasValue(1);
  }

  @Test
  void usesErrorFormatForUnknownPathAndMethod() throws IOException {
    for (String path : List.of("/v2", "/dashboard/..", "/dashboard/absent.js", "/v1/points/1/2")) {
      assertThat(call("GET " + path, "").getErrorCode()).isEqualTo("NOT_FOUND");
    }
    Reply reply = call("GET /v1/search", "");
    assertThat(reply.status()).isEqualTo(405);
    assertThat(reply.getErrorCode()).isEqualTo("METHOD_NOT_ALLOWED");
    assertThat(reply.headers()).containsEntry("allow", "POST");
  }

  @Test
  void describesExactlyItsRoutesInOpenApi() throws IOException {
    JsonNode paths = call("GET /openapi.json", "").getJson().get("paths");
    var expected = new ArrayList<String>();
    for (Route route : Route.values()) {
      String method = route.getMethodName().toLowerCase(Locale.ROOT);
      String path = route.getPathTemplate();
      expected.add(method + " " + path);
      if (route.isDataRequest()) {
        expected.add(method + " " + path.replace("/v1", "/v1/collections/{name}"));
      }
      // Only an operation that needs no token overrides the global security requirement.
      assertThat(paths.path(path).get(method).has("security"))
          .isEqualTo(route.getRequiredRole() == null);
    }
    assertThat(
            paths.propertyNames().stream()
                .flatMap(
                    path ->
                        paths.get(path).propertyNames().stream()
                            .filter(key -> !key.equals("parameters"))
                            .map(method -> method + " " + path)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(paths.findValuesAsString("operationId"))
        .hasSameSizeAs(expected)
        .doesNotHaveDuplicates();
  }

  /** Sends {@code body} with its single quotes replaced by double quotes. */
  private Reply call(String target, String body, String... headers) throws IOException {
    return connection.call(target, body.replace('\'', '"'), headers);
  }

  private static void assertBody(Reply reply, String expected) {
    assertThat(reply.getText()).isEqualTo(expected.replace('\'', '"'));
  }

  private static void assertInvalid(Reply reply, String expectedMessage) {
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.getErrorCode()).isEqualTo("INVALID_ARGUMENT");
    assertThat(reply.getErrorMessage()).contains(expectedMessage);
  }

  private static String createList(String field, String element, int count) {
    return "{'%s':[%s]}".formatted(field, String.join(",", Collections.nCopies(count, element)));
  }

  private static SearchResult createResult(long id) {
    return new SearchResult.Exact(List.of(new SearchResult.Neighbor(id, 0)), FakeCluster.STATS);
  }

  private static byte[] createBinaryUpsert(float lastComponent) {
    byte[] bytes = new byte[49];
    ByteBuffer body = writeHeader(bytes, "CPUP").putLong(9).putInt(1).put((byte) 'c');
    body.putLong(-2).putFloat(0).putFloat(3).putFloat(lastComponent);
    return bytes;
  }

  private static ByteBuffer writeHeader(byte[] bytes, String magic) {
    ByteBuffer body = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return body.put(magic.getBytes(UTF_8)).putInt(1).putInt(1).putInt(FakeCluster.DIMENSION);
  }
}
