package dev.coppice.repair;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts ids for the report of a repair, keeps the first ones, and logs all. */
final class IdSample {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdSample.class);
  private static final int IDS_PER_LOG_LINE = 4096;
  private static final int MAX_ID_COUNT = 100;

  private final String description;
  private final LongSortedSet ids = new LongAVLTreeSet();
  private final LongList unloggedIds = new LongArrayList();
  private long count;

  IdSample(String description) {
    this.description = description;
  }

  void add(long id) {
    count++;
    if (ids.size() < MAX_ID_COUNT) {
      ids.add(id);
    }
    unloggedIds.add(id);
    if (unloggedIds.size() == IDS_PER_LOG_LINE) {
      logIds();
    }
  }

  /** Passes one line to {@code onStep}, unless there are no ids. */
  void report(Consumer<String> onStep) {
    logIds();
    if (count > 0) {
      onStep.accept(
          "%s: %d, with the ids %s%s"
              .formatted(
                  description,
                  count,
                  formatIds(ids),
                  count > ids.size() ? " and others; the coordinating node has logged all" : ""));
    }
  }

  private void logIds() {
    if (!unloggedIds.isEmpty()) {
      LOGGER.info("Recovery: {}: ids={}", description, formatIds(unloggedIds));
      unloggedIds.clear();
    }
  }

  private static String formatIds(LongCollection ids) {
    return ids.longStream().mapToObj(Long::toUnsignedString).collect(Collectors.joining(", "));
  }
}
