package dev.coppice.cli.common;

import java.io.Console;
import java.util.Optional;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error. */
public final class ProgressBars {
  private static final int TERMINAL_INTERVAL_MILLIS = 250;
  private static final int LOG_INTERVAL_MILLIS = 5000;
  private static final int LOG_LINE_WIDTH = 100;

  private ProgressBars() {}

  /** Starts a bar. Without a terminal it prints an occasional line instead of redrawing. */
  public static ProgressBar start(String taskName, long pointCount) {
    var builder =
        new ProgressBarBuilder()
            .setTaskName(taskName)
            .setInitialMax(pointCount)
            .setStyle(ProgressBarStyle.ASCII)
            .setUpdateIntervalMillis(TERMINAL_INTERVAL_MILLIS);
    if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
      builder
          .setUpdateIntervalMillis(LOG_INTERVAL_MILLIS)
          .setConsumer(new DelegatingProgressBarConsumer(System.err::println, LOG_LINE_WIDTH));
    }
    return builder.build();
  }
}
