package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Downloads and updates of the cluster map. */
public sealed interface MapMessage extends ClientMessage {
  /** Asks for a page of the whole cluster map. A new client sends {@link #FIRST}. */
  record MapPageRequest(long snapshotId, int pageIndex) implements MapMessage {
    public static final MapPageRequest FIRST = new MapPageRequest(0, 0);
  }

  /** A page of the cluster map. {@code nextRequest} is null in the last one. */
  record MapPage(MapDelta delta, @Nullable MapPageRequest nextRequest) implements MapMessage {
    @Override
    public boolean allowsFragments() {
      return true;
    }
  }

  /** A point in the history of one process's map. No process has {@code sourceId} 0. */
  record MapCursor(long sourceId, long mergeCount) {
    public static final MapCursor NONE = new MapCursor(0, 0);
  }

  /**
   * Asks for the part of the cluster map that is newer than {@code sinceVersion}.
   *
   * @param cursor from the receiver's previous reply, whose unpublished facts it need not repeat
   */
  record SyncRequest(long sinceVersion, MapCursor cursor) implements MapMessage {}

  record SyncReply(MapDelta delta, MapCursor cursor, @Added List<ClusterHistory> pendingHistories)
      implements MapMessage {
    public SyncReply(MapDelta delta, MapCursor cursor) {
      this(delta, cursor, List.of());
    }

    /** Adds the sender's pending histories, from which the recipient may be excluded. */
    public SyncReply withPendingHistories(List<ClusterHistory> histories) {
      return new SyncReply(delta, cursor, histories);
    }

    @Override
    public boolean allowsFragments() {
      return true;
    }
  }

  /**
   * Every fact that the directory published after the requested version up to {@code version}, and
   * every fact that the sender knows and the directory has not published.
   *
   * @param publishedVersions for each fact, the map version that published it, or 0
   * @param committedFeatureLevel the highest cluster level that the directory has committed, or 0
   * @param enabledFeatureLevel the highest committed level that every node has stored, or 0
   * @param evictions those of the sender's {@link ClusterHistory}
   */
  record MapDelta(
      long clusterId,
      ClusterSettings settings,
      long version,
      List<Fact> facts,
      long[] publishedVersions,
      @Added int committedFeatureLevel,
      @Added int enabledFeatureLevel,
      @Added List<ClusterHistory.Eviction> evictions)
      implements MapMessage {
    /** The version of a delta that omits the routing tree, which its receiver fetches in pages. */
    public static final long SUMMARY_VERSION = -1;

    public MapDelta(
        long clusterId,
        ClusterSettings settings,
        long version,
        List<Fact> facts,
        long[] publishedVersions) {
      this(clusterId, settings, version, facts, publishedVersions, 0, 0, List.of());
    }

    public ClusterHistory getHistory() {
      return new ClusterHistory(evictions);
    }
  }
}
