package dev.coppice.server.write.intent;

import static dev.coppice.server.write.intent.RejectedLeaves.MAX_WAIT_NANOS;
import static dev.coppice.server.write.intent.RejectedLeaves.VALIDITY_NANOS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.write.intent.CellMonitor.Health;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leaves that the latest answer of their cell reported as read-only. A write needs an answer
 * from after its arrival, so it opens no intent for a leaf of a handoff that was already stuck.
 */
public final class ReadOnlyLeaves {
  /** The source of a new answer. */
  public interface Poller {
    /** Syncs the map with {@code address}, waits, and probes the cell. */
    void pollCell(long label, @Nullable String address, long delayNanos, Runnable onDone);
  }

  /** Consecutive answers with the same leaves, which are sorted. */
  private record Report(
      long[] leafIds, @Nullable String address, long firstNanos, long lastSentNanos) {}

  private final Scheduler scheduler;
  private final Poller poller;
  private final Long2ObjectMap<Report> reportsByLabel = new Long2ObjectOpenHashMap<>(0);

  /** A cell has listeners while it is being polled. */
  private final Long2ObjectMap<Set<Runnable>> listenersByLabel = new Long2ObjectOpenHashMap<>(0);

  public ReadOnlyLeaves(Scheduler scheduler, Poller poller) {
    this.scheduler = scheduler;
    this.poller = poller;
    scheduler.scheduleRepeating(
        MINUTES.toNanos(1), () -> reportsByLabel.values().removeIf(this::isExpired));
  }

  /** Records the answer from {@code address} to a message that was sent at {@code sentNanos}. */
  public void recordAnswer(long label, @Nullable String address, long sentNanos, long[] leafIds) {
    Report last = reportsByLabel.get(label);
    if (last != null && sentNanos < last.lastSentNanos()) {
      return;
    }
    if (leafIds.length == 0) {
      reportsByLabel.remove(label);
      return;
    }
    long firstNanos =
        last != null && !isExpired(last) && Arrays.equals(last.leafIds(), leafIds)
            ? last.firstNanos()
            : sentNanos;
    reportsByLabel.put(label, new Report(leafIds, address, firstNanos, sentNanos));
  }

  /**
   * Returns whether a new intent for {@code leaf} may open, must wait, or is refused. Unless it may
   * open, {@code onPolled} runs once after the cell has been asked again.
   */
  public Health checkHealth(TreeNode leaf, Runnable onPolled) {
    long label = leaf.owner();
    Report report = reportsByLabel.get(label);
    if (report == null || Arrays.binarySearch(report.leafIds(), leaf.id()) < 0) {
      return Health.AVAILABLE;
    }
    long durationNanos = isExpired(report) ? 0 : report.lastSentNanos() - report.firstNanos();
    boolean isPolling = listenersByLabel.containsKey(label);
    listenersByLabel.computeIfAbsent(label, (long _) -> new LinkedHashSet<>()).add(onPolled);
    if (!isPolling) {
      poller.pollCell(
          label,
          report.address(),
          RejectedLeaves.computeRetryDelayNanos(durationNanos),
          () -> listenersByLabel.remove(label).forEach(Runnable::run));
    }
    return durationNanos < MAX_WAIT_NANOS ? Health.UNDECIDED : Health.UNAVAILABLE;
  }

  private boolean isExpired(Report report) {
    return scheduler.nanoTime() - report.lastSentNanos() > VALIDITY_NANOS;
  }
}
