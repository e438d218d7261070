package dev.coppice.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.data.Family;
import dev.coppice.bench.workload.Writes.Mutation;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RateStepsTest {
  @Test
  void dividesPhasesAndKeepsEveryWrite() throws IOException {
    var spec =
        new WorkloadSpec(
            Scenario.HOTSPOT, Family.BLOBS, null, 200, 1, 4, 50, 20, 3, 1000, 33.5, 0.4, 0, false);

    Workload stepped = new RateSteps(spec, List.of(10.0, 20.0, 40.0)).openWorkload();

    assertThat(stepped.phases())
        .extracting(Phase::queryRate)
        .containsExactly(10.0, 20.0, 40.0, 10.0, 20.0, 40.0, 10.0, 20.0, 40.0);
    assertThat(stepped.phases()).extracting(Phase::durationSeconds).containsOnly(1.0);
    assertThat(listWrittenIds(stepped)).hasSize(300).isEqualTo(listWrittenIds(spec.openWorkload()));
  }

  private static List<Long> listWrittenIds(Workload workload) {
    return workload.phases().stream()
        .map(Phase::writes)
        .flatMap(writes -> LongStream.range(0, writes.count()).mapToObj(writes::getMutation))
        .map(Mutation::id)
        .toList();
  }
}
