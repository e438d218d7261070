package dev.coppice.bench.workload;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A workload whose phases are each divided into equal steps, one per query rate. Several generators
 * can find the highest rate this way, because the steps need no coordination.
 */
public record RateSteps(WorkloadSource source, List<Double> queryRates) implements WorkloadSource {
  public RateSteps {
    queryRates.forEach(rate -> Ranges.checkRange("rate_steps", rate, 0, Ranges.MAX_RATE));
  }

  @Override
  public Workload openWorkload() throws IOException {
    Workload workload = source.openWorkload();
    List<Phase> steps =
        workload.phases().stream()
            .flatMap(
                phase ->
                    IntStream.range(0, queryRates.size()).mapToObj(step -> createStep(phase, step)))
            .toList();
    return new Workload(workload.k(), workload.base(), steps, workload.staleClientCount());
  }

  private Phase createStep(Phase phase, int step) {
    Writes writes = phase.writes();
    long firstRow = writes.count() * step / queryRates.size();
    long endRow = writes.count() * (step + 1) / queryRates.size();
    return new Phase(
        String.format(Locale.ROOT, "%s-at-%.0f", phase.name(), queryRates.get(step)),
        phase.durationSeconds() / queryRates.size(),
        queryRates.get(step),
        phase.queries(),
        phase.writeRate(),
        new Writes(endRow - firstRow, row -> writes.getMutation(firstRow + row)),
        phase.movesWrittenCell());
  }
}
