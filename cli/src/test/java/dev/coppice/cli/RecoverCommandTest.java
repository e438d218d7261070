package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class RecoverCommandTest {
  @Test
  void printsEachPlanOfARunOnce() {
    var command = new RecoverCommand();
    var output = new StringWriter();
    new CommandLine(command).setOut(new PrintWriter(output));

    for (Action action : List.of(Action.REBUILD, Action.REBUILD, Action.WAIT, Action.WAIT)) {
      var group = new UnavailableGroup(1, action, "", /* isWaiting= */ action == Action.WAIT);
      command.printProgress(
          new RecoveryReport(
              State.PLANNING,
              List.of("a:1"),
              List.of(group),
              false,
              List.of(),
              "",
              /* mayBeEvicted= */ group.isWaiting()));
    }

    assertThat(output.toString())
        .containsSubsequence("rebuild it", "has changed", "resume it", "start that node instead")
        .containsOnlyOnce("rebuild it")
        .containsOnlyOnce("resume it");
  }
}
