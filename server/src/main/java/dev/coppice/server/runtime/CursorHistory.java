package dev.coppice.server.runtime;

import dev.coppice.server.message.DepartureCursor;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded sample of the cursors of one node, each with the logical time at which it was known to
 * exist. One thread writes it, and any thread may read it.
 *
 * <p>The n-th distinct cursor replaces the slot whose index is the number of trailing zeros of n.
 * So the sample thins exponentially: for a cursor that is m changes old, it has one that is at
 * least as old and less than 4 m changes old. An older cursor only makes a scan check more
 * departures.
 */
public final class CursorHistory {
  private static final int SLOT_COUNT = 16;

  private record Entry(long logicalTime, DepartureCursor cursor) {}

  private final AtomicReferenceArray<@Nullable Entry> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private volatile @Nullable Entry latest;
  private long changeCount;

  /** Records that {@code cursor} was issued before {@code logicalTime}, which must increase. */
  public void addCursor(long logicalTime, DepartureCursor cursor) {
    Entry previous = latest;
    if (previous != null && previous.cursor().equals(cursor)) {
      return;
    }
    var entry = new Entry(logicalTime, cursor);
    // The first cursor has 64 trailing zeros, so it takes the slot that is replaced least often.
    slots.set(Math.min(Long.numberOfTrailingZeros(changeCount++), SLOT_COUNT - 1), entry);
    latest = entry;
  }

  /** Returns the newest retained cursor with a logical time of at most {@code maxLogicalTime}. */
  public @Nullable DepartureCursor findCursor(long maxLogicalTime) {
    Entry best = latest;
    if (best != null && best.logicalTime() <= maxLogicalTime) {
      return best.cursor();
    }
    best = null;
    for (int index = 0; index < SLOT_COUNT; index++) {
      Entry entry = slots.get(index);
      if (entry != null
          && entry.logicalTime() <= maxLogicalTime
          && (best == null || entry.logicalTime() > best.logicalTime())) {
        best = entry;
      }
    }
    return best == null ? null : best.cursor();
  }

  /** Returns the first logical time of a retained cursor with at least {@code minValue}. */
  OptionalLong findLogicalTime(long minValue) {
    return IntStream.range(0, SLOT_COUNT)
        .mapToObj(slots::get)
        .filter(Objects::nonNull)
        .filter(entry -> entry.cursor().value() >= minValue)
        .mapToLong(Entry::logicalTime)
        .min();
  }
}
