package dev.coppice.repair;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Counts ids for the report of a repair, and keeps the first ones. */
final class IdSample {
  private static final int MAX_ID_COUNT = 100;

  private final String description;
  private final LongSortedSet ids = new LongAVLTreeSet();
  private long count;

  IdSample(String description) {
    this.description = description;
  }

  void add(long id) {
    count++;
    if (ids.size() < MAX_ID_COUNT) {
      ids.add(id);
    }
  }

  /** Passes one line to {@code onStep}, unless there are no ids. */
  void report(Consumer<String> onStep) {
    if (count > 0) {
      onStep.accept(
          "%s: %d, with the ids %s%s"
              .formatted(
                  description,
                  count,
                  ids.longStream()
                      .mapToObj(Long::toUnsignedString)
                      .collect(Collectors.joining(", ")),
                  count > ids.size() ? " and others" : ""));
    }
  }
}
