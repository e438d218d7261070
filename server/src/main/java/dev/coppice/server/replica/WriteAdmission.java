package dev.coppice.server.replica;

import static dev.coppice.server.write.admission.WritePacer.SAMPLING_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.admission.WritePacer;
import dev.coppice.server.write.admission.WriteQueue;
import dev.coppice.server.write.admission.WriteThrottle;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Decides when the writes of a node start. They slow down while they delay queries or outrun the
 * indexing, and stop while the heap is at its limit.
 */
public final class WriteAdmission {
  /** About a quarter of a core, over all replicas of the rows. */
  private static final double MIN_ROWS_PER_CORE_SECOND = 2500;

  /** A cell's leader gets the writes of all nodes, and pays for only one replica of them. */
  private static final int CELL_FACTOR = 4;

  /** A row of this dimension counts as one. Half of its cost grows with the dimension. */
  private static final double REFERENCE_DIMENSION = 64;

  /** Below the delay at which queries lose credits, so that a write flood yields first. */
  private static final int MAX_QUERY_DELAY_MICROS = 3000;

  private static final int MAX_UNINDEXED_FLUSH_COUNT = 4;

  /** Outlasts the pause of clients that have lost their credits. */
  private static final long QUERY_MEMORY_NANOS = MILLISECONDS.toNanos(2000);

  private static final long MIN_CLIENT_WINDOW_BYTES = 1 << 20;
  private static final int CLIENT_WINDOW_DIVISOR = 64;

  private final NodeContext context;
  private final MemoryUsage memory;
  private final WritePacer pacer;

  private final WriteQueue queue;

  // Small writes have throttles of their own, because a large one leaves its throttle in debt.
  private final WriteThrottle smallThrottle;
  private final WriteThrottle largeThrottle;
  private final WriteThrottle smallCellThrottle;
  private final WriteThrottle largeCellThrottle;

  /** The cells whose indexing was behind after a write, and at each sample since. */
  private final Set<Replica> laggingCells = new LinkedHashSet<>();

  private IntSupplier queryDelayMicros = () -> 0;
  private long nextSampleNanos;
  private long sampledScanNanos;
  private long queriedUntilNanos;
  private long congestedUntilNanos;
  private boolean isIndexingBehind;

  WriteAdmission(NodeContext context, MemoryUsage memory, Consumer<Request> handler) {
    this.context = context;
    this.memory = memory;
    pacer =
        new WritePacer(
            context.scheduler(),
            () -> context.counters().get(Counter.SCAN_NANOS),
            context.workers()::getLoopBusyNanos,
            context.workers()::getProcessCpuNanos,
            context.workers().getCoreCount());

    queue =
        new WriteQueue(
            context.scheduler(),
            Math.max(
                MIN_CLIENT_WINDOW_BYTES,
                context.tuning().writeMemoryBytes() / CLIENT_WINDOW_DIVISOR),
            pacer::scheduleWrites,
            this::tryAdmitClientWrite,
            handler);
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

  private boolean tryAdmitClientWrite(WriteRequest write) {
    return !memory.isFull()
        && tryAcquire(
            WriteQueue.isSmall(write) ? smallThrottle : largeThrottle,
            write.ids().length * getRowCost(Ids.getShardGroupId(write.shardIndex())));
  }

  /** Sets the source of the time for which a query waits on this node. */
  public void setQueryDelaySupplier(IntSupplier queryDelayMicros) {
    this.queryDelayMicros = queryDelayMicros;
  }

  /** See {@link MemoryUsage#isFull}. */
  public boolean isMemoryFull() {
    return memory.isFull();
  }

  /** Returns the heap that the open intents of this node's replicas take. */
  public long getIntentBytes() {
    return memory.getTotalIntentBytes();
  }

  /** Returns the number of ID shards that have a replica on this node. */
  public int countShardReplicas() {
    return (int)
        memory.getReplicas().stream().filter(replica -> Ids.isShard(replica.getGroupId())).count();
  }

  /** Passes {@code request} to the handler when it may start, or refuses it. */
  void addClientWrite(WriteRequest message, Request request) {
    queue.addWrite(
        message,
        request,
        WriteQueue.isSmall(message) && pacer.shouldWaitForTick(message.timeoutMillis()));
  }

  /** Returns whether a cell's leader may propose {@code write}, which its sender repeats if not. */
  boolean tryAdmitCellWrite(CellWrite write) {
    int rowCount = write.changes().insertions().size();
    return tryAcquire(
        rowCount <= CELL_FACTOR * WriteQueue.MAX_SMALL_ROW_COUNT
            ? smallCellThrottle
            : largeCellThrottle,
        rowCount * getRowCost(write.groupId()));
  }

  /** Call it whenever {@code replica} may have gained rows. */
  void recordWrite(Replica replica) {
    if (isIndexingBehind(replica)) {
      laggingCells.add(replica);
    }
  }

  /** See {@link WritePacer#scheduleCommit}. */
  void scheduleCommit(Runnable commit) {
    pacer.scheduleCommit(commit);
  }

  private double getRowCost(long groupId) {
    return (1 + context.map().getCollectionOf(groupId).dimension() / REFERENCE_DIMENSION) / 2;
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
      laggingCells.removeIf(cell -> cell.isClosed() || !isIndexingBehind(cell));
      isIndexingBehind = !laggingCells.isEmpty();
    }
    boolean isQueried = nowNanos < queriedUntilNanos;
    if (isQueried && queryDelayMicros.getAsInt() > MAX_QUERY_DELAY_MICROS) {
      congestedUntilNanos = nowNanos + SAMPLING_INTERVAL_NANOS;
    }
    return !(isQueried || isIndexingBehind) || throttle.tryAcquire(cost);
  }

  private boolean isIndexingBehind(Replica replica) {
    return Ids.isCell(replica.getGroupId())
        && replica.getMachine().getStores().getFirst().getUnindexedRowCount()
                * getRowCost(replica.getGroupId())
            > MAX_UNINDEXED_FLUSH_COUNT * context.tuning().store().flushRowCount();
  }

  private boolean isCongested() {
    return isIndexingBehind || context.nanoTime() < congestedUntilNanos;
  }
}
