package dev.coppice.server.cache;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.server.message.CacheMessage.CachePull;
import dev.coppice.server.message.CacheMessage.CachePullReply;
import dev.coppice.server.message.CacheMessage.PullStatus;
import dev.coppice.server.replica.DeadlineTimer;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one cache current, and confirms its reads. A read is confirmed by a pull that was sent
 * after it arrived, once the entries of the reply are applied. The clock only decides when to send
 * a pull, to which source, and when to give up.
 *
 * <p>The open pulls at a source are bounded, so a slow source gets fewer of them.
 */
final class CachePuller {
  /** Without reads, a cache pulls this often, so that it stays within its source's buffer. */
  private static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** The same while the pulls bring no entries. Thousands of such caches can outlast a hotspot. */
  private static final long QUIET_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Outlasts an election. A cache whose pulls fail for longer stops serving. */
  private static final long READ_TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);

  private static final long PULL_TIMEOUT_NANOS = 2 * READ_TIMEOUT_NANOS;

  /** A source that has refused a pull gets no other for this long. */
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  /** Parents that refuse pulls for less than this are probably finishing their own copies. */
  private static final long FALLBACK_DELAY_NANOS = MILLISECONDS.toNanos(1000);

  /** Pulls overlap only on a network so slow that they would be at least this far apart. */
  private static final long MIN_OVERLAP_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  /** The overlapping pulls of all its children reach a source this far apart. */
  private static final long SOURCE_INTERVAL_NANOS = MICROSECONDS.toNanos(500);

  /** Each further open pull shortens the wait for the next one. */
  private static final int MAX_OPEN_PULL_COUNT = 4;

  private static final double DURATION_WINDOW_PULL_COUNT = 32;

  /** A read, and the number of the first pull that can confirm it. */
  private record Waiter(long minPullNumber, Consumer<Boolean> onDone) {}

  private record SentPull(
      CachePull message, long nodeId, PeerState peer, long number, long sendNanos) {}

  private final CacheManager manager;
  private final NodeContext context;
  private final CellCache cache;
  private final HedgePolicy hedgePolicy;
  private final DeadlineTimer timer;
  private final long historyId;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  private final MovingAverage pullNanos = new MovingAverage(0, DURATION_WINDOW_PULL_COUNT);

  /** Has only the sources with an open pull. */
  private final Long2IntMap openPullCountsByNodeId = new Long2IntOpenHashMap();

  /** When each source that has refused a pull may get another. */
  private final Long2LongMap availableNanosByNodeId = new Long2LongOpenHashMap();

  /** The sources that lack the next entry. */
  private final LongSet truncatedNodeIds = new LongOpenHashSet();

  private CacheTopology topology;
  private LongList parentNodeIds;
  private LongList fallbackNodeIds;
  private long leaderNodeId;
  private long lastPullNumber;

  /** When the next reply of the latest pull's source is overdue; 0 if none is awaited. */
  private long hedgeNanos;

  private @Nullable SentPull latestPull;

  /** When the next pull is due, if no read needs it earlier. */
  private long idlePullNanos;

  /** When the cache was copied, or last got entries or a confirmation. */
  private long lastProgressNanos;

  private long lastConfirmedNanos;
  private boolean isCaughtUp;
  private boolean isAdvanceScheduled;

  CachePuller(CacheManager manager, CellCache cache, CacheTopology topology) {
    this.manager = manager;
    this.cache = cache;
    this.topology = topology;
    context = manager.context;
    parentNodeIds = topology.listParents(0);
    fallbackNodeIds = topology.listFallbacks(0);
    hedgePolicy = new HedgePolicy(context.rpc());
    timer = new DeadlineTimer(context.scheduler(), this::scheduleAdvance);
    historyId = context.map().getHistory().getId();
    lastConfirmedNanos = context.nanoTime();
    lastProgressNanos = lastConfirmedNanos;
  }

  CacheTopology getTopology() {
    return topology;
  }

  void setTopology(CacheTopology newTopology) {
    topology = newTopology;
    parentNodeIds = topology.listParents(leaderNodeId);
    fallbackNodeIds = topology.listFallbacks(leaderNodeId);
  }

  long getLeaderNodeId() {
    return leaderNodeId;
  }

  /** Returns whether a pull has recently confirmed the cache. That proves nothing about a read. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /** See {@link CellCache#read}. */
  void addRead(Consumer<Boolean> onDone) {
    if (!cache.isClosed()) {
      waiters.add(new Waiter(lastPullNumber + 1, onDone));
      scheduleAdvance();
    } else {
      onDone.accept(false);
    }
  }

  void failReads() {
    while (!waiters.isEmpty()) {
      waiters.remove().onDone().accept(false);
    }
  }

  /** A pull follows the input of this turn, so that it also confirms those reads. */
  void scheduleAdvance() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      context.scheduler().defer(this::advancePulls);
    }
  }

  private void advancePulls() {
    isAdvanceScheduled = false;
    if (cache.isClosed()) {
      return;
    }
    long nowNanos = context.nanoTime();
    if (nowNanos - lastConfirmedNanos > READ_TIMEOUT_NANOS) {
      setCaughtUp(false);
    }
    if (nowNanos - lastProgressNanos > READ_TIMEOUT_NANOS) {
      failReads();
    }
    long dueNanos = getDueNanos();
    if (nowNanos < dueNanos) {
      if (nowNanos >= getOverlapNanos()) {
        sendOverlappingPull(requireNonNull(latestPull), nowNanos);
      }
      timer.setDeadline(
          hedgeNanos == 0
              ? dueNanos
              : Math.min(Math.min(dueNanos, getOverlapNanos()), nowNanos + IDLE_INTERVAL_NANOS));
    } else if (trySendPull(nowNanos)) {
      timer.setDeadline(Math.min(hedgeNanos, nowNanos + IDLE_INTERVAL_NANOS));
    } else if (needsFallback(nowNanos) && !truncatedNodeIds.isEmpty()) {
      cache.close();
    } else {
      if (openPullCountsByNodeId.isEmpty()) {
        // Every source is silent or has refused, so another copy of the cell may be better
        // connected.
        failReads();
      }
      timer.setDeadline(nowNanos + hedgePolicy.getDelayNanos());
    }
  }

  private long getDueNanos() {
    if (hedgeNanos != 0) {
      return hedgeNanos;
    }
    return waiters.isEmpty() ? idlePullNanos : 0;
  }

  /** Returns when the waiting reads get a pull beside the open ones, or {@code Long.MAX_VALUE}. */
  private long getOverlapNanos() {
    if (latestPull == null
        || hedgeNanos == 0
        || !isCaughtUp
        || waiters.isEmpty()
        || waiters.getLast().minPullNumber() <= lastPullNumber
        || openPullCountsByNodeId.get(latestPull.nodeId()) >= MAX_OPEN_PULL_COUNT) {
      return Long.MAX_VALUE;
    }
    long minIntervalNanos =
        Math.max(MIN_OVERLAP_INTERVAL_NANOS, topology.countSiblings() * SOURCE_INTERVAL_NANOS);
    return latestPull.sendNanos()
        + Math.max(minIntervalNanos, (long) pullNanos.getMean() / MAX_OPEN_PULL_COUNT);
  }

  /** Changes to the first parent once that has a connection, and has answered all its pulls. */
  private void sendOverlappingPull(SentPull previous, long nowNanos) {
    long parentNodeId = parentNodeIds.isEmpty() ? previous.nodeId() : parentNodeIds.getLong(0);
    PeerState parent = findAvailablePeer(parentNodeId, nowNanos);
    if (parent != null && parent.hasOpenConnection(nowNanos)) {
      hedgeNanos = nowNanos + hedgePolicy.getDelayNanos();
      sendPull(parentNodeId, parent, nowNanos);
      return;
    }
    if (parent != null) {
      context.rpc().pingPeer(parent);
    }
    sendPull(previous.nodeId(), previous.peer(), nowNanos);
  }

  /** A source that is merely slow gets few hedges, because they send the entries twice. */
  private boolean mayPull(long nowNanos) {
    return hedgeNanos == 0
        || (isCaughtUp && hedgePolicy.tryAcquireToken())
        || hedgePolicy.isStopped(requireNonNull(latestPull).peer(), nowNanos);
  }

  private boolean trySendPull(long nowNanos) {
    // A new cache waits for its own relay, since its backlog would delay the children of another.
    boolean awaitsRelay = topology.getDepth() > 1 && !isCaughtUp && truncatedNodeIds.isEmpty();
    return trySendPull(awaitsRelay ? parentNodeIds.subList(0, 1) : parentNodeIds, nowNanos)
        || (needsFallback(nowNanos) && trySendPull(fallbackNodeIds, nowNanos));
  }

  /** No hedge goes to a fallback, because a slow cell delays all parents of all its caches. */
  private boolean needsFallback(long nowNanos) {
    return openPullCountsByNodeId.isEmpty()
        && (nowNanos - lastProgressNanos > FALLBACK_DELAY_NANOS
            || truncatedNodeIds.containsAll(parentNodeIds));
  }

  private boolean trySendPull(LongList sourceNodeIds, long nowNanos) {
    for (int index = 0; index < sourceNodeIds.size(); index++) {
      long nodeId = sourceNodeIds.getLong(index);
      PeerState peer = findAvailablePeer(nodeId, nowNanos);
      if (peer != null && mayPull(nowNanos)) {
        context.counters().add(Counter.CACHE_PULLS_HEDGED, hedgeNanos == 0 ? 0 : 1);
        hedgeNanos = nowNanos + hedgePolicy.getDelayNanos();
        sendPull(nodeId, peer, nowNanos);
        return true;
      }
    }
    return false;
  }

  /** Returns null if the source has an open pull, has refused one, or does not respond. */
  private @Nullable PeerState findAvailablePeer(long nodeId, long nowNanos) {
    return openPullCountsByNodeId.containsKey(nodeId)
            || availableNanosByNodeId.get(nodeId) > nowNanos
            || truncatedNodeIds.contains(nodeId)
        ? null
        : context.caller().getSelector().findResponsivePeer(nodeId, nowNanos);
  }

  private void sendPull(long nodeId, PeerState peer, long nowNanos) {
    context.counters().increment(Counter.CACHE_PULLS);
    boolean isOverlapping = openPullCountsByNodeId.mergeInt(nodeId, 1, Integer::sum) > 1;
    var message =
        new CachePull(
            cache.getGroupId(),
            cache.getAppliedIndex(),
            cache.getAppliedTerm(),
            topology.getDepth(),
            /* allowsLeader= */ nodeId == leaderNodeId,
            context.nodeId(),
            isOverlapping);
    var pull = new SentPull(message, nodeId, peer, ++lastPullNumber, nowNanos);
    latestPull = pull;
    context
        .rpc()
        .call(peer.getAddress(), message, PULL_TIMEOUT_NANOS, reply -> handleReply(pull, reply));
  }

  private void handleReply(SentPull pull, Message reply) {
    long nodeId = pull.nodeId();
    long nowNanos = context.nanoTime();
    openPullCountsByNodeId.mergeInt(nodeId, -1, Integer::sum);
    openPullCountsByNodeId.remove(nodeId, 0);
    if (pull.number() == lastPullNumber
        || (isLatestSource(nodeId) && !openPullCountsByNodeId.containsKey(nodeId))) {
      hedgeNanos = 0;
    }
    scheduleAdvance();
    if (cache.isClosed()) {
      return;
    }
    if (reply instanceof RedirectReply redirect
        && redirect.leaderNodeId() == nodeId
        && !pull.message().allowsLeader()) {
      setLeader(nodeId);
    } else if (!(reply instanceof CachePullReply pulled)) {
      availableNanosByNodeId.put(nodeId, nowNanos + BACKOFF_NANOS);
    } else if (pulled.status() == PullStatus.DIVERGED
        || context.map().getHistory().getId() != historyId) {
      cache.close();
    } else if (pulled.status() == PullStatus.TRUNCATED) {
      if (pull.message().appliedIndex() == cache.getAppliedIndex()) {
        truncatedNodeIds.add(nodeId);
      }
    } else if (pulled.previousIndex() <= cache.getAppliedIndex()) {
      applyReply(pull, pulled, nowNanos);
    } else if (isLatestSource(nodeId)) {
      // The reply to an earlier pull is lost. The next pull that overlaps none gets its entries.
      hedgeNanos = 0;
    }
  }

  private void applyReply(SentPull pull, CachePullReply reply, long nowNanos) {
    hedgePolicy.recordAnswer(nowNanos - pull.sendNanos());
    pullNanos.addSample((double) (nowNanos - pull.sendNanos()), 1);
    lastProgressNanos = nowNanos;
    // A late reply of an earlier source must start no pull, whose entries would arrive twice.
    if (isLatestSource(pull.nodeId()) && openPullCountsByNodeId.containsKey(pull.nodeId())) {
      hedgeNanos = nowNanos + hedgePolicy.getDelayNanos();
    }
    setLeader(reply.leaderNodeId());
    if (!reply.entries().isEmpty()) {
      truncatedNodeIds.clear();
      cache.applyEntries(reply.entries());
    }
    if (reply.status() == PullStatus.BEHIND) {
      idlePullNanos = 0;
    } else if (!cache.isClosed()) {
      boolean isQuiet = reply.entries().isEmpty() && waiters.isEmpty();
      idlePullNanos = nowNanos + (isQuiet ? QUIET_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
      lastConfirmedNanos = nowNanos;

      setCaughtUp(true);
      while (!waiters.isEmpty() && waiters.element().minPullNumber() <= pull.number()) {
        context.counters().increment(Counter.CACHE_READS);
        waiters.remove().onDone().accept(true);
      }
    }
  }

  private boolean isLatestSource(long nodeId) {
    return requireNonNull(latestPull).nodeId() == nodeId;
  }

  private void setLeader(long nodeId) {
    if (nodeId != leaderNodeId) {
      leaderNodeId = nodeId;
      setTopology(topology);
    }
  }

  private void setCaughtUp(boolean newIsCaughtUp) {
    if (isCaughtUp != newIsCaughtUp) {
      isCaughtUp = newIsCaughtUp;
      manager.onReadinessChanged(cache);
    }
  }
}
