package dev.coppice.protocol.map;

import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.function.Consumer;

/** Reports the changes of a map once per turn, for copies of it on other threads of the process. */
public final class MapFeed {
  private final ClusterMap map;
  private final Scheduler scheduler;
  private final Consumer<MapDelta> onDelta;
  private long version;
  private long mergeCount;
  private long historyId;
  private boolean isReportScheduled;

  public MapFeed(ClusterMap map, Scheduler scheduler, Consumer<MapDelta> onDelta) {
    this.map = map;
    this.scheduler = scheduler;
    this.onDelta = onDelta;
  }

  /** Returns the whole map, to which the later deltas apply. */
  public MapDelta start() {
    map.setMergeListener(this::scheduleReport);
    return takeDelta();
  }

  private void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      scheduler.defer(this::reportChanges);
    }
  }

  private void reportChanges() {
    isReportScheduled = false;
    long previousVersion = version;
    long previousHistoryId = historyId;
    MapDelta delta = takeDelta();
    if (version != previousVersion || historyId != previousHistoryId || !delta.facts().isEmpty()) {
      onDelta.accept(delta);
    }
  }

  private MapDelta takeDelta() {
    MapDelta delta = map.createDelta(version, mergeCount);
    version = delta.version();
    historyId = map.getHistory().getId();
    mergeCount = map.getMergeCount();
    return delta;
  }
}
