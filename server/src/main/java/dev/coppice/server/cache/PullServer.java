package dev.coppice.server.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.confirmation.PendingRead;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.CacheMessage.CachePull;
import dev.coppice.server.message.CacheMessage.CachePullReply;
import dev.coppice.server.message.CacheMessage.PullStatus;
import dev.coppice.server.replica.EntryBuffer;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers the pulls that reach a voter or a relay. A pull is a read of the local copy, and gets the
 * same confirmation as a scan: a voter probes another one, and a relay pulls from its own source.
 */
final class PullServer {
  /**
   * The pulls that a voter gets in this time share a confirmation. That bounds the probes which the
   * leader gets, however many caches there are, and aligns the pulls of a voter's children.
   */
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ScanConfirmer confirmer;
  private final List<PendingPull> batch = new ArrayList<>();
  private long nextBatchNanos;

  PullServer(ReplicaSet replicas, ScanConfirmer confirmer) {
    this.replicas = replicas;
    this.confirmer = confirmer;
    context = replicas.context;
  }

  void handlePull(CachePull pull, Request request) {
    // A relay that is still catching up holds the pull, which is sooner than any other source would
    // answer.
    GroupCopy cache = replicas.getCacheRegistry().findCache(pull.label());
    GroupCopy copy = cache != null ? cache : replicas.getServing(pull.label());
    if (copy == null
        || (!pull.allowsLeader() && copy instanceof Replica replica && replica.getRaft().isLeader())
        || (copy instanceof CellCache relay
            && relay.getPuller().getTopology().getDepth() >= pull.depth())) {
      request.reply(replicas.createRedirect(pull.label()));
      return;
    }
    // A voter whose map lacks the cache set keeps its entries from the first pull on.
    EntryBuffer buffer = replicas.getCacheRegistry().openBuffer(copy);
    if (isFarBehind(pull, buffer)) {
      request.reply(createReply(copy, pull));
      return;
    }
    var pending = new PendingPull(copy, pull, request);
    if (copy instanceof CellCache) {
      context.counters().increment(Counter.CACHE_RELAYED_PULLS);
      confirmer.addRead(pull.label(), pending);
      return;
    }
    batch.add(pending);
    if (batch.size() == 1) {
      long delayNanos = nextBatchNanos - context.nanoTime();
      if (delayNanos > 0) {
        context.scheduler().schedule(delayNanos, this::confirmBatch);
      } else {
        context.scheduler().defer(this::confirmBatch);
      }
    }
  }

  /** A full reply confirms nothing, and applied entries are committed, so it need not wait. */
  private boolean isFarBehind(CachePull pull, EntryBuffer buffer) {
    long index = pull.appliedIndex();
    return !pull.isOverlapping()
        && index >= buffer.getBaseIndex()
        && buffer.findTerm(index) == pull.appliedTerm()
        && index + buffer.getEntries(index, context.tuning().maxPullBytes()).size()
            < buffer.getLastIndex();
  }

  private void confirmBatch() {
    nextBatchNanos = context.nanoTime() + BATCH_INTERVAL_NANOS;
    batch.forEach(pending -> confirmer.addRead(pending.pull.label(), pending));
    batch.clear();
    confirmer.startRoundsNow();
  }

  /** Call it once {@code copy} is confirmed, or if the pull {@link #isFarBehind}. */
  private CachePullReply createReply(GroupCopy copy, CachePull pull) {
    EntryBuffer buffer = replicas.getCacheRegistry().openBuffer(copy);
    long leaderNodeId =
        copy instanceof CellCache relay
            ? relay.getPuller().getLeaderNodeId()
            : ((Replica) copy).getLeaderNodeId();
    if (pull.appliedIndex() < buffer.getBaseIndex()) {
      return new CachePullReply(PullStatus.TRUNCATED, 0, List.of(), leaderNodeId);
    }
    // The cache's last entry was committed before the pull, so a confirmed copy has applied it.
    if (pull.appliedIndex() > buffer.getLastIndex()
        || buffer.findTerm(pull.appliedIndex()) != pull.appliedTerm()) {
      return new CachePullReply(PullStatus.DIVERGED, 0, List.of(), leaderNodeId);
    }

    long previousIndex =
        Math.max(
            pull.appliedIndex(), pull.isOverlapping() ? buffer.getSentIndex(pull.nodeId()) : 0);
    List<Entry> entries = buffer.getEntries(previousIndex, context.tuning().maxPullBytes());
    buffer.setSentIndex(pull.nodeId(), previousIndex + entries.size());

    for (Entry entry : entries) {
      context.counters().add(Counter.CACHE_SENT_BYTES, entry.command().length);
    }
    boolean isCurrent = previousIndex + entries.size() == buffer.getLastIndex();
    return new CachePullReply(
        isCurrent ? PullStatus.CURRENT : PullStatus.BEHIND, previousIndex, entries, leaderNodeId);
  }

  private final class PendingPull implements PendingRead {
    final CachePull pull;
    private final GroupCopy copy;
    private final Request request;

    PendingPull(GroupCopy copy, CachePull pull, Request request) {
      this.copy = copy;
      this.pull = pull;
      this.request = request;
    }

    @Override
    public long getAppliedIndex() {
      return copy.getAppliedIndex();
    }

    /** The cache asks another source meanwhile, and takes the first answer. */
    @Override
    public boolean toleratesStall() {
      return true;
    }

    /** The confirmation may be that of a copy which has replaced this one. */
    @Override
    public void onConfirmed(long targetIndex) {
      request.reply(copy.isClosed() ? copy.createReadFailure() : createReply(copy, pull));
    }

    @Override
    public void onFailure(ClientMessage failure) {
      request.reply(failure);
    }
  }
}
