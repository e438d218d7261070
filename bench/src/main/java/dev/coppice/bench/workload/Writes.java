package dev.coppice.bench.workload;

import dev.coppice.bench.data.Rows;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An immutable sequence of upserts and deletes that any thread can read in any order. */
public record Writes(long count, LongFunction<Mutation> reader) {
  public static final Writes NONE =
      new Writes(
          0,
          row -> {
            throw new IndexOutOfBoundsException(row);
          });

  /** Sets {@code id} to row {@code sourceRow} of {@code source}, or deletes it if that is null. */
  public record Mutation(long id, @Nullable Rows source, long sourceRow) {
    public static Mutation createDelete(long id) {
      return new Mutation(id, null, 0);
    }

    /** Returns the new vector, or null for a delete. */
    public float @Nullable [] readVector() {
      return source == null ? null : source.readRow(sourceRow);
    }
  }

  public Mutation getMutation(long row) {
    return reader.apply(row);
  }
}
