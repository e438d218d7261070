package dev.coppice.bench.load;

import com.sun.management.OperatingSystemMXBean;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.report.ClusterUsage;
import dev.coppice.bench.report.Measurement;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs intervals back to back, with one query thread per event loop and one write thread. */
final class LoadRunner {
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** What this generator observed during {@code interval}. */
  record Result(
      Interval interval,
      Measurement measurement,
      List<Answer> answers,
      double clientCpuSeconds,
      @Nullable ClusterUsage usage) {}

  /** Sends one thread's part of an interval. */
  private interface IntervalTask {
    void runInterval(int intervalIndex, Measurement measurement);
  }

  private final List<QuerySender> querySenders;
  private final WriteSender writeSender;
  private final Generator generator;
  private final Supplier<CompletableFuture<ClusterSnapshot>> takeSnapshot;

  /** Creates a runner for {@code servicesByThread}, whose first service sends the writes. */
  LoadRunner(
      List<List<PointService>> servicesByThread,
      int k,
      Generator generator,
      Supplier<CompletableFuture<ClusterSnapshot>> takeSnapshot) {
    this.generator = generator;
    this.takeSnapshot = takeSnapshot;
    int threadCount = servicesByThread.size();
    querySenders =
        IntStream.range(0, threadCount)
            .mapToObj(
                thread ->
                    new QuerySender(
                        servicesByThread.get(thread),
                        k,
                        thread * generator.count() + generator.index(),
                        threadCount * generator.count()))
            .toList();
    writeSender = new WriteSender(servicesByThread.getFirst().getFirst(), generator);
  }

  /**
   * Starts the first interval at {@code startNanos}, and returns when all requests have completed.
   */
  List<Result> runIntervals(List<Interval> intervals, long startNanos) {
    long[] boundaries = new long[intervals.size() + 1];
    boundaries[0] = startNanos;
    for (int index = 0; index < intervals.size(); index++) {
      boundaries[index + 1] = boundaries[index] + intervals.get(index).getDurationNanos();
    }
    List<Collection<Answer>> answers =
        intervals.stream().<Collection<Answer>>map(_ -> new ConcurrentLinkedQueue<>()).toList();
    List<CompletableFuture<List<Measurement>>> threads =
        startSenders(intervals, boundaries, answers);

    long[] cpuNanos = new long[boundaries.length];
    List<CompletableFuture<ClusterSnapshot>> snapshots = new ArrayList<>();
    for (int index = 0; index < boundaries.length; index++) {
      RunClock.sleepUntil(boundaries[index]);
      cpuNanos[index] = OPERATING_SYSTEM.getProcessCpuTime();
      snapshots.add(takeSnapshot.get());
    }
    List<List<Measurement>> measurements = threads.stream().map(CompletableFuture::join).toList();
    querySenders.forEach(QuerySender::awaitReplies);
    writeSender.awaitReplies();
    return IntStream.range(0, intervals.size())
        .mapToObj(
            index ->
                new Result(
                    intervals.get(index),
                    Measurement.mergeAll(
                        measurements.stream().map(ofThread -> ofThread.get(index)).toList()),
                    List.copyOf(answers.get(index)),
                    RunClock.toSeconds(cpuNanos[index + 1] - cpuNanos[index]),
                    snapshots.get(index + 1).join().computeUsageSince(snapshots.get(index).join())))
        .toList();
  }

  private List<CompletableFuture<List<Measurement>>> startSenders(
      List<Interval> intervals, long[] boundaries, List<Collection<Answer>> answers) {
    List<CompletableFuture<List<Measurement>>> threads = new ArrayList<>();
    int threadCount = querySenders.size();
    for (QuerySender sender : querySenders) {
      int thread = threads.size();
      IntervalTask task =
          (index, measurement) -> {
            Interval interval = intervals.get(index);
            double rate = interval.queryRate() / generator.count() / threadCount;
            sender.sendQueries(
                interval,
                boundaries[index],
                rate,
                Math.ceilDiv(interval.sampleCount() - thread, threadCount),
                measurement,
                answers.get(index));
          };
      threads.add(startThread("bench-queries-" + thread, intervals.size(), task));
    }
    threads.add(
        startThread(
            "bench-writes",
            intervals.size(),
            (index, measurement) ->
                writeSender.sendWrites(intervals.get(index), boundaries[index], measurement)));
    return threads;
  }

  private static CompletableFuture<List<Measurement>> startThread(
      String name, int intervalCount, IntervalTask task) {
    List<Measurement> measurements =
        IntStream.range(0, intervalCount).mapToObj(_ -> new Measurement()).toList();
    return CompletableFuture.supplyAsync(
        () -> {
          for (int index = 0; index < intervalCount; index++) {
            task.runInterval(index, measurements.get(index));
          }
          return measurements;
        },
        Thread.ofPlatform().name(name).daemon()::start);
  }
}
