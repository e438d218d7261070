package dev.coppice.server.write.admission;

import static dev.coppice.server.write.admission.WritePacer.SAMPLING_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.replica.MemoryUsage;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.write.intent.IntentBacklog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * How much a node may write. The rate of rows falls while writes delay queries or outrun the
 * indexing, and writes stop while the heap is at its limit.
 *
 * <p>The size of a request says little about that of its intents, which hold the old vectors, so
 * each batch of an ID shard needs room too. The intents of a lost cell can neither end nor be
 * aborted, and may fill the write memory. Beyond it is a reserve, of which a node has little in
 * flight, and only for leaves without an overdue intent.
 */
public final class AdmissionBudget {
  /** About a quarter of a core, over all replicas of the rows. */
  private static final double MIN_ROWS_PER_CORE_SECOND = 2500;

  /** A cell's leader gets the writes of all nodes, and pays for only one replica of them. */
  private static final int CELL_FACTOR = 4;

  /** Below the delay at which queries lose credits, so that a write flood yields first. */
  private static final int MAX_QUERY_DELAY_MICROS = 3000;

  /** Outlasts the pause of clients that have lost their credits. */
  private static final long QUERY_MEMORY_NANOS = MILLISECONDS.toNanos(2000);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** A proposed byte counts this often, for the other leaders' entries that are not applied yet. */
  private static final int PROPOSAL_WEIGHT = 4;

  /** The fraction of the write memory that may be in flight while the reserve is in use. */
  private static final int RESERVE_WINDOW_DIVISOR = 16;

  private static final int SESSION_LIMIT_FACTOR = 2;
  private static final long MIN_SESSION_LIMIT_BYTES = 16 << 20;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final MemoryUsage memory;
  private final IntSupplier queryDelayMicros;
  private final IntentBacklog backlog;
  private final Set<Runnable> listeners = new LinkedHashSet<>();

  // Small writes have throttles of their own, because a large one leaves its throttle in debt.
  private final WriteThrottle smallThrottle;
  private final WriteThrottle largeThrottle;
  private final WriteThrottle smallCellThrottle;
  private final WriteThrottle largeCellThrottle;

  /** An upper bound on the intents of the entries that are proposed and not applied. */
  private long proposedBytes;

  private boolean isPollScheduled;
  private long nextSampleNanos;
  private long sampledScanNanos;
  private long queriedUntilNanos;
  private long congestedUntilNanos;
  private boolean isIndexingBehind;

  /** {@code queryDelayMicros} returns the time for which a query waits on this node. */
  public AdmissionBudget(ReplicaSet replicas, IntentBacklog backlog, IntSupplier queryDelayMicros) {
    context = replicas.context;
    memory = replicas.getMemory();
    this.replicas = replicas;
    this.backlog = backlog;
    this.queryDelayMicros = queryDelayMicros;
    smallThrottle = createThrottle(1);
    largeThrottle = createThrottle(1);
    smallCellThrottle = createThrottle(CELL_FACTOR);
    largeCellThrottle = createThrottle(CELL_FACTOR);
  }

  private WriteThrottle createThrottle(int rateFactor) {
    return new WriteThrottle(
        context.scheduler(),
        rateFactor * MIN_ROWS_PER_CORE_SECOND * context.workers().getCoreCount(),
        this::isCongested);
  }

  /** Returns whether a client's write may start now, and if so, charges its rows. */
  boolean tryAdmitClientWrite(WriteRequest write) {
    return !memory.isFull()
        && tryAcquire(
            WriteQueue.isSmall(write) ? smallThrottle : largeThrottle,
            write.ids().length * getRowCost(Ids.getShardGroupId(write.shardIndex())));
  }

  /** The same for a write to a cell, which its sender repeats. Only a leader charges its rows. */
  public boolean tryAdmitCellWrite(CellWrite write) {
    Replica replica = replicas.find(write.groupId());
    if (replica == null || replica.getLeaderRole() == null) {
      return true;
    }
    int rowCount = write.changes().insertions().size();
    return tryAcquire(
        rowCount <= CELL_FACTOR * WriteQueue.MAX_SMALL_ROW_COUNT
            ? smallCellThrottle
            : largeCellThrottle,
        rowCount * getRowCost(write.groupId()));
  }

  private double getRowCost(long groupId) {
    return NodeTuning.computeRowCost(context.map().getCollectionOf(groupId).dimension());
  }

  private boolean tryAcquire(WriteThrottle throttle, double cost) {
    long nowNanos = context.nanoTime();
    if (nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + SAMPLING_INTERVAL_NANOS;
      long scanNanos = context.counters().get(Counter.SCAN_NANOS);
      if (scanNanos > sampledScanNanos) {
        queriedUntilNanos = nowNanos + QUERY_MEMORY_NANOS;
      }
      sampledScanNanos = scanNanos;
      isIndexingBehind = replicas.getMaintainer().isIndexingBehind();
    }
    boolean isQueried = nowNanos < queriedUntilNanos;
    if (isQueried && queryDelayMicros.getAsInt() > MAX_QUERY_DELAY_MICROS) {
      congestedUntilNanos = nowNanos + SAMPLING_INTERVAL_NANOS;
    }
    return !(isQueried || isIndexingBehind) || throttle.tryAcquire(cost);
  }

  private boolean isCongested() {
    return isIndexingBehind || context.nanoTime() < congestedUntilNanos;
  }

  /**
   * Returns whether a batch may accept rows. If not, {@code onRetry} runs once, when it may help.
   */
  public boolean checkRoom(Runnable onRetry) {
    long windowBytes = context.tuning().writeMemoryBytes() / RESERVE_WINDOW_DIVISOR;
    if (!memory.isFull()
        && (!needsReserve() || proposedBytes + backlog.getRecentBytes() <= windowBytes)) {
      return true;
    }
    listeners.add(onRetry);
    if (!isPollScheduled) {
      isPollScheduled = true;
      context
          .scheduler()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> {
                isPollScheduled = false;
                runListeners();
              });
    }
    return false;
  }

  /** Returns whether a batch that has room may open an intent that needs {@code leaf}. */
  public boolean hasRoom(TreeNode leaf) {
    return !needsReserve() || !backlog.hasOverdueTask(leaf);
  }

  public boolean hasWaitingShards() {
    return !listeners.isEmpty();
  }

  public void chargeProposal(long byteCount) {
    proposedBytes += byteCount;
  }

  public void releaseProposal(long byteCount) {
    proposedBytes -= byteCount;
    runListeners();
  }

  /** Returns the share of the sessions' memory of a shard whose sessions take {@code usedBytes}. */
  public long getSessionLimitBytes(CollectionSpec collection, long usedBytes) {
    long nodeBytes =
        Math.max(
            MIN_SESSION_LIMIT_BYTES, SESSION_LIMIT_FACTOR * context.tuning().writeMemoryBytes());
    long minShareBytes =
        nodeBytes / Math.max(collection.shardCount(), context.getSettings().shardCount());
    return usedBytes < minShareBytes
        ? minShareBytes
        : nodeBytes / Math.max(1, replicas.getShards().size());
  }

  private boolean needsReserve() {
    return memory.getTotalIntentBytes() + PROPOSAL_WEIGHT * proposedBytes
        > context.tuning().writeMemoryBytes();
  }

  private void runListeners() {
    List<Runnable> current = List.copyOf(listeners);
    listeners.clear();
    current.forEach(Runnable::run);
  }
}
