package dev.coppice.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Runs the hosts of a large cluster on several threads, by conservative parallel simulation.
 *
 * <p>Each host belongs to a partition with its own queue and random numbers. Hosts affect each
 * other only through messages, which take at least the <em>lookahead</em>, so the partitions can
 * run independently for that long. This queue's own events, which generate the load, run before
 * each such window. A run does not depend on the number of threads.
 */
final class ParallelEventQueue extends EventQueue {
  private static final int PARTITION_COUNT = 128;
  private static final int THREAD_COUNT =
      Integer.getInteger(
          "coppice.simulationThreadCount", Runtime.getRuntime().availableProcessors());

  private final long lookaheadNanos;
  private final List<EventQueue> partitions = new ArrayList<>();
  private int hostCount;

  ParallelEventQueue(long seed, long lookaheadNanos) {
    super(seed);
    this.lookaheadNanos = lookaheadNanos;
    maxEventCount = Long.MAX_VALUE;
    while (partitions.size() < PARTITION_COUNT) {
      partitions.add(new EventQueue(getRandom().nextLong()));
      partitions.getLast().maxEventCount = Long.MAX_VALUE;
    }
  }

  @Override
  EventQueue assignHostQueue() {
    return partitions.get(hostCount++ % PARTITION_COUNT);
  }

  @Override
  void runFor(long durationNanos) {
    for (long endNanos = getNowNanos() + durationNanos; getNowNanos() < endNanos; ) {
      long windowNanos = Math.min(lookaheadNanos, endNanos - getNowNanos());
      super.runFor(windowNanos);
      sendRemoteEvents();
      runPartitions(windowNanos);
      partitions.forEach(EventQueue::sendRemoteEvents);
    }
  }

  /** The partitions' work is uneven, so each thread takes the next one when it is free. */
  private void runPartitions(long windowNanos) {
    var nextIndex = new AtomicInteger();
    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(
            _ -> {
              for (int index; (index = nextIndex.getAndIncrement()) < PARTITION_COUNT; ) {
                partitions.get(index).runFor(windowNanos);
              }
            });
  }
}
