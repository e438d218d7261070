package dev.coppice.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.bench.Json;
import dev.coppice.bench.data.Family;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.load.InMemoryService.Behavior;
import dev.coppice.bench.report.RecordFile;
import dev.coppice.bench.report.Report;
import dev.coppice.bench.report.Report.PhaseReport;
import dev.coppice.bench.report.ReportBuilder;
import dev.coppice.bench.report.RunRecord;
import dev.coppice.bench.report.WriteEvent;
import dev.coppice.bench.workload.Scenario;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadSpec;
import dev.coppice.bench.workload.WrittenIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  private static final WorkloadSpec SPEC =
      new WorkloadSpec(
          Scenario.HOTSPOT, Family.BLOBS, null, 200, 1, 4, 50, 20, 0.2, 1000, 1000, 0.4, 0, false);

  private final Workload workload;
  private final WrittenIds writtenIds;
  @TempDir Path directory;

  ReplayTest() throws IOException {
    workload = SPEC.openWorkload();
    writtenIds = new WrittenIds(workload);
  }

  @Test
  void acceptsCorrectServiceAgainAfterRestoringBase() {
    var service = new InMemoryService(workload.base(), Behavior.CORRECT);
    assertThat(runBenchmark(service).defects()).isEmpty();
    assertThat(new StateVerifier(service, writtenIds, Generator.SINGLE).restoreBaseState())
        .isPositive();

    Report report = runBenchmark(service);
    assertThat(report.hasFailed()).isFalse();
    assertThat(report.phases())
        .hasSize(3)
        .allSatisfy(
            phase -> {
              assertThat(phase.checkedCount()).isGreaterThan(90);
              assertThat(phase.writeCount()).isEqualTo(200);
              assertThat(phase.errorCount()).isZero();
              assertThat(phase.cellsVisitedMean()).isEqualTo(2);
            });
    assertThat(Json.MAPPER.valueToTree(report).get("phases").get(0).propertyNames())
        .contains(
            "name",
            "offered_qps",
            "achieved_qps",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "p99_ms_by_second",
            "write_p99_ms",
            "error_count",
            "checked_count",
            "wrong_count",
            "server_cpu_s",
            "client_cpu_s",
            "cells_visited_mean",
            "cells_visited_p99",
            "nodes_visited_p99",
            "copied_bytes",
            "split_count",
            "merge_count");
  }

  @Test
  void countsUnknownOutcomesAsErrorsOnly() {
    Report report = runBenchmark(new InMemoryService(workload.base(), Behavior.UNKNOWN_OUTCOMES));
    assertThat(report.hasFailed()).isFalse();
    assertThat(report.phases().getFirst().errorCountByCode())
        .containsEntry("write:OUTCOME_UNKNOWN", 200L);
  }

  @Test
  void detectsLostDeletes() {
    Report report = runBenchmark(new InMemoryService(workload.base(), Behavior.IGNORES_DELETES));
    assertThat(report.lostWriteCount()).isPositive();
    assertThat(report.phases().getLast().wrongCount()).isPositive();
    assertThat(report.formatSummary()).contains("FAILED", "lost write");
  }

  @Test
  void mergesRecordFilesOfSeveralGenerators() throws IOException {
    List<RunRecord> records = runGenerators(Behavior.CORRECT);
    Report report =
        ReportBuilder.buildReport(
            records.getFirst().workload().openWorkload(), records, Duration.ofMillis(1));
    assertThat(report.defects()).isEmpty();
    assertThat(report.phases()).extracting(PhaseReport::writeCount).containsOnly(200L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReportBuilder.buildReport(workload, records.subList(0, 2), Duration.ZERO))
        .withMessageContaining("indexes [0, 1]");

    assertThat(
            ReportBuilder.buildReport(
                    workload, runGenerators(Behavior.OMITS_NEAREST), Duration.ZERO)
                .phases())
        .allSatisfy(phase -> assertThat(phase.wrongCount()).isPositive());
  }

  @Test
  void warmUpBeforeAFixedStartIsNotReported() {
    long startNanos = RunClock.getNanos() + RunClock.toNanos(0.3);
    RunRecord record =
        runGenerator(
            new InMemoryService(workload.base(), Behavior.CORRECT),
            Generator.SINGLE,
            startNanos,
            0.25);
    Report report = ReportBuilder.buildReport(workload, List.of(record), Duration.ZERO);

    assertThat(report.defects()).isEmpty();
    assertThat(report.phases())
        .extracting(PhaseReport::writeCount)
        .containsExactly(200L, 200L, 200L);
    assertThat(record.writes()).allMatch(write -> write.startNanos() >= startNanos);
  }

  @Test
  void refusesFileThatIsNoRecord() throws IOException {
    Path file = Files.writeString(directory.resolve("report.json"), "{}");
    assertThatIOException()
        .isThrownBy(() -> RecordFile.readRecord(file))
        .withMessageContaining("not a valid benchmark record");
  }

  private List<RunRecord> runGenerators(Behavior behavior) throws IOException {
    var service = new InMemoryService(workload.base(), behavior);
    long startNanos = RunClock.getNanos();
    List<CompletableFuture<RunRecord>> runs = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      var generator = new Generator(index, 3);
      runs.add(
          CompletableFuture.supplyAsync(
              () -> runGenerator(service, generator, startNanos), Thread.ofPlatform()::start));
    }
    List<RunRecord> records = new ArrayList<>();
    for (CompletableFuture<RunRecord> run : runs) {
      Path file = directory.resolve("record.gz");
      RecordFile.writeRecord(run.join(), file);
      records.add(RecordFile.readRecord(file));
    }
    return records;
  }

  private Report runBenchmark(PointService service) {
    return ReportBuilder.buildReport(
        workload,
        List.of(runGenerator(service, Generator.SINGLE, RunClock.getNanos())),
        Duration.ZERO);
  }

  private RunRecord runGenerator(PointService service, Generator generator, long startNanos) {
    return runGenerator(service, generator, startNanos, 0);
  }

  private RunRecord runGenerator(
      PointService service, Generator generator, long startNanos, double warmUpSeconds) {
    var options = new BenchOptions(generator, 6, 2, null, null, 300, 0, 0, null, false, null);
    var loadRunner =
        new LoadRunner(
            List.of(List.of(service), List.of(service)),
            workload.k(),
            generator,
            () -> CompletableFuture.completedFuture(ClusterSnapshot.EMPTY));
    var runner =
        new PhaseRunner(workload, writtenIds, options, Duration.ofSeconds(10), loadRunner, _ -> {});
    runner.prependWarmUp(warmUpSeconds);
    runner.runPhases(startNanos);
    List<WriteEvent> writes = runner.getWriteEvents();
    var verification =
        new StateVerifier(service, writtenIds, generator)
            .verifyWrites(WriteEvent.createHistory(writes, writtenIds));
    return new RunRecord(
        SPEC,
        generator.index(),
        generator.count(),
        null,
        runner.createRecords(List.of()),
        writes,
        verification.lostWrites(),
        verification.unverifiedCount(),
        null);
  }
}
