package dev.coppice.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Starts or refuses a batch for several ID shards as a whole. A batch succeeds only if all its
 * parts do. Overloaded nodes refuse parts independently, so they would store some of each batch and
 * complete none.
 *
 * <p>The unfinished parts may take as many bytes as the nodes process for one client at a time.
 * They stop counting if none ends, so that writes to a lost cell cannot block the others.
 */
public final class BatchWindow {
  /** A node gives smaller writes a lane of their own, so they do not wait here either. */
  private static final int MIN_ROW_COUNT = 9;

  /** A batch that takes less of the window would wait for far more work than it causes. */
  private static final int MIN_BYTES = 64 << 10;

  private static final long BYTES_PER_NODE = 4 << 20;
  private static final int PART_OVERHEAD_BYTES = 1024;
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(1000);

  private record Part(ShardWrite write, Runnable start) {}

  private final Scheduler scheduler;
  private final IntSupplier nodeCount;
  private final Deque<Batch> waitingBatches = new ArrayDeque<>(0);
  private long startedBytes;

  /** Increases whenever {@link #startedBytes} is reset. */
  private int generation;

  private long progressNanos;
  private boolean isCheckScheduled;

  public BatchWindow(Scheduler scheduler, IntSupplier nodeCount) {
    this.scheduler = scheduler;
    this.nodeCount = nodeCount;
  }

  /** Returns whether a write needs the window. */
  public static boolean isLarge(int rowCount, int partCount, long rowBytes) {
    return partCount > 1
        && rowCount >= MIN_ROW_COUNT
        && rowBytes + (long) partCount * PART_OVERHEAD_BYTES >= MIN_BYTES;
  }

  /** The caller must add the first attempts of all parts in the same turn. */
  public Batch openBatch(long deadlineNanos) {
    var batch = new Batch(deadlineNanos);
    if (waitingBatches.isEmpty() && hasRoom()) {
      batch.startParts();
    } else {
      waitingBatches.add(batch);
      scheduleCheck();
    }
    return batch;
  }

  private boolean hasRoom() {
    return startedBytes < BYTES_PER_NODE * Math.max(1, nodeCount.getAsInt());
  }

  /** In a lasting overload the newest batch goes first, because it has the time to finish. */
  private void startBatches() {
    while (!waitingBatches.isEmpty() && hasRoom()) {
      boolean isOverloaded = waitingBatches.getFirst().hasWaitedFor(0.5);
      (isOverloaded ? waitingBatches.removeLast() : waitingBatches.removeFirst()).startParts();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !waitingBatches.isEmpty()) {
      isCheckScheduled = true;
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkBatches);
    }
  }

  private void checkBatches() {
    isCheckScheduled = false;
    if (scheduler.nanoTime() - progressNanos > MAX_SILENCE_NANOS) {
      generation++;
      startedBytes = 0;
    }
    var expiredBatches = new ArrayList<Batch>();
    waitingBatches.removeIf(
        batch -> batch.hasWaitedFor(WriteWindows.MAX_WAIT_SHARE) && expiredBatches.add(batch));
    startBatches();
    scheduleCheck();
    expiredBatches.forEach(batch -> batch.waitingParts.forEach(part -> part.write().refuse()));
  }

  /** The parts of one write. */
  public final class Batch {
    private final long startNanos = scheduler.nanoTime();
    private final long deadlineNanos;
    private final List<Part> waitingParts = new ArrayList<>();
    private boolean isStarted;

    private Batch(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    /**
     * Starts or refuses a part, now or later.
     *
     * @param createWrite receives the listener that the write must pass its result to
     */
    public void addPart(
        long rowBytes,
        Function<Consumer<ShardWrite.Result>, ShardWrite> createWrite,
        Consumer<ShardWrite.Result> onDone) {
      var charge = new Charge(rowBytes + PART_OVERHEAD_BYTES);
      ShardWrite write = createWrite.apply(onDone.andThen(_ -> charge.releaseBytes()));
      Runnable start =
          () -> {
            charge.acquireBytes();
            write.start();
          };
      if (isStarted) {
        start.run();
      } else {
        waitingParts.add(new Part(write, start));
      }
    }

    private boolean hasWaitedFor(double timeoutShare) {
      return scheduler.nanoTime() - startNanos >= timeoutShare * (deadlineNanos - startNanos);
    }

    private void startParts() {
      isStarted = true;
      progressNanos = scheduler.nanoTime();
      waitingParts.forEach(part -> part.start().run());
      waitingParts.clear();
    }
  }

  private final class Charge {
    private final long byteCount;
    private int chargedGeneration = -1;

    Charge(long byteCount) {
      this.byteCount = byteCount;
    }

    void acquireBytes() {
      chargedGeneration = generation;
      startedBytes += byteCount;
    }

    void releaseBytes() {
      if (chargedGeneration == generation) {
        startedBytes -= byteCount;
        progressNanos = scheduler.nanoTime();
        startBatches();
      }
    }
  }
}
