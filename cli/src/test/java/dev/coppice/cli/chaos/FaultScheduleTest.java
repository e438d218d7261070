package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.cli.chaos.FaultKind.Scope;
import dev.coppice.cli.chaos.FaultSchedule.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultScheduleTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9})
  void cyclesThroughAllKindsAndDamagesOneDiskAtATime(int nodeCount) {
    var schedule =
        new FaultSchedule(List.of(FaultKind.values()), nodeCount, new SplittableRandom(1));
    for (int cycle = 0; cycle < 20; cycle++) {
      var leadingKinds = new ArrayList<FaultKind>();
      for (int count = FaultKind.values().length; count > 0; count--) {
        List<Step> steps = schedule.drawRound();
        List<FaultKind> severeKinds =
            steps.stream().map(Step::kind).filter(kind -> kind.getScope() != Scope.NODE).toList();
        leadingKinds.add(severeKinds.isEmpty() ? steps.getFirst().kind() : severeKinds.getFirst());
        assertThat(steps.stream().flatMap(step -> step.nodes().stream())).doesNotHaveDuplicates();
        assertThat(severeKinds).hasSizeLessThanOrEqualTo(1);
      }
      assertThat(leadingKinds).containsExactlyInAnyOrder(FaultKind.values());
    }
  }
}
