package dev.coppice.protocol.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.HistoryResolver.Relation;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a cluster map current by fetching deltas from nodes, after any pages that it lacks. */
public final class MapSynchronizer {
  private static final long SYNC_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long MIN_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final int COMPLETE_SYNC_ATTEMPT_COUNT = 8;
  private static final int RANDOM_CHOICE_COUNT = 8;
  private static final int MIN_CONNECTED_CHOICE_COUNT = 24;

  private final Rpc rpc;
  private final ClusterMap map;
  private final List<String> seeds;

  /** For each address with a request in flight, the callbacks that wait for it. */
  private final Map<String, List<Runnable>> waitersByAddress = new HashMap<>();

  private final Map<String, MapCursor> cursorsByAddress = new HashMap<>();

  /** The node that is sending pages now. */
  private @Nullable String pageSourceAddress;

  private boolean isFetchingLargeDelta;
  private long nextRefreshNanos;
  private long syncCount;
  private long completeSyncCount;
  private long syncedFactCount;

  public MapSynchronizer(Rpc rpc, ClusterMap map, List<String> seeds) {
    this.rpc = rpc;
    this.map = map;
    this.seeds = seeds;
    rpc.setMap(map);
    if (map.getNextPageRequest() != null) {
      rpc.getScheduler().defer(() -> refresh(null));
    }
  }

  /** Makes a client follow the cluster through evictions, by replacing its map after each. */
  public void followDescendantHistories() {
    var resolver = new HistoryResolver(rpc, map);
    rpc.setHistoryListener(
        (historyId, message, address) -> {
          Relation relation = resolver.resolveRelation(historyId, message);
          if (relation == Relation.DESCENDANT && message instanceof MapPage firstPage) {
            map.replaceFacts(firstPage);
            cursorsByAddress.clear();
            rpc.getScheduler().defer(() -> refresh(address));
          } else if (address != null
              && (relation == Relation.DESCENDANT || relation == Relation.UNKNOWN)) {
            resolver.requestFirstPage(address);
          }
        });
  }

  /** Fetches what the node at {@code address} knows, then runs {@code onDone}, even on failure. */
  public void sync(String address, Runnable onDone) {
    List<Runnable> waiters =
        waitersByAddress.get(Objects.requireNonNullElse(pageSourceAddress, address));
    if (waiters != null) {
      waiters.add(onDone);
      return;
    }
    waitersByAddress.put(address, new ArrayList<>(List.of(onDone)));
    sendRequest(address);
  }

  private void sendRequest(String address) {
    MapPageRequest nextPageRequest = map.getNextPageRequest();
    pageSourceAddress = nextPageRequest == null ? null : address;
    long historyId = map.getHistory().getId();
    rpc.call(
        address,
        nextPageRequest == null
            ? new SyncRequest(
                map.getVersion(), cursorsByAddress.getOrDefault(address, MapCursor.NONE))
            : nextPageRequest,
        SYNC_TIMEOUT_NANOS,
        reply -> {
          if (historyId == map.getHistory().getId()) {
            handleReply(address, reply);
          } else {
            // The request has named a version of facts that the map may have dropped since.
            sendRequest(address);
          }
        });
  }

  private void handleReply(String address, Message reply) {
    if (reply instanceof MapPage page && map.canMerge(page.delta())) {
      map.mergePage(page);
      // After the last page, this fetches the changes since the snapshot.
      sendRequest(address);
      return;
    }
    if (reply instanceof SyncReply(MapDelta delta, MapCursor cursor, _) && map.canMerge(delta)) {
      cursorsByAddress.put(address, cursor);
      syncCount++;
      // A refusal claims no version.
      completeSyncCount += delta.version() > 0 ? 1 : 0;
      syncedFactCount += delta.facts().size();
      map.merge(delta);
    }
    pageSourceAddress = null;
    requireNonNull(waitersByAddress.remove(address)).forEach(Runnable::run);
  }

  /**
   * Fetches facts that are too many for the reply to a report. Asks a random node first, so that
   * they spread through all nodes that have them, and {@code directoryAddress} only if that fails.
   */
  public void fetchLargeDelta(String directoryAddress) {
    if (isFetchingLargeDelta) {
      return;
    }
    isFetchingLargeDelta = true;
    long version = map.getVersion();
    sync(
        chooseAnyAddress(),
        () -> {
          if (map.getVersion() > version) {
            isFetchingLargeDelta = false;
          } else {
            sync(directoryAddress, () -> isFetchingLargeDelta = false);
          }
        });
  }

  /**
   * Syncs with random nodes until one has sent all that it knows, then runs {@code onDone}. A node
   * can refuse a large delta, or be too slow for a large page. Stops after a few attempts.
   */
  public void syncCompletely(Runnable onDone) {
    syncCompletely(COMPLETE_SYNC_ATTEMPT_COUNT, onDone);
  }

  private void syncCompletely(int attemptCount, Runnable onDone) {
    long previousCount = completeSyncCount;
    sync(
        chooseAnyAddress(),
        () -> {
          if (completeSyncCount > previousCount || attemptCount == 1) {
            onDone.run();
          } else {
            rpc.getScheduler()
                .schedule(
                    MIN_REFRESH_INTERVAL_NANOS, () -> syncCompletely(attemptCount - 1, onDone));
          }
        });
  }

  /** Syncs in the background with {@code address}, or with any node if null, at a bounded rate. */
  public void refresh(@Nullable String address) {
    long nowNanos = rpc.getScheduler().nanoTime();
    if (nowNanos >= nextRefreshNanos) {
      nextRefreshNanos = nowNanos + MIN_REFRESH_INTERVAL_NANOS;
      sync(address == null ? chooseAnyAddress() : address, () -> {});
    }
  }

  /**
   * Returns a random other node, a responsive one if a few draws find one, and otherwise a seed. A
   * process with many connections prefers an idle one to a new handshake.
   */
  public String chooseAnyAddress() {
    Scheduler scheduler = rpc.getScheduler();
    List<PeerState> connectedPeers = rpc.getConnectedPeers();
    if (connectedPeers.size() >= MIN_CONNECTED_CHOICE_COUNT) {
      for (int draw = 0; draw < RANDOM_CHOICE_COUNT; draw++) {
        PeerState peer = connectedPeers.get(scheduler.getRandom().nextInt(connectedPeers.size()));
        if (!peer.isBusy(scheduler.nanoTime()) && !rpc.shouldAvoid(peer)) {
          return peer.address;
        }
      }
    }
    for (int draw = 0; draw < RANDOM_CHOICE_COUNT; draw++) {
      NodeRecord node = map.chooseRandomNode(scheduler.getRandom());
      if (node != null && node.state() != NodeState.REPLACED && !rpc.isLocal(node.address())) {
        PeerState peer = rpc.getPeer(node.address());
        if (peer.isUnresponsive(scheduler.nanoTime())) {
          rpc.pingPeer(peer);
        } else if (2 * draw >= RANDOM_CHOICE_COUNT || !rpc.shouldAvoid(peer)) {
          return node.address();
        }
      }
    }
    return seeds.get(scheduler.getRandom().nextInt(seeds.size()));
  }

  public List<String> getSeeds() {
    return seeds;
  }

  public long getSyncCount() {
    return syncCount;
  }

  public long getSyncedFactCount() {
    return syncedFactCount;
  }
}
