package dev.coppice.server.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.server.message.CacheMessage.CachePull;
import dev.coppice.server.message.CacheMessage.CachePullReply;
import dev.coppice.server.message.CacheMessage.PullStatus;
import dev.coppice.server.replica.DeadlineTimer;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Keeps one cache current, and confirms its reads. A read is confirmed by a pull that was sent
 * after it arrived, once the entries of the reply are applied. The clock only decides when to send
 * a pull, to which source, and when to give up.
 *
 * <p>A source has at most one open pull of the cache, so a slow source gets fewer of them.
 */
final class CachePuller {
  /** Without reads, a cache pulls this often, so that it stays within its source's buffer. */
  private static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Outlasts an election. A cache whose pulls fail for longer stops serving. */
  private static final long READ_TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);

  private static final long PULL_TIMEOUT_NANOS = 2 * READ_TIMEOUT_NANOS;

  /** A source that has refused a pull gets no other for this long. */
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  /** Each further hedge waits this much longer, since a slow cell delays all of its sources. */
  private static final int HEDGE_DELAY_FACTOR = 3;

  /** A read, and the number of the first pull that can confirm it. */
  private record Waiter(long minPullNumber, Consumer<Boolean> onDone) {}

  private final CacheManager manager;
  private final NodeContext context;
  private final CellCache cache;
  private final HedgePolicy hedgePolicy;
  private final DeadlineTimer timer;
  private final long historyId;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** {@code Long.MAX_VALUE} for a source with an open pull. */
  private final Long2LongMap availableNanosByNodeId = new Long2LongOpenHashMap();

  /** The sources that lack the next entry. */
  private final LongSet truncatedNodeIds = new LongOpenHashSet();

  private CacheTopology topology;
  private LongList sourceNodeIds;
  private long leaderNodeId;
  private long lastPullNumber;
  private int openPullCount;

  /** When the latest pull is overdue; 0 once it has ended. */
  private long hedgeNanos;

  /** The pulls that have been overdue since the last useful reply. */
  private int hedgeCount;

  /** When the next pull is due, if no read needs it earlier. */
  private long idlePullNanos;

  private long lastConfirmedNanos;
  private boolean isCaughtUp;
  private boolean isAdvanceScheduled;

  CachePuller(CacheManager manager, CellCache cache, CacheTopology topology) {
    this.manager = manager;
    this.cache = cache;
    this.topology = topology;
    context = manager.context;
    sourceNodeIds = topology.listPullSources(0);
    hedgePolicy = new HedgePolicy(context.rpc());
    timer = new DeadlineTimer(context.scheduler(), this::scheduleAdvance);
    historyId = context.map().getHistory().getId();
    lastConfirmedNanos = context.nanoTime();
  }

  CacheTopology getTopology() {
    return topology;
  }

  void setTopology(CacheTopology newTopology) {
    topology = newTopology;
    sourceNodeIds = topology.listPullSources(leaderNodeId);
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
    if (cache.isServing()) {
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
      failReads();
    }
    long dueNanos = hedgeNanos != 0 ? hedgeNanos : waiters.isEmpty() ? idlePullNanos : 0;
    if (nowNanos < dueNanos) {
      timer.setDeadline(Math.min(dueNanos, nowNanos + IDLE_INTERVAL_NANOS));
    } else if (trySendPull(nowNanos)) {
      timer.setDeadline(Math.min(hedgeNanos, nowNanos + IDLE_INTERVAL_NANOS));
    } else if (openPullCount == 0 && !truncatedNodeIds.isEmpty()) {
      cache.close();
    } else {
      timer.setDeadline(nowNanos + hedgePolicy.getDelayNanos());
    }
  }

  private boolean trySendPull(long nowNanos) {
    for (int index = 0; index < sourceNodeIds.size(); index++) {
      long nodeId = sourceNodeIds.getLong(index);
      PeerState peer =
          availableNanosByNodeId.get(nodeId) > nowNanos || truncatedNodeIds.contains(nodeId)
              ? null
              : context.caller().getSelector().findResponsivePeer(nodeId, nowNanos);
      if (peer != null) {
        sendPull(nodeId, peer.getAddress(), nowNanos);
        return true;
      }
    }
    return false;
  }

  private void sendPull(long nodeId, String address, long nowNanos) {
    if (hedgeNanos != 0) {
      hedgeCount++;
      context.counters().increment(Counter.CACHE_PULLS_HEDGED);
    }
    context.counters().increment(Counter.CACHE_PULLS);
    long pullNumber = ++lastPullNumber;
    openPullCount++;
    availableNanosByNodeId.put(nodeId, Long.MAX_VALUE);
    hedgeNanos =
        nowNanos
            + (long)
                Math.min(
                    hedgePolicy.getDelayNanos() * Math.pow(HEDGE_DELAY_FACTOR, hedgeCount),
                    READ_TIMEOUT_NANOS / 2.0);
    var pull =
        new CachePull(
            cache.getGroupId(),
            cache.getAppliedIndex(),
            cache.getAppliedTerm(),
            topology.getDepth());
    context
        .rpc()
        .call(
            address,
            pull,
            PULL_TIMEOUT_NANOS,
            reply -> handleReply(nodeId, pullNumber, pull, nowNanos, reply));
  }

  private void handleReply(
      long nodeId, long pullNumber, CachePull pull, long sendNanos, Message reply) {
    long nowNanos = context.nanoTime();
    openPullCount--;
    availableNanosByNodeId.remove(nodeId);
    if (pullNumber == lastPullNumber) {
      hedgeNanos = 0;
    }
    scheduleAdvance();
    if (cache.isClosed()) {
      return;
    }
    if (!(reply instanceof CachePullReply pulled)) {
      availableNanosByNodeId.put(nodeId, nowNanos + BACKOFF_NANOS);
    } else if (pulled.status() == PullStatus.DIVERGED
        || context.map().getHistory().getId() != historyId) {
      cache.close();
    } else if (pulled.status() != PullStatus.TRUNCATED) {
      hedgePolicy.recordAnswer(nowNanos - sendNanos);
      applyReply(pulled, pullNumber, nowNanos);
    } else if (pull.appliedIndex() == cache.getAppliedIndex()) {
      truncatedNodeIds.add(nodeId);
    }
  }

  private void applyReply(CachePullReply reply, long pullNumber, long nowNanos) {
    hedgeNanos = 0;
    hedgeCount = 0;
    if (reply.leaderNodeId() != leaderNodeId) {
      leaderNodeId = reply.leaderNodeId();
      setTopology(topology);
    }
    if (!reply.entries().isEmpty()) {
      truncatedNodeIds.clear();
      cache.applyEntries(reply.entries());
    }
    if (reply.status() == PullStatus.BEHIND) {
      idlePullNanos = 0;
    } else if (!cache.isClosed()) {
      idlePullNanos = nowNanos + IDLE_INTERVAL_NANOS;
      lastConfirmedNanos = nowNanos;
      setCaughtUp(true);
      while (!waiters.isEmpty() && waiters.element().minPullNumber() <= pullNumber) {
        context.counters().increment(Counter.CACHE_READS);
        waiters.remove().onDone().accept(true);
      }
    }
  }

  private void setCaughtUp(boolean newIsCaughtUp) {
    if (isCaughtUp != newIsCaughtUp) {
      isCaughtUp = newIsCaughtUp;
      manager.onReadinessChanged(cache);
    }
  }
}
