package dev.coppice.bench.history;

import static dev.coppice.bench.history.Promise.AVAILABILITY;
import static dev.coppice.bench.history.Promise.DURABILITY;
import static dev.coppice.bench.history.Promise.EXACT_QUERIES;
import static dev.coppice.bench.history.Promise.EXPLICIT_FAILURE;
import static dev.coppice.bench.history.Promise.LAST_WRITE_WINS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.bench.history.HistoryEvent.ClusterFailure;
import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.FailedRead;
import dev.coppice.bench.history.HistoryEvent.Fault;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.PayloadRead;
import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.history.HistoryReport.FaultSummary;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.client.PointBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.junit.jupiter.api.Test;

/** Points have one dimension, queries are at the origin, and times are in seconds. */
class HistoryCheckerTest {
  private static final long SECOND = 1_000_000_000;
  private static final float[] ABSENT = {};

  /** Each of the ids 1, 2 and 3 is at its own value from time 1. */
  private static final List<HistoryEvent> BASE =
      List.of(createUpsert(0, 1, 1, 1), createUpsert(0, 1, 2, 2), createUpsert(0, 1, 3, 3));

  @Test
  void acceptsCorrectReads() {
    assertViolated(
            createSearch(2, 2, 1, 1, 2, 2),
            createSearch(2, 5, 1, 1, 2, 2, 3, 3),
            createGet(2, 3, 3),
            createGet(2, 4),
            createExport(new long[] {3, 1, 2}, 3, 1, 2))
        .isEmpty();
  }

  @Test
  void rejectsLostResurrectedAndDuplicatedPointsInAnExport() {
    assertViolated(createExport(new long[] {1, 2}, 1, 2)).containsExactly(DURABILITY);
    assertViolated(createExport(new long[] {1, 2, 3, 3}, 1, 2, 3, 3)).containsExactly(DURABILITY);
    assertViolated(createUpsert(2, 3, 3, 9), createExport(new long[] {1, 2, 3}, 1, 2, 3))
        .containsExactly(DURABILITY);
    assertViolated(createDelete(2, 3, 3), createExport(new long[] {1, 2, 3}, 1, 2, 3))
        .containsExactly(DURABILITY);
  }

  @Test
  void rejectsEachKindOfInexactSearch() {
    Map<String, Search> searches =
        Map.of(
            "missing", createSearch(2, 2, 1, 1, 3, 3),
            "too short", createSearch(2, 3, 1, 1, 2, 2),
            "too long", createSearch(2, 1, 1, 1, 2, 2),
            "duplicate", createSearch(2, 2, 1, 1, 1, 1),
            "unsorted", createSearch(2, 2, 2, 2, 1, 1),
            "wrong distance", createSearch(2, 1, 1, 0.5),
            "never written", createSearch(2, 2, 7, 0.5, 1, 1));
    searches.forEach(
        (name, search) -> assertViolated(search).as(name).containsExactly(EXACT_QUERIES));
  }

  @Test
  void rejectsSearchesThatIgnoreAnAcknowledgedWrite() {
    assertViolated(createDelete(2, 3, 1), createSearch(4, 1, 1, 1)).containsExactly(EXACT_QUERIES);
    assertViolated(createUpsert(2, 3, 1, 9), createSearch(4, 1, 1, 1))
        .containsExactly(EXACT_QUERIES);
  }

  @Test
  void acceptsEitherStateOfAMovingPointButNotItsAbsence() {
    HistoryEvent move = createUpsert(2, 9, 1, 1.5f);
    assertViolated(move, createSearch(4, 1, 1, 1), createSearch(4, 1, 1, 1.5)).isEmpty();
    assertViolated(move, createSearch(4, 1, 2, 2)).containsExactly(EXACT_QUERIES);
  }

  @Test
  void rejectsAGetOfAnOverwrittenOrFutureState() {
    assertViolated(createUpsert(2, 3, 1, 9), createGet(4, 1, 1)).containsExactly(LAST_WRITE_WINS);
    assertViolated(createUpsert(7, 8, 1, 9), createGet(4, 1, 9)).containsExactly(LAST_WRITE_WINS);
    assertViolated(createGet(4, 1)).containsExactly(LAST_WRITE_WINS);
  }

  @Test
  void filteredSearchMustHaveExactlyTheMatchingPoints() {
    float[] vector = {0.5f};
    while (CheckedPayloads.getBucket(vector) != 0) {
      vector[0]++;
    }
    for (int limit : new int[] {0, 1}) {
      for (int count : new int[] {0, 1}) {
        var search =
            new Search(
                4 * SECOND,
                5 * SECOND,
                vector,
                1,
                false,
                Arrays.copyOf(new long[] {1}, count),
                new double[count],
                false,
                0,
                OptionalInt.of(limit));
        assertThat(assertViolated(createUpsert(2, 3, 1, vector[0]), search).actual().isEmpty())
            .isEqualTo(count == limit);
      }
    }
  }

  @Test
  void rejectsAPayloadThatIsLostOrBelongsToAnotherVector() {
    long[] ids = {1};
    float[] vector = {1};
    assertViolated(createPayloadRead(CheckedPayloads.createUpsert(ids, vector))).isEmpty();
    for (byte[] payload :
        List.of(
            new byte[0],
            CheckedPayloads.createPayload(1, new float[] {9}),
            CheckedPayloads.createPayload(2, vector))) {
      assertViolated(createPayloadRead(new PointBatch(ids, vector, List.of(payload))))
          .containsExactly(LAST_WRITE_WINS);
    }
  }

  @Test
  void rejectsAPayloadThatLacksAnUpdateOrKeepsAReplacedOne() {
    var update = PayloadUpdate.create(2 * SECOND, 3 * SECOND, 1, 5, false, null);
    var updated = new PayloadRead(8 * SECOND, 9 * SECOND, new long[] {1}, new int[] {5});
    var original = new PayloadRead(8 * SECOND, 9 * SECOND, new long[] {1}, new int[] {0});
    assertViolated(update, updated).isEmpty();
    assertViolated(update, original).containsExactly(LAST_WRITE_WINS);
    assertViolated(update, createUpsert(4, 5, 1, 1), original).isEmpty();
    assertViolated(update, createUpsert(4, 5, 1, 1), updated).containsExactly(LAST_WRITE_WINS);
  }

  @Test
  void rejectsAnUpdateThatMissesAStoredPoint() {
    assertViolated(PayloadUpdate.create(2 * SECOND, 3 * SECOND, 4, 5, true, null)).isEmpty();
    assertViolated(PayloadUpdate.create(2 * SECOND, 3 * SECOND, 1, 5, true, null))
        .containsExactly(LAST_WRITE_WINS);
  }

  @Test
  void unknownWritePrecedesWritesThatStartAfterItsCall() {
    HistoryEvent unknown = createWrite(2, 3, 0, 1, Outcome.UNKNOWN, 8);
    HistoryEvent revived = createGet(20, 1, 8);
    assertViolated(unknown, revived, createGet(10, 1, 1)).isEmpty();
    assertViolated(unknown, createUpsert(4, 9, 1, 9), revived).containsExactly(LAST_WRITE_WINS);
    assertViolated(unknown, createWrite(4, 9, 1, 1, Outcome.ACKNOWLEDGED, 9), revived)
        .as("a write of another client")
        .containsExactly(LAST_WRITE_WINS);
    assertViolated(unknown, createUpsert(2, 6, 2, 2), createUpsert(4, 9, 1, 9), revived)
        .as("an earlier write of the client was still open")
        .containsExactly(LAST_WRITE_WINS);
    assertViolated(unknown, createUpsert(2, 9, 1, 9), revived)
        .as("the other write started during the call")
        .isEmpty();
    assertViolated(
            unknown,
            createUpsert(4, 15, 1, 9),
            createWrite(5, 6, 1, 1, Outcome.ACKNOWLEDGED, 7),
            createGet(10, 1, 8))
        .as("one of two later writes is acknowledged")
        .containsExactly(LAST_WRITE_WINS);
    assertViolated(unknown, createUpsert(4, 15, 1, 9), createGet(10, 1, 8))
        .as("the later write is not acknowledged yet")
        .isEmpty();
  }

  @Test
  void rejectsARefusedWriteThatTookEffect() {
    HistoryEvent refused = createWrite(2, 3, 0, 1, Outcome.REFUSED, 0.5f);
    assertViolated(refused, createGet(4, 1, 1)).isEmpty();
    assertViolated(refused, createGet(4, 1, 0.5f)).containsExactly(EXPLICIT_FAILURE);
    assertViolated(refused, createSearch(4, 1, 1, 0.5)).containsExactly(EXPLICIT_FAILURE);
  }

  @Test
  void checksPartialResultsUpToTheirExactDistance() {
    Search withoutSecond = createSearch(4, 2, 1, 1, 3, 3);
    assertViolated(flagPartial(withoutSecond, true, 2)).isEmpty();
    assertViolated(flagPartial(createSearch(2, 2), true, 0)).isEmpty();
    assertViolated(flagPartial(withoutSecond, true, 2.01)).containsExactly(EXPLICIT_FAILURE);
    assertViolated(flagPartial(withoutSecond, false, 2)).containsExactly(EXPLICIT_FAILURE);
    assertViolated(createDelete(2, 3, 3), flagPartial(withoutSecond, true, 2))
        .as("a deleted point beyond the exact distance")
        .containsExactly(EXPLICIT_FAILURE);
  }

  @Test
  void acceptsErrorsOnlyWhileSeveralNodesAreImpaired() {
    for (HistoryEvent failure :
        List.of(
            new FailedRead(30 * SECOND, 31 * SECOND, "UNAVAILABLE"),
            createWrite(30, 31, 0, 1, Outcome.REFUSED, 9),
            flagPartial(createSearch(30, 1), true, 0))) {
      assertViolated(failure).as("no fault log").isEmpty();
      assertViolated(failure, createFault(20, 40, "a")).containsExactly(AVAILABILITY);
      assertViolated(failure, createFault(20, 29, "a"), createFault(30, 40, "b"))
          .containsExactly(AVAILABILITY);
      assertViolated(failure, createFault(10, 20, "a", "b")).containsExactly(AVAILABILITY);
      assertViolated(failure, createFault(10, 28, "a", "b")).isEmpty();
      assertViolated(failure, createFault(20, 40, "a"), createFault(25, 35, "b")).isEmpty();
    }
    assertViolated(new ClusterFailure(5, 6, "no recovery")).containsExactly(AVAILABILITY);
  }

  @Test
  void reportsTheSlowestRequestsOfEachFault() {
    var events = List.of(createFault(5, 9, "a"), createUpsert(4, 6, 1, 1), createGet(7, 1, 1));
    assertThat(HistoryChecker.checkEvents(events).faults())
        .containsExactly(Map.entry("kill", new FaultSummary(1, 1000, 2000)));
  }

  @Test
  void refusesEventsOfAnotherDimension() {
    for (HistoryEvent event : List.of(createGet(2, 1, 1, 1), createExport(new long[] {1, 2}, 1))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> assertViolated(event))
          .withMessageContaining("dimension=1");
    }
  }

  @Test
  void skewBoundAppliesOnlyBetweenHistories() {
    List<HistoryEvent> staleRead = List.of(createGet(3, 1));
    List<History> twoClocks = List.of(BASE::forEach, staleRead::forEach);
    assertThat(HistoryChecker.checkHistories(twoClocks, Duration.ofSeconds(2)).violations())
        .isEmpty();
    assertThat(HistoryChecker.checkHistories(twoClocks, Duration.ofSeconds(1)).violations())
        .hasSize(1);
    List<History> oneClock = List.of(concatenate(BASE, staleRead)::forEach);
    assertThat(HistoryChecker.checkHistories(oneClock, Duration.ofSeconds(2)).violations())
        .hasSize(1);
  }

  /** Each operation takes effect at one instant, and its client sees a longer, shifted interval. */
  @Test
  void acceptsRandomLinearizableHistoriesOnSkewedClocks() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new SplittableRandom(seed);
      List<List<HistoryEvent>> eventsByClock = List.of(new ArrayList<>(), new ArrayList<>());
      var points = new HashMap<Long, Float>();
      for (int time = 20; time < 1000; time += 2) {
        int clock = random.nextInt(2);
        int start = time + 7 * clock - random.nextInt(10);
        int end = time + 7 * clock + random.nextInt(1, 10);
        long id = random.nextInt(6);
        if (random.nextBoolean()) {
          Outcome outcome = List.of(Outcome.values()).get(random.nextInt(3));
          float value = random.nextFloat();
          if (outcome == Outcome.ACKNOWLEDGED
              || (outcome == Outcome.UNKNOWN && random.nextBoolean())) {
            points.put(id, value);
          }
          eventsByClock.get(clock).add(createWrite(start, end, 0, id, outcome, value));
        } else {
          double[] neighbors =
              points.entrySet().stream()
                  .sorted(Comparator.comparing(Map.Entry::getValue))
                  .limit(3)
                  .flatMapToDouble(
                      point -> Arrays.stream(new double[] {point.getKey(), point.getValue()}))
                  .toArray();
          eventsByClock.get(clock).add(createSearch(time + 7 * clock, 3, neighbors));
        }
      }
      List<History> histories = eventsByClock.stream().<History>map(list -> list::forEach).toList();
      assertThat(HistoryChecker.checkHistories(histories, Duration.ofSeconds(7)).violations())
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  private static ListAssert<Promise> assertViolated(HistoryEvent... events) {
    HistoryReport report = HistoryChecker.checkEvents(concatenate(BASE, List.of(events)));
    return assertThat(report.violations().stream().map(Violation::promise).toList());
  }

  private static List<HistoryEvent> concatenate(
      List<HistoryEvent> first, List<HistoryEvent> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static HistoryEvent createUpsert(int start, int end, long id, float value) {
    return createWrite(start, end, 0, id, Outcome.ACKNOWLEDGED, value);
  }

  private static HistoryEvent createDelete(int start, int end, long id) {
    return createWrite(start, end, 0, id, Outcome.ACKNOWLEDGED, ABSENT);
  }

  private static HistoryEvent createWrite(
      int start, int end, int client, long id, Outcome outcome, float... vector) {
    long[] ids = {id};
    long[] noIds = {};
    return new WriteRequest(
        start * SECOND,
        end * SECOND,
        client,
        ids,
        vector,
        outcome == Outcome.REFUSED ? ids : noIds,
        outcome == Outcome.UNKNOWN ? ids : noIds,
        "");
  }

  private static HistoryEvent createGet(int start, long id, float... vector) {
    return new Get(start * SECOND, (start + 1) * SECOND, id, vector);
  }

  private static HistoryEvent createPayloadRead(PointBatch points) {
    return CheckedPayloads.createRead(2 * SECOND, 3 * SECOND, points);
  }

  private static HistoryEvent createExport(long[] ids, float... vectors) {
    return new Export(50 * SECOND, 51 * SECOND, ids, vectors);
  }

  private static HistoryEvent createFault(int start, int end, String... nodes) {
    return new Fault(start * SECOND, end * SECOND, "kill", List.of(nodes));
  }

  /** Returns a search whose {@code neighbors} are pairs of an id and a distance. */
  private static Search createSearch(int start, int k, double... neighbors) {
    var ids = new long[neighbors.length / 2];
    var squaredDistances = new double[ids.length];
    Arrays.setAll(ids, index -> (long) neighbors[2 * index]);
    Arrays.setAll(squaredDistances, index -> neighbors[2 * index + 1] * neighbors[2 * index + 1]);
    return new Search(
        start * SECOND,
        (start + 1) * SECOND,
        new float[1],
        k,
        false,
        ids,
        squaredDistances,
        false,
        0,
        OptionalInt.empty());
  }

  private static Search flagPartial(Search search, boolean isAllowed, double exactWithinDistance) {
    return new Search(
        search.startNanos(),
        search.endNanos(),
        search.vector(),
        search.k(),
        isAllowed,
        search.ids(),
        search.squaredDistances(),
        true,
        exactWithinDistance,
        OptionalInt.empty());
  }
}
