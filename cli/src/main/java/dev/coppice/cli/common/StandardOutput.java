package dev.coppice.cli.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

/** Turns write errors, which a {@link java.io.PrintWriter} only records, into a failed command. */
public final class StandardOutput {
  private StandardOutput() {}

  /** Flushes the output, and throws if any write has failed. */
  public static void checkWritten(CommandLine commandLine) {
    if (commandLine.getOut().checkError()) {
      throw new UncheckedIOException(
          new IOException(
              "cannot write to standard output, which is incomplete; the disk may be full, or the"
                  + " pipe closed"));
    }
  }

  /** Runs the selected command, which succeeds only if all its output was written. */
  public static int executeCommand(ParseResult parseResult) {
    int exitCode = new RunLast().execute(parseResult);
    CommandLine commandLine = parseResult.asCommandLineList().getLast();
    try {
      if (exitCode == ExitCode.OK) {
        checkWritten(commandLine);
      }
    } catch (UncheckedIOException e) {
      throw new ExecutionException(commandLine, e.toString(), e);
    }
    return exitCode;
  }
}
