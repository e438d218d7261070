package dev.coppice.bench.report;

import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.Oracle;
import dev.coppice.bench.oracle.WriteHistory;
import dev.coppice.bench.report.Report.PhaseReport;
import dev.coppice.bench.report.RunRecord.PhaseRecord;
import dev.coppice.bench.report.RunRecord.RateSearchResult;
import dev.coppice.bench.report.RunRecord.StaleClientResult;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WrittenIds;
import dev.coppice.protocol.status.ClusterStatus.Totals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Merges the records of all generators of a run and checks their answers. */
public final class ReportBuilder {
  private static final int MAX_LISTED_DEFECT_COUNT = 20;

  private final Workload workload;
  private final List<RunRecord> records;
  private final long clockSkewNanos;
  private final WriteHistory history;
  private final List<String> defects = new ArrayList<>();

  private ReportBuilder(Workload workload, List<RunRecord> records, Duration clockSkew) {
    this.workload = workload;
    this.records = records;
    clockSkewNanos = clockSkew.toNanos();
    history =
        WriteEvent.createHistory(
            records.stream().flatMap(record -> record.writes().stream()).toList(),
            new WrittenIds(workload));
  }

  /**
   * Returns the report of a run of {@code workload}.
   *
   * @param records one from each generator, in any order
   * @param clockSkew the largest difference between the clocks of two generators
   */
  public static Report buildReport(Workload workload, List<RunRecord> records, Duration clockSkew) {
    List<RunRecord> sorted =
        records.stream().sorted(Comparator.comparingInt(RunRecord::generatorIndex)).toList();
    checkSameRun(sorted);
    return new ReportBuilder(workload, sorted, clockSkew).mergeRecords();
  }

  private static void checkSameRun(List<RunRecord> records) {
    RunRecord first = records.getFirst();
    List<Integer> indexes = records.stream().map(RunRecord::generatorIndex).toList();
    if (!indexes.equals(IntStream.range(0, first.generatorCount()).boxed().toList())) {
      throw new IllegalArgumentException(
          "generator_count=%d needs one record of each generator, but the records have the indexes %s"
              .formatted(first.generatorCount(), indexes));
    }
    for (RunRecord record : records) {
      if (!record.workload().equals(first.workload())
          || record.generatorCount() != first.generatorCount()) {
        throw new IllegalArgumentException(
            "generator %d of %d ran %s, but generator 0 of %d ran %s"
                .formatted(
                    record.generatorIndex(),
                    record.generatorCount(),
                    record.workload(),
                    first.generatorCount(),
                    first.workload()));
      }
    }
  }

  private Report mergeRecords() {
    List<String> lostWrites =
        records.stream().flatMap(record -> record.lostWrites().stream()).toList();
    defects.addAll(lostWrites.subList(0, Math.min(lostWrites.size(), MAX_LISTED_DEFECT_COUNT / 2)));
    int[] wrongCounts = checkAnswers();
    List<PhaseReport> phases =
        IntStream.range(0, wrongCounts.length)
            .mapToObj(index -> mergePhase(index, wrongCounts[index]))
            .toList();
    return new Report(
        records.getFirst().workload(),
        records.getFirst().load(),
        phases,
        lostWrites.size(),
        records.stream().mapToLong(RunRecord::unverifiedWriteCount).sum(),
        records.stream()
            .map(RunRecord::staleClients)
            .filter(Objects::nonNull)
            .reduce(StaleClientResult::addResult)
            .orElse(null),
        defects.stream().limit(MAX_LISTED_DEFECT_COUNT).toList());
  }

  /**
   * Returns the number of wrong answers in each phase, and lists their defects. All phases and
   * generators share one pass over the base, because generating a row costs as much as comparing it
   * with thousands of queries.
   */
  private int[] checkAnswers() {
    List<Answer> answers = new ArrayList<>();
    var phaseIndexes = new IntArrayList();
    for (int phaseIndex = 0; phaseIndex < workload.phases().size(); phaseIndex++) {
      for (RunRecord record : records) {
        for (Answer answer : record.phases().get(phaseIndex).answers()) {
          answers.add(answer.widenInterval(clockSkewNanos));
          phaseIndexes.add(phaseIndex);
        }
      }
    }
    int[] wrongCounts = new int[workload.phases().size()];
    new TreeMap<>(Oracle.checkAnswers(answers, history, workload.base()))
        .forEach(
            (index, defect) -> {
              int phaseIndex = phaseIndexes.getInt(index);
              wrongCounts[phaseIndex]++;
              defects.add(
                  "wrong answer in phase %s at %s: %s"
                      .formatted(
                          workload.phases().get(phaseIndex).name(),
                          Instant.EPOCH.plusNanos(answers.get(index).startNanos() + clockSkewNanos),
                          defect));
            });
    return wrongCounts;
  }

  private PhaseReport mergePhase(int phaseIndex, int wrongCount) {
    String name = workload.phases().get(phaseIndex).name();
    List<PhaseRecord> parts =
        records.stream().map(record -> record.phases().get(phaseIndex)).toList();
    PhaseRecord first = parts.getFirst();
    double seconds = first.durationS();
    Measurement total = Measurement.mergeAll(parts.stream().map(PhaseRecord::measurement).toList());
    List<Double> p99BySecond =
        total.windows.stream()
            .map(window -> Measurement.getPercentileMillis(window.latencyMicros, 99))
            .toList();
    ClusterUsage usage =
        Objects.requireNonNullElse(first.usage(), new ClusterUsage(Map.of(), 0, 0, null, 0));
    Totals changes = Objects.requireNonNullElse(usage.changes(), new Totals(0, 0, 0, 0));
    DoubleSummaryStatistics nodeCpu =
        usage.cpuSecondsByNode().values().stream()
            .mapToDouble(Double::doubleValue)
            .summaryStatistics();
    RateSearchResult search = first.rateSearch();
    return new PhaseReport(
        name,
        seconds,
        first.offeredQps(),
        total.completedCount / seconds,
        total.getLatencyMillis(50),
        total.getLatencyMillis(99),
        total.getLatencyMillis(99.9),
        total.getLatencyMillis(100),
        total.getAnsweredP99Millis(),
        total.getAnsweredP99MillisBySecond(),
        p99BySecond.stream().reduce(0.0, Math::max),
        p99BySecond,
        total.windows.stream()
            .map(window -> Measurement.getPercentileMillis(window.latencyMicros, 100))
            .toList(),
        total.windows.stream().map(window -> window.maxWriteLatencyNanos / 1e6).toList(),
        total.writeLatencyMicros.getTotalCount(),
        Measurement.getPercentileMillis(total.writeLatencyMicros, 99),
        Measurement.getPercentileMillis(total.writeLatencyMicros, 100),
        total.getErrorCount(),
        total.writeErrorCount,
        total.windows.stream().map(window -> window.errorCount).toList(),
        total.errorCounts,
        parts.stream().mapToLong(part -> part.answers().size()).sum(),
        wrongCount,
        nodeCpu.getSum(),
        parts.stream().mapToDouble(PhaseRecord::clientCpuS).sum(),
        usage.cpuSecondsByNode().size(),
        usage.coreCount(),
        divideOrZero(total.completedCount, seconds * usage.coreCount()),
        divideOrZero(total.completedCount, nodeCpu.getSum()),
        nodeCpu.getAverage() / seconds,
        Math.max(0, nodeCpu.getMax()) / seconds,
        total.cellsVisited.getMean(),
        total.cellsVisited.getValueAtPercentile(99),
        total.nodesVisited.getValueAtPercentile(99),
        divideOrZero(total.vectorsScanned, (double) total.cellsVisited.getTotalCount()),
        usage.cellCount(),
        usage.copiedBytes(),
        changes.splitCount(),
        changes.mergeCount(),
        changes.moveCount(),
        changes.readReplicaChangeCount(),
        search == null ? null : search.maxRateQps(),
        search == null ? null : search.trials());
  }

  private static double divideOrZero(long dividend, double divisor) {
    return divisor == 0 ? 0 : dividend / divisor;
  }
}
