package dev.coppice.server.loop;

import dev.coppice.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tasks that one event loop submits to others. They leave with the network output at the end of
 * the turn, in one batch per loop, which runs them in order.
 */
final class Outbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

  private final Loop source;
  private final Map<Loop, List<Runnable>> tasksByTarget = new LinkedHashMap<>();

  Outbox(Loop source) {
    this.source = source;
  }

  /** Call it only on the source loop. */
  void submit(Loop target, Runnable task) {
    if (tasksByTarget.isEmpty()) {
      source.flushLater(this::flush);
    }
    tasksByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(task);
  }

  private void flush() {
    tasksByTarget.forEach(
        (target, tasks) -> {
          try {
            target.execute(() -> tasks.forEach(Runnable::run));
          } catch (RejectedExecutionException _) {
            LOGGER.debug("Dropped {} tasks during shutdown", tasks.size());
          }
        });
    tasksByTarget.clear();
  }
}
