package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.raft.RaftNode;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Holds reads until the local state is current: after a ReadIndex round, or at a given index. */
final class ReadBarrier {
  /** Outlasts the step-down of a leader that receives nothing, and the election after it. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);

  /** The timeout after a read has timed out, until one succeeds. */
  private static final long KNOWN_OUTAGE_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private record Waiter(long readId, long startNanos, Consumer<Boolean> onDone) {}

  private record IndexWaiter(long index, long startNanos, Runnable onApplied) {}

  private final NodeContext context;
  private final RaftNode raft;

  private final Runnable scheduleFlush;
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);
  private final Deque<IndexWaiter> indexWaiters = new ArrayDeque<>(0);
  private boolean isCheckScheduled;
  private boolean isOutageKnown;
  private boolean isClosed;

  ReadBarrier(NodeContext context, RaftNode raft, Runnable scheduleFlush) {
    this.context = context;
    this.raft = raft;

    this.scheduleFlush = scheduleFlush;
  }

  void awaitReadIndex(Consumer<Boolean> onDone) {
    if (isClosed) {
      onDone.accept(false);
      return;
    }
    context.counters().increment(Counter.INDEX_READS);
    waiters.add(new Waiter(raft.requestRead(), context.nanoTime(), onDone));
    scheduleFlush.run();
    scheduleCheck();
  }

  void awaitAppliedIndex(long index, Runnable onApplied) {
    indexWaiters.add(new IndexWaiter(index, context.nanoTime(), onApplied));
    scheduleCheck();
  }

  void completeAppliedIndexes() {
    for (int count = indexWaiters.size(); count > 0; count--) {
      IndexWaiter waiter = indexWaiters.remove();
      if (waiter.index() <= raft.getAppliedIndex()) {
        waiter.onApplied().run();
      } else {
        indexWaiters.add(waiter);
      }
    }
  }

  void completeUpTo(long readId) {
    isOutageKnown = false;
    while (!waiters.isEmpty() && waiters.element().readId() <= readId) {
      waiters.remove().onDone().accept(true);
    }
  }

  void failAll() {
    isClosed = true;
    indexWaiters.clear();
    while (!waiters.isEmpty()) {
      waiters.remove().onDone().accept(false);
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !(waiters.isEmpty() && indexWaiters.isEmpty())) {
      isCheckScheduled = true;
      context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::expireWaiters);
    }
  }

  /** The Raft node keeps retrying an expired read, so its success ends a known outage. */
  private void expireWaiters() {
    isCheckScheduled = false;
    long nowNanos = context.nanoTime();
    indexWaiters.removeIf(waiter -> nowNanos - waiter.startNanos() > TIMEOUT_NANOS);
    while (!waiters.isEmpty()
        && nowNanos - waiters.element().startNanos()
            > (isOutageKnown ? KNOWN_OUTAGE_TIMEOUT_NANOS : TIMEOUT_NANOS)) {
      isOutageKnown = true;
      context.counters().increment(Counter.READS_UNAVAILABLE);
      waiters.remove().onDone().accept(false);
    }
    scheduleCheck();
  }
}
