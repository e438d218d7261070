package dev.coppice.bench.report;

import dev.coppice.bench.Json;
import dev.coppice.bench.report.RunRecord.LoadResult;
import dev.coppice.bench.report.RunRecord.StaleClientResult;
import dev.coppice.bench.report.RunRecord.Trial;
import dev.coppice.bench.workload.WorkloadSource;
import dev.coppice.formats.OutputFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a benchmark. docs/benchmarks.md defines each field. */
public record Report(
    WorkloadSource workload,
    @Nullable LoadResult load,
    List<PhaseReport> phases,
    long lostWriteCount,
    long unverifiedWriteCount,
    @Nullable StaleClientResult staleClients,
    List<String> defects) {

  /** The result of one phase. */
  public record PhaseReport(
      String name,
      double durationS,
      double offeredQps,
      double achievedQps,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      double answeredP99Ms,
      List<Double> answeredP99MsBySecond,
      double maxP99MsBySecond,
      List<Double> p99MsBySecond,
      List<Double> maxMsBySecond,
      List<Double> writeMaxMsBySecond,
      long writeCount,
      double writeP99Ms,
      double writeMaxMs,
      long errorCount,
      long writeErrorCount,
      List<Long> errorCountBySecond,
      Map<String, Long> errorCountByCode,
      long checkedCount,
      long wrongCount,
      double serverCpuS,
      double clientCpuS,
      int sampledNodeCount,
      int serverCoreCount,
      double qpsPerServerCore,
      double queriesPerServerCpuS,
      double nodeCpuMeanCores,
      double nodeCpuMaxCores,
      double cellsVisitedMean,
      long cellsVisitedP99,
      long nodesVisitedP99,
      double vectorsScannedMean,
      int cellCount,
      long copiedBytes,
      long splitCount,
      long mergeCount,
      long moveCount,
      long readReplicaChangeCount,
      @Nullable Double maxRateQps,
      @Nullable List<Trial> trials) {}

  /** Returns whether an answer was wrong, or a write was lost or could not be verified. */
  public boolean hasFailed() {
    return lostWriteCount + unverifiedWriteCount > 0
        || phases.stream().anyMatch(phase -> phase.wrongCount() > 0);
  }

  /** Returns whether {@code path} starts as the output of {@link #writeJson} does. */
  public static boolean isReportFile(Path path) throws IOException {
    return OutputFiles.startsWithKey(path, "workload");
  }

  public void writeJson(Path path) throws IOException {
    Files.writeString(
        path, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  /** Returns the main figures as text. */
  public String formatSummary() {
    var text = new StringBuilder();
    for (PhaseReport phase : phases) {
      text.append(formatPhase(phase));
    }
    if (staleClients != null) {
      text.append("stale clients: %s\n".formatted(Json.MAPPER.writeValueAsString(staleClients)));
    }
    defects.forEach(defect -> text.append(defect).append('\n'));
    return text
        + "%s: %d lost writes, %d unverified writes\n"
            .formatted(hasFailed() ? "FAILED" : "PASSED", lostWriteCount, unverifiedWriteCount);
  }

  private static String formatPhase(PhaseReport phase) {
    return String.format(
        Locale.ROOT,
        """
        %s: %,.0f of %,.0f queries/s, %,d errors%s, %,d of %,d checked answers wrong
          latency ms: p50 %.2f, p99 %.2f, p99.9 %.2f, highest one-second p99 %.2f, write p99 %.2f
          per query: %.2f cells, %,.0f vectors; %,.0f queries/s per server core, %,.0f per CPU-second
          CPU cores: node mean %.2f, node max %.2f, client %.2f
          %,d cells, %d splits, %d merges, %d moves, %d cache changes, %,d bytes copied
        """,
        phase.name(),
        phase.achievedQps(),
        phase.offeredQps(),
        phase.errorCount(),
        phase.errorCount() == 0 ? "" : " " + phase.errorCountByCode(),
        phase.wrongCount(),
        phase.checkedCount(),
        phase.p50Ms(),
        phase.p99Ms(),
        phase.p999Ms(),
        phase.maxP99MsBySecond(),
        phase.writeP99Ms(),
        phase.cellsVisitedMean(),
        phase.vectorsScannedMean(),
        phase.qpsPerServerCore(),
        phase.queriesPerServerCpuS(),
        phase.nodeCpuMeanCores(),
        phase.nodeCpuMaxCores(),
        phase.clientCpuS() / phase.durationS(),
        phase.cellCount(),
        phase.splitCount(),
        phase.mergeCount(),
        phase.moveCount(),
        phase.readReplicaChangeCount(),
        phase.copiedBytes());
  }
}
