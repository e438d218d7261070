package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureWindow;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class DepartureCounterTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final DepartureCounter node = new DepartureCounter(scheduler);
  private final DepartureCounter directory = new DepartureCounter(scheduler);

  @Test
  void cursorOfAnotherRunProvesNothing() {
    var window = new DepartureWindow(node.advanceCursor(), null);

    assertThat(node.findValueBefore(window)).hasValue(node.getCursor().value());
    assertThat(new DepartureCounter(scheduler).findValueBefore(window)).isEmpty();
  }

  @Test
  void directoryCursorStandsForTheLastReportThatPrecedesIt() {
    DepartureCursor beforeReports = directory.advanceCursor();
    long firstValue = sendReport(directory);
    DepartureCursor betweenReports = directory.advanceCursor();
    long secondValue = sendReport(directory);
    node.advanceCursor();

    assertThat(translateCursor(beforeReports)).isEmpty();
    assertThat(translateCursor(betweenReports)).hasValue(firstValue);
    assertThat(translateCursor(directory.advanceCursor())).hasValue(secondValue);
  }

  @Test
  void cursorsOfDifferentDirectoryLeadersAreNotCompared() {
    sendReport(directory);
    var nextLeader = new DepartureCounter(scheduler);
    scheduler.advanceMillis(1);
    DepartureCursor beforeReport = nextLeader.advanceCursor();
    assertThat(translateCursor(beforeReport)).isEmpty();

    sendReport(nextLeader);

    assertThat(translateCursor(beforeReport)).isEmpty();
    scheduler.advanceMillis(1);
    assertThat(translateCursor(directory.advanceCursor())).isEmpty();
  }

  @Test
  void laterOfTheTwoCursorsCounts() {
    DepartureCursor oldCursor = node.advanceCursor();
    long reportValue = sendReport(directory);
    DepartureCursor newCursor = node.advanceCursor();

    assertThat(node.findValueBefore(new DepartureWindow(oldCursor, directory.getCursor())))
        .hasValue(reportValue);
    assertThat(node.findValueBefore(new DepartureWindow(newCursor, directory.getCursor())))
        .hasValue(newCursor.value());
  }

  @Test
  void historyRetainsACursorOfAtMostFourTimesEachAge() {
    var history = new CursorHistory();
    for (int latestTime = 0; latestTime < 600; latestTime++) {
      history.addCursor(latestTime, new DepartureCursor(1, latestTime));
      for (int age = 0; age <= latestTime; age++) {
        assertThat(history.findCursor(latestTime - age))
            .isNotNull()
            .extracting(DepartureCursor::value, LONG)
            .isBetween(latestTime - 4L * age, (long) latestTime - age);
      }
    }
  }

  /** Returns the node's value before the report. */
  private long sendReport(DepartureCounter leader) {
    DepartureCursor localCursor = node.advanceCursor();
    node.recordReport(localCursor, leader.advanceCursor());
    return localCursor.value();
  }

  private OptionalLong translateCursor(DepartureCursor directoryCursor) {
    return node.findValueBefore(new DepartureWindow(null, directoryCursor));
  }
}
