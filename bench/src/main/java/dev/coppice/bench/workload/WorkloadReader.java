package dev.coppice.bench.workload;

import static dev.coppice.bench.workload.Ranges.MAX_RATE;
import static dev.coppice.bench.workload.Ranges.checkRange;

import dev.coppice.bench.Json;
import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.workload.Manifest.BaseEntry;
import dev.coppice.bench.workload.Manifest.PhaseEntry;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.formats.npy.NpyArray;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Opens a workload directory and validates all of it, so that an invalid one sends no request. */
public final class WorkloadReader {
  private static final int MAX_STALE_CLIENT_COUNT = 100_000;

  private final Path directory;
  private final int dimension;

  private WorkloadReader(Path directory, int dimension) {
    this.directory = directory;
    this.dimension = dimension;
  }

  /** Returns the workload, or throws an {@link IOException} that names the invalid key or file. */
  public static Workload readWorkload(Path directory) throws IOException {
    Path path = directory.resolve(Manifest.FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new IOException(path + ": no such file");
    }
    try {
      Manifest manifest = requireKey("manifest", Json.MAPPER.readValue(path, Manifest.class));
      int dimension = requireKey("dimension", manifest.dimension());
      checkRange("dimension", dimension, 1, Limits.MAX_DIMENSION);
      return new WorkloadReader(directory, dimension).readContents(manifest);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  private Workload readContents(Manifest manifest) throws IOException {
    int k = requireKey("k", manifest.k());
    checkRange("k", k, 1, Limits.MAX_K);
    int staleClientCount = Objects.requireNonNullElse(manifest.staleClientCount(), 0);
    checkRange("stale_client_count", staleClientCount, 0, MAX_STALE_CLIENT_COUNT);
    Points base = readBase(requireKey("base", manifest.base()));
    List<Phase> phases = new ArrayList<>();
    for (PhaseEntry entry : requireKey("phases", manifest.phases())) {
      String key = "phases[%d]".formatted(phases.size());
      phases.add(readPhase(key + ".", requireKey(key, entry)));
    }
    return new Workload(k, base, List.copyOf(phases), staleClientCount);
  }

  private Points readBase(BaseEntry entry) throws IOException {
    Rows vectors = openVectors("base.vectors", entry.vectors());
    checkFinite("base.vectors", vectors, _ -> true);
    if (entry.ids() == null) {
      return Points.createWithRowIds(vectors);
    }
    NpyArray ids = openIntegers("base.ids", entry.ids());
    checkRowCount("base.ids", ids.getRowCount(), vectors.count());
    var base = new Points(vectors, ids::getLong);
    checkRange("the row count of base.ids", (double) base.getCount(), 0, Integer.MAX_VALUE);
    long[] sortedIds = base.readIds(0, (int) base.getCount());
    Arrays.parallelSort(sortedIds);
    for (int index = 1; index < sortedIds.length; index++) {
      if (sortedIds[index] == sortedIds[index - 1]) {
        throw new IllegalArgumentException(
            "base.ids repeats id=" + Long.toUnsignedString(sortedIds[index]));
      }
    }
    return base;
  }

  private Phase readPhase(String prefix, PhaseEntry entry) throws IOException {
    double seconds = requireKey(prefix + "duration_s", entry.durationS());
    checkRange(
        prefix + "duration_s", seconds, Ranges.MIN_DURATION_SECONDS, Ranges.MAX_DURATION_SECONDS);
    double queryRate = requireKey(prefix + "query_rate", entry.queryRate());
    checkRange(prefix + "query_rate", queryRate, 0, MAX_RATE);
    Rows queries = openVectors(prefix + "queries", entry.queries());
    checkFinite(prefix + "queries", queries, _ -> true);
    if (queries.count() == 0 && queryRate > 0) {
      throw new IllegalArgumentException(
          "%squeries has no rows, but query_rate=%s".formatted(prefix, queryRate));
    }
    double writeRate =
        entry.writeIds() == null
            ? Objects.requireNonNullElse(entry.writeRate(), 0.0)
            : requireKey(prefix + "write_rate", entry.writeRate());
    checkRange(prefix + "write_rate", writeRate, 0, MAX_RATE);
    Writes writes = writeRate == 0 ? Writes.NONE : readWrites(prefix, entry);
    var phase =
        new Phase(
            requireKey(prefix + "name", entry.name()),
            seconds,
            queryRate,
            queries,
            writeRate,
            writes,
            Objects.requireNonNullElse(entry.moveWrittenCell(), false));
    checkRange(
        prefix + "write_ids rows / write_rate",
        phase.getRunSeconds(),
        0,
        Ranges.MAX_DURATION_SECONDS);
    return phase;
  }

  private Writes readWrites(String prefix, PhaseEntry entry) throws IOException {
    NpyArray ids = openIntegers(prefix + "write_ids", entry.writeIds());
    long count = ids.getRowCount();
    LongPredicate isUpsert =
        entry.writeOps() == null
            ? _ -> true
            : readOperations(prefix + "write_ops", entry.writeOps(), count);
    if (entry.writeVectors() == null && LongStream.range(0, count).noneMatch(isUpsert)) {
      return new Writes(count, row -> Mutation.createDelete(ids.getLong(row)));
    }
    Rows vectors = openVectors(prefix + "write_vectors", entry.writeVectors());
    checkRowCount(prefix + "write_vectors", vectors.count(), count);
    checkFinite(prefix + "write_vectors", vectors, isUpsert);
    return new Writes(
        count, row -> new Mutation(ids.getLong(row), isUpsert.test(row) ? vectors : null, row));
  }

  /** Returns a predicate that tells whether a row is an upsert. */
  private LongPredicate readOperations(String key, String fileName, long expectedCount)
      throws IOException {
    NpyArray operations = openIntegers(key, fileName);
    checkRowCount(key, operations.getRowCount(), expectedCount);
    for (long row = 0; row < expectedCount; row++) {
      long operation = operations.getLong(row);
      if (operation != Manifest.UPSERT && operation != Manifest.DELETE) {
        throw new IllegalArgumentException(
            "%s[%d]=%d is not 0 (upsert) or 1 (delete)".formatted(key, row, operation));
      }
    }
    return row -> operations.getLong(row) == Manifest.UPSERT;
  }

  private Rows openVectors(String key, @Nullable String fileName) throws IOException {
    Rows rows = Rows.open(directory.resolve(requireKey(key, fileName)));
    if (rows.dimension() != dimension) {
      throw new IllegalArgumentException(
          "%s has %d columns, but dimension=%d".formatted(key, rows.dimension(), dimension));
    }
    return rows;
  }

  private NpyArray openIntegers(String key, @Nullable String fileName) throws IOException {
    NpyArray array = NpyArray.open(directory.resolve(requireKey(key, fileName)));
    if (array.getType().isFloatingPoint() || array.getColumnCount() != 1) {
      throw new IllegalArgumentException(
          "%s has dtype=%s and %d columns; expected one integer per row"
              .formatted(key, array.getType(), array.getColumnCount()));
    }
    return array;
  }

  private static void checkFinite(String key, Rows rows, LongPredicate isUsed) {
    LongStream.range(0, rows.count())
        .parallel()
        .filter(row -> isUsed.test(row) && !isFinite(rows.readRow(row)))
        .findFirst()
        .ifPresent(
            row -> {
              throw new IllegalArgumentException(
                  "%s has NaN or infinity in row=%d".formatted(key, row));
            });
  }

  private static boolean isFinite(float[] vector) {
    for (float component : vector) {
      if (!Float.isFinite(component)) {
        return false;
      }
    }
    return true;
  }

  private static void checkRowCount(String key, long rowCount, long expectedCount) {
    if (rowCount != expectedCount) {
      throw new IllegalArgumentException(
          "%s has %d rows; expected %d".formatted(key, rowCount, expectedCount));
    }
  }

  private static <T> T requireKey(String key, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("the key %s is missing".formatted(key));
    }
    return value;
  }
}
