package dev.coppice.formats.json;

import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/** Describes syntax errors in JSON to the author of the text. */
public final class JsonErrors {
  /** Where the parser gives a second position, it names one of its own settings instead. */
  private static final Pattern SOURCE_REFERENCE = Pattern.compile(" \\([^()]* at \\[Source: .*");

  private JsonErrors() {}

  /** Returns the cause of {@code failure}, without its position. */
  public static String describeError(JacksonException failure) {
    return SOURCE_REFERENCE.matcher(failure.getOriginalMessage()).replaceFirst("");
  }
}
