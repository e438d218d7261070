package dev.coppice.protocol.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.Division;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.TreeFact;
import dev.coppice.protocol.cluster.ForgottenCollections;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Serves the cluster map: deltas to known clients, and pages to new ones. A client can send
 * requests after the first page, and encoding a large map does not stall the node.
 *
 * <p>Pages come from a snapshot that recent clients share. Only the last page carries the map
 * version, so a client never claims a version whose facts it lacks.
 */
public final class MapServer {
  /** The approximate encoded size at which a page ends. */
  static final int PAGE_BYTES = 256 << 10;

  static final long MAX_SNAPSHOT_AGE_NANOS = SECONDS.toNanos(30);
  private static final int MAX_SNAPSHOT_COUNT = 4;
  private static final int TYPICAL_FACT_BYTES = 64;

  /**
   * Deltas above {@link #PAGE_BYTES} leave a node at 20 MB/s at most. After a large import all
   * nodes request one at once, and unpaced replies would time out and be sent again.
   */
  private static final long NANOS_PER_DELTA_BYTE = 50;

  private record Snapshot(long id, long historyId, long createdNanos, List<MapDelta> pages) {}

  private final ClusterMap map;
  private final Scheduler scheduler;
  private final DeltaPacer pacer;
  private final long sourceId;

  /** Oldest first. Older snapshots let slow clients finish. */
  private final Deque<Snapshot> snapshots = new ArrayDeque<>();

  private long nextLargeDeltaNanos;

  public MapServer(ClusterMap map, Scheduler scheduler) {
    this.map = map;
    this.scheduler = scheduler;
    pacer = new DeltaPacer(scheduler);
    nextLargeDeltaNanos = scheduler.nanoTime();
    sourceId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  /**
   * Returns what the requester may lack. After a large change of the map all nodes and clients lack
   * megabytes, so a requester may have to ask another node. It always learns which nodes are
   * evicted, because those must not serve.
   */
  public SyncReply getDelta(SyncRequest request) {
    MapCursor cursor = request.cursor();
    long sinceMergeCount = cursor.sourceId() == sourceId ? cursor.mergeCount() : 0;
    boolean isLarge = isLarge(map.streamFacts(request.sinceVersion(), sinceMergeCount));
    if (isLarge
        ? scheduler.nanoTime() < nextLargeDeltaNanos
        : !pacer.tryAdmit(map.streamFacts(request.sinceVersion(), sinceMergeCount))) {
      var evictions = new ArrayList<Fact>();
      map.getNodes().stream().filter(NodeRecord::isEvicted).forEach(evictions::add);
      if (map.getRecovery().memberNodeIds().length > 0) {
        evictions.add(map.getRecovery());
      }
      return new SyncReply(map.createDelta(evictions, 0), cursor);
    }
    MapDelta delta = map.createDelta(request.sinceVersion(), sinceMergeCount);
    if (isLarge) {
      long byteCount = delta.facts().stream().mapToLong(MapServer::estimateBytes).sum();
      nextLargeDeltaNanos = scheduler.nanoTime() + byteCount * NANOS_PER_DELTA_BYTE;
    }
    return new SyncReply(delta, new MapCursor(sourceId, map.getMergeCount()));
  }

  /**
   * Returns the whole map, or a summary if it exceeds a page. A summary lacks the routing tree; see
   * {@link MapDownload}.
   */
  public static MapDelta createJoinDelta(ClusterMap map) {
    return isLarge(map.streamFacts(0, 0))
        ? map.createDelta(
            map.streamFacts(0, 0).filter(fact -> !(fact instanceof TreeFact)).toList(),
            MapDelta.SUMMARY_VERSION)
        : map.createDelta(0);
  }

  /** Returns whether {@code facts} exceed a page, and reads no more of them than that needs. */
  public static boolean isLarge(Stream<Fact> facts) {
    return countBytes(facts, PAGE_BYTES) > PAGE_BYTES;
  }

  /** Returns the estimated size of {@code facts}, or any size above {@code maxBytes}. */
  static long countBytes(Stream<Fact> facts, long maxBytes) {
    long[] byteCount = {0};
    var _ = facts.anyMatch(fact -> (byteCount[0] += estimateBytes(fact)) > maxBytes);
    return byteCount[0];
  }

  /**
   * Returns the requested page, or the first page of a recent snapshot if there is no such page.
   */
  public MapPage getPage(MapPageRequest request) {
    snapshots.removeIf(snapshot -> snapshot.historyId() != map.getHistory().getId());
    for (Snapshot snapshot : snapshots) {
      if (snapshot.id() == request.snapshotId()
          && request.pageIndex() >= 0
          && request.pageIndex() < snapshot.pages().size()) {
        return createPage(snapshot, request.pageIndex());
      }
    }
    return createPage(getRecentSnapshot(), 0);
  }

  private Snapshot getRecentSnapshot() {
    long nowNanos = scheduler.nanoTime();
    Snapshot newest = snapshots.peekLast();
    if (newest != null && nowNanos - newest.createdNanos() < MAX_SNAPSHOT_AGE_NANOS) {
      return newest;
    }
    var snapshot =
        new Snapshot(
            scheduler.getRandom().nextLong(1, Long.MAX_VALUE),
            map.getHistory().getId(),
            nowNanos,
            splitMap(map, /* pagesCatalog= */ true));
    if (snapshot.pages().size() > 1) {
      snapshots.add(snapshot);
      if (snapshots.size() > MAX_SNAPSHOT_COUNT) {
        snapshots.remove();
      }
    }
    return snapshot;
  }

  private static MapPage createPage(Snapshot snapshot, int pageIndex) {
    return new MapPage(
        snapshot.pages().get(pageIndex),
        pageIndex + 1 < snapshot.pages().size()
            ? new MapPageRequest(snapshot.id(), pageIndex + 1)
            : null);
  }

  /**
   * Returns the present facts in pages, for a checkpoint. The first has all collections, which the
   * replay of any later record may need.
   */
  public static List<MapDelta> splitMap(ClusterMap map) {
    return splitMap(map, /* pagesCatalog= */ false);
  }

  /**
   * The first page has all that requests for the default collection need: the nodes, its record,
   * its ID shards and its root. Each other record follows its ID shards. Each access builds its
   * page, so that no call takes long in a large map.
   */
  private static List<MapDelta> splitMap(ClusterMap map, boolean pagesCatalog) {
    CollectionTable collections = map.getCollections();
    var regions = new ArrayList<Fact>();
    for (CollectionSpec collection : collections.getSpecs()) {
      map.getTree(collection.id())
          .getNodes()
          .forEach(node -> regions.add(TreeFact.create(collection.id(), node)));
    }
    var facts = new ArrayList<Fact>(map.getNodes());
    Stream.ofNullable(map.getPlacement(Ids.DIRECTORY)).forEach(facts::add);
    Stream.<Fact>of(map.getRecovery(), collections.getForgotten())
        .filter(fact -> ClusterMap.getFactVersion(fact) > 0)
        .forEach(facts::add);
    addCollection(map, collections.getRecord(CollectionSpec.DEFAULT_ID), facts);
    regions.stream().limit(1).forEach(facts::add);
    int catalogIndex = facts.size();
    collections
        .streamRecords()
        .filter(record -> record.getId() != CollectionSpec.DEFAULT_ID)
        .forEach(record -> addCollection(map, record, facts));
    int firstPagedIndex = pagesCatalog ? catalogIndex : facts.size();
    regions.stream().skip(1).forEach(facts::add);
    map.getPlacements().stream().filter(group -> Ids.isCell(group.groupId())).forEach(facts::add);
    facts.addAll(map.getRetiredCells());
    facts.addAll(map.getCacheSets());
    var boundaries = IntArrayList.of(0);
    long byteCount = 0;
    for (int index = firstPagedIndex; index < facts.size() - 1; index++) {
      byteCount += estimateBytes(facts.get(index));
      if (byteCount >= PAGE_BYTES) {
        boundaries.add(index + 1);
        byteCount = 0;
      }
    }
    boundaries.add(facts.size());
    long version = map.getVersion();
    return new AbstractList<>() {
      @Override
      public MapDelta get(int page) {
        return map.createDeltaOfEarlierFacts(
            facts.subList(boundaries.getInt(page), boundaries.getInt(page + 1)),
            page == size() - 1 ? version : 0);
      }

      @Override
      public int size() {
        return boundaries.size() - 1;
      }
    };
  }

  private static void addCollection(ClusterMap map, CollectionRecord record, List<Fact> facts) {
    if (!record.isDeleted()) {
      record
          .spec()
          .streamShardIndexes()
          .mapToObj(shardIndex -> map.getPlacement(Ids.getShardGroupId(shardIndex)))
          .filter(Objects::nonNull)
          .forEach(facts::add);
    }
    if (record.version() > CollectionRecord.IMPLICIT_VERSION) {
      facts.add(record);
    }
  }

  private static long estimateBytes(Fact fact) {
    if (fact instanceof CollectionRecord record) {
      return record.estimateBytes();
    }
    if (fact instanceof CacheSet cacheSet) {
      return TYPICAL_FACT_BYTES
          + (long) Long.BYTES * (cacheSet.nodeIds().length + cacheSet.readyNodeIds().length);
    }
    if (fact instanceof ForgottenCollections forgotten) {
      return Integer.BYTES * (long) forgotten.keptIds().length;
    }
    Division division = fact instanceof TreeFact region ? region.node().division() : null;
    return TYPICAL_FACT_BYTES
        + (division == null ? 0 : Float.BYTES * (long) division.centers().length);
  }
}
