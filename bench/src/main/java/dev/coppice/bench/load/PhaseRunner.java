package dev.coppice.bench.load;

import dev.coppice.bench.data.Points;
import dev.coppice.bench.load.LoadRunner.Result;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.report.RunRecord.PhaseRecord;
import dev.coppice.bench.report.RunRecord.RateSearchResult;
import dev.coppice.bench.report.RunRecord.Trial;
import dev.coppice.bench.report.WriteEvent;
import dev.coppice.bench.workload.Phase;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.Writes;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.bench.workload.WrittenIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the phases of a workload into intervals of load, and keeps their results and writes. */
final class PhaseRunner {
  /**
   * The query timeout of unreported load, which bounds the time that an overload takes to drain.
   */
  private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(1);

  private static final double TRIAL_RAMP_SECONDS = 1;
  private static final double TRIAL_SECONDS = 3;
  private static final int TRIAL_SAMPLE_DIVISOR = 50;
  private static final double[] WARM_UP_RATE_FACTORS = {0.1, 0.3, 0.6, 1, 1};
  private static final double MAX_WARM_UP_WRITE_RATE = 1_000;
  private static final int MAX_WARM_UP_ROW_COUNT = 10_000;
  private static final long START_DELAY_NANOS = 20_000_000;

  /** The reported result of a phase, and the sampled answers of all load that the phase caused. */
  private record PhaseResult(
      Result result, List<Answer> answers, @Nullable RateSearchResult rateSearch) {}

  private final Workload workload;
  private final WrittenIds writtenIds;
  private final BenchOptions options;
  private final Duration timeout;
  private final LoadRunner runner;
  private final Consumer<String> log;
  private final long[] sentWriteCounts;
  private final Queue<WriteEvent> writeEvents = new ConcurrentLinkedQueue<>();
  private final List<PhaseResult> results = new ArrayList<>();
  private List<Interval> warmUpSteps = List.of();

  PhaseRunner(
      Workload workload,
      WrittenIds writtenIds,
      BenchOptions options,
      Duration timeout,
      LoadRunner runner,
      Consumer<String> log) {
    this.workload = workload;
    this.writtenIds = writtenIds;
    this.options = options;
    this.timeout = timeout;
    this.runner = runner;
    this.log = log;
    sentWriteCounts = new long[workload.phases().size()];
  }

  /**
   * Sends the first phase's queries at a rising rate. If the workload writes, it also upserts base
   * points with their own vectors, which runs the write path and changes no answer. A search for
   * the highest rate has no fixed number of writes, so it warms up with the phase's own. Their
   * first deletes and moves make the nodes discard compiled code.
   */
  void runWarmUp(double seconds) {
    List<Interval> steps = createWarmUpSteps(seconds);
    if (!steps.isEmpty()) {
      runNow(steps);
    }
  }

  /**
   * Makes {@link #runPhases} begin with a warm-up that ends at its {@code startNanos}. After a
   * pause, the return of the load would be a surge, for which the planner adds caches.
   */
  void prependWarmUp(double seconds) {
    warmUpSteps = createWarmUpSteps(seconds);
  }

  private List<Interval> createWarmUpSteps(double seconds) {
    if (seconds <= 0 || workload.phases().isEmpty()) {
      return List.of();
    }
    log.accept(String.format(Locale.ROOT, "Warming up for %.0f s", seconds));
    Phase phase = workload.phases().getFirst();
    double stepSeconds = seconds / WARM_UP_RATE_FACTORS.length;
    if (options.p99LimitMillis() != null) {
      return Arrays.stream(WARM_UP_RATE_FACTORS)
          .mapToObj(factor -> createTrialInterval(0, factor * getQueryRate(phase), stepSeconds))
          .toList();
    }
    Points base = workload.base();
    long[] rows =
        LongStream.range(0, base.getCount())
            .filter(row -> !writtenIds.containsId(base.getId(row)))
            .limit(MAX_WARM_UP_ROW_COUNT)
            .toArray();
    double writeRate =
        rows.length == 0
            ? 0
            : Math.min(
                MAX_WARM_UP_WRITE_RATE,
                workload.phases().stream().mapToDouble(Phase::writeRate).max().orElse(0));
    var writes =
        new Writes(
            (long) (stepSeconds * writeRate),
            index -> {
              long row = rows[(int) (index % rows.length)];
              return new Mutation(base.getId(row), base.vectors(), row);
            });
    List<Interval> steps = new ArrayList<>();
    for (double factor : WARM_UP_RATE_FACTORS) {
      steps.add(
          new Interval(
              stepSeconds,
              factor * getQueryRate(phase),
              phase.queries(),
              TRIAL_TIMEOUT,
              // Otherwise the first sample of a phase would discard the sender's compiled code.
              options.checkCount(),
              writeRate,
              writes,
              (_, _, _, _) -> {}));
    }
    return steps;
  }

  /** Runs every phase, the first of them not before {@code startNanos}. */
  void runPhases(long startNanos) {
    Double p99LimitMillis = options.p99LimitMillis();
    long warmUpStartNanos =
        startNanos - warmUpSteps.stream().mapToLong(Interval::getDurationNanos).sum();
    if (p99LimitMillis != null) {
      runner.runIntervals(warmUpSteps, warmUpStartNanos);
      IntStream.range(0, workload.phases().size())
          .forEach(index -> results.add(searchMaxRate(index, p99LimitMillis)));
      return;
    }
    List<Interval> intervals =
        IntStream.range(0, workload.phases().size())
            .mapToObj(
                index -> createPhaseInterval(index, getQueryRate(workload.phases().get(index))))
            .toList();
    log.accept(
        String.format(
            Locale.ROOT,
            "Running %d phases for %.0f s",
            intervals.size(),
            intervals.stream().mapToDouble(Interval::seconds).sum()));
    List<Result> allResults =
        runner.runIntervals(
            Stream.concat(warmUpSteps.stream(), intervals.stream()).toList(),
            warmUpStartNanos + (options.startAtMillis() == null ? START_DELAY_NANOS : 0));
    for (Result result : allResults.subList(warmUpSteps.size(), allResults.size())) {
      results.add(new PhaseResult(result, result.answers(), null));
    }
  }

  List<WriteEvent> getWriteEvents() {
    return List.copyOf(writeEvents);
  }

  /** Returns the record of each phase. {@code lateAnswers} join those of the last one. */
  List<PhaseRecord> createRecords(List<Answer> lateAnswers) {
    List<PhaseRecord> records = new ArrayList<>();
    for (PhaseResult phase : results) {
      List<Answer> answers = new ArrayList<>(phase.answers());
      if (records.size() == results.size() - 1) {
        answers.addAll(lateAnswers);
      }
      Result result = phase.result();
      records.add(
          new PhaseRecord(
              result.interval().queryRate(),
              result.interval().seconds(),
              result.measurement(),
              result.clientCpuSeconds(),
              result.usage(),
              answers,
              phase.rateSearch()));
    }
    return records;
  }

  private PhaseResult searchMaxRate(int phaseIndex, double p99LimitMillis) {
    Phase phase = workload.phases().get(phaseIndex);
    List<Result> runs = new ArrayList<>();
    RateSearchResult search =
        RateSearch.findMaxRate(
            getQueryRate(phase),
            p99LimitMillis,
            rate ->
                runTrial(
                    phase,
                    List.of(
                        createTrialInterval(phaseIndex, rate, TRIAL_RAMP_SECONDS),
                        createTrialInterval(phaseIndex, rate, TRIAL_SECONDS)),
                    runs),
            rate ->
                runTrial(
                    phase,
                    List.of(
                        createTrialInterval(phaseIndex, rate, TRIAL_RAMP_SECONDS),
                        createPhaseInterval(phaseIndex, rate)),
                    runs));
    return new PhaseResult(
        runs.getLast(), runs.stream().flatMap(run -> run.answers().stream()).toList(), search);
  }

  /** Runs {@code intervals}, adds their results to {@code runs} and evaluates the last. */
  private Trial runTrial(Phase phase, List<Interval> intervals, List<Result> runs) {
    runs.addAll(runNow(intervals));
    Result result = runs.getLast();
    var trial =
        new Trial(
            result.interval().queryRate(),
            result.measurement().getLatencyMillis(99),
            result.measurement().getErrorCount());
    log.accept(
        String.format(
            Locale.ROOT,
            "%s: %,.0f queries/s for %.0f s: p99 %.1f ms, %,d errors",
            phase.name(),
            trial.offeredQps(),
            result.interval().seconds(),
            trial.p99Ms(),
            trial.errorCount()));
    return trial;
  }

  private List<Result> runNow(List<Interval> intervals) {
    return runner.runIntervals(intervals, RunClock.getNanos() + START_DELAY_NANOS);
  }

  private Interval createPhaseInterval(int phaseIndex, double queryRate) {
    Phase phase = workload.phases().get(phaseIndex);
    double totalSeconds = workload.phases().stream().mapToDouble(Phase::getRunSeconds).sum();
    int sampleCount =
        (int)
            Math.ceil(
                options.generator().getShare(options.checkCount())
                    * phase.getRunSeconds()
                    / totalSeconds);
    return createInterval(
        phaseIndex, queryRate, phase.getRunSeconds(), timeout, sampleCount, phase.writes().count());
  }

  private Interval createTrialInterval(int phaseIndex, double queryRate, double seconds) {
    Phase phase = workload.phases().get(phaseIndex);
    long writeCount = phase.writes().count() == 0 ? 0 : (long) (seconds * phase.writeRate());
    int sampleCount = options.checkCount() / TRIAL_SAMPLE_DIVISOR / workload.phases().size();
    return createInterval(phaseIndex, queryRate, seconds, TRIAL_TIMEOUT, sampleCount, writeCount);
  }

  /** Returns an interval with the next {@code writeCount} writes of a phase. */
  private Interval createInterval(
      int phaseIndex,
      double queryRate,
      double seconds,
      Duration queryTimeout,
      int sampleCount,
      long writeCount) {
    Phase phase = workload.phases().get(phaseIndex);
    long firstSequence = sentWriteCounts[phaseIndex];
    sentWriteCounts[phaseIndex] += writeCount;
    return new Interval(
        seconds,
        queryRate,
        phase.queries(),
        queryTimeout,
        sampleCount,
        phase.writeRate(),
        new Writes(writeCount, row -> writtenIds.getMutation(phaseIndex, firstSequence + row)),
        (row, startNanos, endNanos, outcome) ->
            writeEvents.add(
                new WriteEvent(
                    phaseIndex, firstSequence + row, startNanos, endNanos - startNanos, outcome)));
  }

  private double getQueryRate(Phase phase) {
    return Objects.requireNonNullElse(options.queryRate(), phase.queryRate());
  }
}
