package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.Neighbors;
import dev.coppice.bench.oracle.Oracle;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.bench.oracle.WriteHistory;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks the successful reads of one history against all writes: promises 1 to 4. */
final class ReadChecker {
  /** Allows for the rounding of a square root and a square. */
  private static final double SQUARED_DISTANCE_MARGIN = 1 - 0x1p-48;

  private final long[] writtenIds;
  private final WriteHistory writes;
  private final SurvivalChecker survival;
  private final List<Write> refusedUpserts;
  private final Consumer<Violation> onViolation;
  private final int searchesPerBatch;
  private final List<Search> pendingSearches = new ArrayList<>();

  ReadChecker(long[] writtenIds, List<Write> allWrites, Consumer<Violation> onViolation) {
    this.writtenIds = writtenIds;
    this.onViolation = onViolation;
    writes = new WriteHistory(allWrites);
    survival = new SurvivalChecker(writes, allWrites);
    refusedUpserts =
        allWrites.stream()
            .filter(write -> write.outcome() == Outcome.REFUSED && write.vector() != null)
            .toList();
    // A batch costs one pass over all writes, and each search one over the writes of its batch.
    searchesPerBatch = Math.clamp(allWrites.size() / 256, 32, 4096);
  }

  void checkGet(Get get) {
    float[] vector = get.vector().length == 0 ? null : get.vector();
    checkState(Promise.LAST_WRITE_WINS, get, get.id(), vector);
    survival.recordGet(get, vector);
  }

  void checkExport(Export export) {
    int dimension = export.vectors().length / Math.max(1, export.ids().length);
    var exportedIds = new LongOpenHashSet();
    for (int row = 0; row < export.ids().length; row++) {
      long id = export.ids()[row];
      if (!exportedIds.add(id)) {
        reportViolation(Promise.DURABILITY, export, "id=%s is a duplicate".formatted(formatId(id)));
      }
      float[] vector = Arrays.copyOfRange(export.vectors(), row * dimension, (row + 1) * dimension);
      checkState(Promise.DURABILITY, export, id, vector);
    }
    Arrays.stream(writtenIds)
        .filter(id -> !exportedIds.contains(id))
        .forEach(id -> checkState(Promise.DURABILITY, export, id, null));
  }

  /** Checks {@code search} now or in {@link #checkPendingSearches}. */
  void addSearch(Search search) {
    survival.recordSearch(search, createFullAnswer(search));
    pendingSearches.add(search);
    if (pendingSearches.size() == searchesPerBatch) {
      checkPendingSearches();
    }
  }

  void checkPendingSearches() {
    if (pendingSearches.isEmpty()) {
      return;
    }
    long startNanos = pendingSearches.stream().mapToLong(Search::startNanos).min().orElseThrow();
    long endNanos = pendingSearches.stream().mapToLong(Search::endNanos).max().orElseThrow();
    List<Write> observableWrites =
        Arrays.stream(writtenIds)
            .parallel()
            .mapToObj(id -> writes.getPossibleStates(id, startNanos, endNanos))
            .flatMap(List::stream)
            .toList();
    var claimantsByLimit = new TreeMap<Integer, List<Search>>();
    for (Search search : pendingSearches) {
      Optional<String> defect = findOtherDefect(search);
      if (defect.isPresent()) {
        reportSearch(search, defect.get());
      } else if (!search.partial() || search.exactWithinDistance() > 0) {
        claimantsByLimit
            .computeIfAbsent(getBucketLimit(search), _ -> new ArrayList<>())
            .add(search);
      }
    }
    claimantsByLimit.forEach(
        (limit, claimants) ->
            checkClaims(
                claimants,
                observableWrites.stream().map(write -> applyFilter(write, limit)).toList()));
    pendingSearches.clear();
  }

  private void checkClaims(List<Search> claimants, List<Write> observableWrites) {
    List<Answer> claims = claimants.stream().map(this::createExactClaim).toList();
    new TreeMap<>(Oracle.checkWrittenPoints(claims, new WriteHistory(observableWrites)))
        .forEach((index, defect) -> reportSearch(claimants.get(index), defect));
  }

  private static int getBucketLimit(Search search) {
    return search.bucketLimit().orElse(Integer.MAX_VALUE);
  }

  /** To a filtered search, an upsert that fails the filter is a delete. */
  private static Write applyFilter(Write write, int bucketLimit) {
    return write.vector() == null || CheckedPayloads.getBucket(write.vector()) < bucketLimit
        ? write
        : new Write(write.id(), null, write.startNanos(), write.endNanos(), write.outcome());
  }

  /**
   * Returns what {@code search} claims to be exact. For a partial result that is the neighbors
   * below its exact distance, and a sentinel that extends the ball of the answer to that distance.
   */
  private Answer createExactClaim(Search search) {
    double squaredBound =
        search.exactWithinDistance() * search.exactWithinDistance() * SQUARED_DISTANCE_MARGIN;
    int count =
        (int)
            Arrays.stream(search.squaredDistances()).filter(value -> value < squaredBound).count();
    if (!search.partial() || count >= search.k()) {
      return createFullAnswer(search);
    }
    long[] ids = Arrays.copyOf(search.ids(), count + 1);
    double[] squaredDistances = Arrays.copyOf(search.squaredDistances(), count + 1);
    ids[count] =
        LongStream.iterate(0, id -> id + 1).filter(this::isUnwritten).findFirst().orElseThrow();
    squaredDistances[count] = squaredBound;
    return createAnswer(search, count + 1, ids, squaredDistances);
  }

  /** Finds the defects that the check of the exact claim does not cover. */
  private Optional<String> findOtherDefect(Search search) {
    if (search.partial() && !search.allowPartial()) {
      return Optional.of("the result is partial, although the query did not allow that");
    }
    for (long id : search.ids()) {
      if (isUnwritten(id)) {
        return Optional.of("id=%s was never written".formatted(formatId(id)));
      }
    }
    return search.partial()
        ? Neighbors.findDefect(createFullAnswer(search), writes)
        : Optional.empty();
  }

  private void reportSearch(Search search, String defect) {
    Answer answer = createFullAnswer(search);
    boolean showsRefusedWrite =
        refusedUpserts.stream().anyMatch(write -> Neighbors.containsState(answer, write));
    reportViolation(
        search.partial() || showsRefusedWrite ? Promise.EXPLICIT_FAILURE : Promise.EXACT_QUERIES,
        search,
        "search with k=%d: %s".formatted(search.k(), defect));
  }

  private void checkState(Promise promise, HistoryEvent read, long id, float @Nullable [] vector) {
    if (writes.isPossibleState(id, vector, read.startNanos(), read.endNanos())) {
      if (survival.isReverted(read, id, vector)) {
        reportViolation(
            promise,
            read,
            "id=%s is %s, but an earlier read has observed a later write"
                .formatted(formatId(id), formatState(vector)));
      }
      return;
    }
    boolean showsRefusedWrite =
        refusedUpserts.stream()
            .anyMatch(write -> write.id() == id && Arrays.equals(write.vector(), vector));
    reportViolation(
        showsRefusedWrite ? Promise.EXPLICIT_FAILURE : promise,
        read,
        "id=%s is %s, but its possible states are %s"
            .formatted(
                formatId(id),
                formatState(vector),
                writes.getPossibleStates(id, read.startNanos(), read.endNanos()).stream()
                    .map(write -> formatState(write.vector()))
                    .toList()));
  }

  private boolean isUnwritten(long id) {
    return !writes.containsId(id);
  }

  private void reportViolation(Promise promise, HistoryEvent event, String description) {
    onViolation.accept(Violation.create(promise, event, description));
  }

  private static Answer createFullAnswer(Search search) {
    return createAnswer(search, search.k(), search.ids(), search.squaredDistances());
  }

  private static Answer createAnswer(Search search, int k, long[] ids, double[] squaredDistances) {
    return new Answer(
        search.vector(), k, search.startNanos(), search.endNanos(), ids, squaredDistances);
  }

  private static String formatId(long id) {
    return Long.toUnsignedString(id);
  }

  private static String formatState(float @Nullable [] vector) {
    return vector == null ? "absent" : Arrays.toString(vector);
  }
}
