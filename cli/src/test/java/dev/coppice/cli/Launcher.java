package dev.coppice.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;

/** Runs {@code bin/coppice} as a user would. */
final class Launcher {
  private static final int TIMEOUT_MINUTES = 5;

  record Result(int exitCode, String output, String errorOutput) {
    /** Returns the standard output of a command that must have succeeded. */
    String checkSuccess() {
      assertThat(exitCode).as("exit code after:%n%s%s", output, errorOutput).isZero();
      return output;
    }
  }

  private Launcher() {}

  static Result runCoppice(Object... arguments) throws Exception {
    var command = new ArrayList<>(List.of(System.getProperty("coppice.launcher")));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return runProcess(new ProcessBuilder(command));
  }

  /** Reads both pipes to their end, so that it times out if a descendant keeps one open. */
  static Result runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    try {
      FutureTask<String> output = startReading(process.getInputStream());
      FutureTask<String> errorOutput = startReading(process.getErrorStream());
      String outputText = output.get(TIMEOUT_MINUTES, MINUTES);
      return new Result(process.waitFor(), outputText, errorOutput.get(TIMEOUT_MINUTES, MINUTES));
    } finally {
      process.destroy();
    }
  }

  private static FutureTask<String> startReading(InputStream input) {
    var task = new FutureTask<>(() -> new String(input.readAllBytes(), StandardCharsets.UTF_8));
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
