package dev.coppice.cli;

import dev.coppice.formats.npy.NpyFileException;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.server.storage.CorruptLogException;
import dev.coppice.server.storage.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Prints an expected failure as one message, and leaves stack traces to defects. The exit code is 2
 * for invalid arguments or input, and 1 for other failures.
 */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException failure, String[] arguments) {
    CommandLine commandLine = failure.getCommandLine();
    printError(commandLine, String.valueOf(failure.getMessage()).replaceFirst("^Error: ", ""));
    if (!UnmatchedArgumentException.printSuggestions(failure, commandLine.getErr())
        && !commandLine.getSubcommands().isEmpty()) {
      commandLine.getErr().print(commandLine.getHelp().commandList());
    }
    commandLine
        .getErr()
        .printf("Run '%s --help' for usage.%n", commandLine.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception failure, CommandLine commandLine, ParseResult parseResult) throws Exception {
    if (failure.getCause() instanceof Exception cause && isWrapper(failure, cause)) {
      return handleExecutionException(cause, commandLine, parseResult);
    }
    printError(
        commandLine,
        switch (failure) {
          case CoppiceException e when !isInvalidInput(e) -> e.getCode() + ": " + e.getMessage();
          case NoSuchFileException e -> e.getFile() + ": no such file or directory";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": the file already exists";
          case CoppiceException _,
              IOException _,
              UncheckedIOException _,
              IllegalArgumentException _,
              CorruptLogException _,
              UnsupportedFormatException _ ->
              String.valueOf(failure.getMessage());
          default -> throw failure;
        });
    return isInvalidInput(failure) ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /** An exception that was created from its cause alone has the cause's text as its message. */
  private static boolean isWrapper(Exception failure, Exception cause) {
    return (failure instanceof CompletionException || failure instanceof UncheckedIOException)
        && cause.toString().equals(failure.getMessage());
  }

  private static boolean isInvalidInput(Exception failure) {
    return failure instanceof IllegalArgumentException
        || failure instanceof NoSuchFileException
        || failure instanceof NpyFileException
        || (failure instanceof CoppiceException e && e.getCode() == ErrorCode.INVALID_ARGUMENT);
  }

  private static void printError(CommandLine commandLine, String message) {
    commandLine.getErr().println(commandLine.getCommandSpec().qualifiedName() + ": " + message);
  }
}
