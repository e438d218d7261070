package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What all snapshot fetches of a node share: the slots of running fetches, the chunks that they
 * request ahead, and the bytes that they keep for relaying. Without these limits, a returning node
 * that copies all its replicas at once exhausts its heap.
 */
public final class SnapshotBudget {
  /** The share of {@code limitBytes} per running fetch, in chunks. */
  private static final int CHUNK_COUNT_PER_FETCH = 16;

  private static final int MIN_FETCH_COUNT = 2;
  private static final int MAX_FETCH_COUNT = 32;

  /** The node requests as many chunks ahead as it has received in this time. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private static final int MIN_WINDOW_CHUNK_COUNT = 8;

  /** Keeps the replies of one source below the send queue limit of its connection. */
  private static final int MAX_WINDOW_CHUNK_COUNT = 64;

  final MemoryBudget relayBytes;

  private final Scheduler scheduler;
  private final long maxFetchCount;
  private final long maxHeldChunkCount;
  private final Deque<Runnable> waitingFetches = new ArrayDeque<>();
  private final LongArrayFIFOQueue recentArrivalNanos = new LongArrayFIFOQueue();
  private final Object2LongMap<String> arrivalCountsBySource = new Object2LongOpenHashMap<>();
  private int fetchCount;
  private int requestedChunkCount;

  /** The chunks that are requested, received or being written. */
  private int heldChunkCount;

  /** Relays may take {@code limitBytes}, and the chunks that downloads request ahead half of it. */
  public SnapshotBudget(Scheduler scheduler, long limitBytes, int chunkBytes, NodeMemory memory) {
    memory.addGauge(() -> (long) heldChunkCount * chunkBytes);
    this.scheduler = scheduler;
    relayBytes = memory.openAccount(Priority.CACHE, limitBytes);
    long chunkCount = limitBytes / chunkBytes;
    maxFetchCount =
        Math.clamp(chunkCount / CHUNK_COUNT_PER_FETCH, MIN_FETCH_COUNT, MAX_FETCH_COUNT);
    maxHeldChunkCount = chunkCount / 2;
  }

  /** Runs {@code fetch} once it has a slot, which it must return with {@link #releaseSlot}. */
  void acquireSlot(boolean isUrgent, Runnable fetch) {
    if (fetchCount < maxFetchCount) {
      fetchCount++;
      fetch.run();
    } else if (isUrgent) {
      waitingFetches.addFirst(fetch);
    } else {
      waitingFetches.addLast(fetch);
    }
  }

  void releaseSlot() {
    if (waitingFetches.isEmpty()) {
      fetchCount--;
    } else {
      scheduler.defer(waitingFetches.removeFirst());
    }
  }

  /**
   * Returns whether a download may request more than the one chunk that it always may. Without that
   * minimum, two nodes that relay to each other could deadlock.
   */
  boolean canRequestAhead() {
    while (!recentArrivalNanos.isEmpty()
        && scheduler.nanoTime() - recentArrivalNanos.firstLong() > WINDOW_NANOS) {
      recentArrivalNanos.dequeueLong();
    }
    return heldChunkCount < maxHeldChunkCount
        && requestedChunkCount < Math.max(MIN_WINDOW_CHUNK_COUNT, recentArrivalNanos.size());
  }

  void recordRequest() {
    requestedChunkCount++;
    heldChunkCount++;
  }

  /** Records that a requested chunk has arrived from {@code source}. */
  void recordArrival(String source) {
    requestedChunkCount--;
    arrivalCountsBySource.mergeLong(source, 1, Long::sum);
    recentArrivalNanos.enqueue(scheduler.nanoTime());
    if (recentArrivalNanos.size() > MAX_WINDOW_CHUNK_COUNT) {
      recentArrivalNanos.dequeueLong();
    }
  }

  /** Releases {@code chunkCount} chunks, of which {@code missingCount} have not arrived. */
  void releaseChunks(int chunkCount, int missingCount) {
    heldChunkCount -= chunkCount;
    requestedChunkCount -= missingCount;
  }

  /** Returns how many chunks of all downloads have arrived from {@code source}. */
  long getArrivalCount(String source) {
    return arrivalCountsBySource.getLong(source);
  }
}
