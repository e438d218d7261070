package dev.coppice.bench.workload;

import static java.util.Objects.requireNonNull;

import dev.coppice.bench.data.Points;
import dev.coppice.bench.workload.Writes.Mutation;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the points that a run of a workload can leave behind: the rows of its base, and its
 * upserts. It builds its tables only when a point needs them. Not thread-safe.
 */
public final class WorkloadPoints {
  private static final long ABSENT = -1;

  private final Workload workload;
  private @Nullable Long2LongMap baseRows;
  private @Nullable Long2ObjectMap<List<Mutation>> upsertsById;

  public WorkloadPoints(Workload workload) {
    this.workload = workload;
  }

  public boolean containsPoint(long id, float[] vector) {
    long row = findBaseRow(id);
    return (row != ABSENT && hasEqualComponents(workload.base().vectors().readRow(row), vector))
        || getUpserts(id).stream()
            .anyMatch(upsert -> hasEqualComponents(requireNonNull(upsert.readVector()), vector));
  }

  private long findBaseRow(long id) {
    Points base = workload.base();
    if (id >= 0 && id < base.getCount() && base.getId(id) == id) {
      return id;
    }
    if (baseRows == null) {
      baseRows = new Long2LongOpenHashMap();
      for (long row = 0; row < base.getCount(); row++) {
        if (base.getId(row) != row) {
          baseRows.put(base.getId(row), row);
        }
      }
    }
    return baseRows.getOrDefault(id, ABSENT);
  }

  private List<Mutation> getUpserts(long id) {
    if (upsertsById == null) {
      upsertsById = new Long2ObjectOpenHashMap<>();
      for (Phase phase : workload.phases()) {
        for (long row = 0; row < phase.writes().count(); row++) {
          Mutation mutation = phase.writes().getMutation(row);
          if (mutation.source() != null) {
            upsertsById.computeIfAbsent(mutation.id(), _ -> new ArrayList<>(1)).add(mutation);
          }
        }
      }
    }
    return upsertsById.getOrDefault(id, List.of());
  }

  /** Unlike {@code Arrays.equals}, it does not distinguish the signs of zero. */
  private static boolean hasEqualComponents(float[] expected, float[] actual) {
    return IntStream.range(0, expected.length).allMatch(index -> expected[index] == actual[index]);
  }
}
