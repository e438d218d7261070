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
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Decides when the writes of a node start. They slow down while they delay queries or outrun the
 * indexing, and stop while the heap is at its limit. See journal/write-backpressure.md.
 */
public final class WriteAdmission {
  /** About a quarter of a core, over all replicas of the rows. */
  private static final double MIN_ROWS_PER_CORE_SECOND = 2500;

  /** A cell's leader gets the writes of all nodes, and pays for only one replica of them. */
  private static final int CELL_FACTOR = 4;

  private static final int MAX_SMALL_ROW_COUNT = 8;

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

  // Small writes have throttles of their own, because a large one leaves its throttle in debt.
  private final WriteQueue smallWrites;
  private final WriteQueue largeWrites;
  private final WriteThrottle smallCellThrottle;
  private final WriteThrottle largeCellThrottle;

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
            context.workers().getCoreCount());

    smallWrites = createQueue(handler);
    largeWrites = createQueue(handler);
    smallCellThrottle = createThrottle(CELL_FACTOR);
    largeCellThrottle = createThrottle(CELL_FACTOR);
  }

  private WriteThrottle createThrottle(int rateFactor) {
    return new WriteThrottle(
        context.scheduler(),
        rateFactor * MIN_ROWS_PER_CORE_SECOND * context.workers().getCoreCount(),
        this::isCongested);
  }

  private WriteQueue createQueue(Consumer<Request> handler) {
    WriteThrottle throttle = createThrottle(1);
    return new WriteQueue(
        context.scheduler(),
        Math.max(
            MIN_CLIENT_WINDOW_BYTES, context.tuning().writeMemoryBytes() / CLIENT_WINDOW_DIVISOR),
        pacer::scheduleWrites,
        write ->
            !memory.isFull()
                && tryAcquire(
                    throttle,
                    write.ids().length * getRowCost(Ids.getShardGroupId(write.shardIndex()))),
        handler);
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
    boolean isSmall = message.ids().length <= MAX_SMALL_ROW_COUNT;
    WriteQueue queue = isSmall ? smallWrites : largeWrites;
    queue.add(message, request);
    // A large request amortizes its own messages.
    if (!isSmall || !pacer.shouldWaitForTick(message.timeoutMillis())) {
      queue.startWrites();
    }
  }

  /** Returns whether a cell's leader may propose {@code write}, which its sender repeats if not. */
  boolean tryAdmitCellWrite(CellWrite write) {
    int rowCount = write.changes().insertions().size();
    return tryAcquire(
        rowCount <= CELL_FACTOR * MAX_SMALL_ROW_COUNT ? smallCellThrottle : largeCellThrottle,
        rowCount * getRowCost(write.groupId()));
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
      isIndexingBehind = memory.getReplicas().stream().anyMatch(this::isIndexingBehind);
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
