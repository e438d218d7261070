package dev.coppice.cli.common;

import dev.coppice.bench.workload.Ranges;
import dev.coppice.formats.input.TextValues;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Checks on the values of options. */
public final class Arguments {
  private Arguments() {}

  /** Returns {@code value}, or throws an error that names {@code option}. */
  public static int checkRange(String option, int value, int min, int max) {
    Ranges.checkRange(option, value, min, max);
    return value;
  }

  /** Refuses an argument in which the JVM has replaced bytes that it could not decode. */
  public static void checkDecoded(ParseResult parseResult) {
    for (String argument : parseResult.expandedArgs()) {
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            parseResult.asCommandLineList().getLast(),
            "the argument %s is not valid text in the locale's encoding=%s; pass UTF-8, with LC_ALL=C.UTF-8"
                .formatted(TextValues.quote(argument), System.getProperty("native.encoding")));
      }
    }
  }
}
