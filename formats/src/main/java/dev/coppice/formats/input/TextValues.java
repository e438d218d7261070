package dev.coppice.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import tools.jackson.core.io.NumberInput;

/** Parses the ids and vector components of text formats and arguments. */
public final class TextValues {
  private static final int MAX_QUOTED_LENGTH = 40;
  private static final int FLOAT64_EXACT_DIGITS = 15;
  private static final int GZIP_FIRST_BYTE = 0x1F;

  private TextValues() {}

  /** Parses an unsigned integer. A suffix ".0" is accepted where float64 cannot have rounded it. */
  public static long parseId(String text) {
    boolean hasSuffix = text.endsWith(".0") && text.length() - 2 <= FLOAT64_EXACT_DIGITS;
    try {
      return Long.parseUnsignedLong(hasSuffix ? text.substring(0, text.length() - 2) : text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "id=%s is not an integer from 0 to 2^64-1".formatted(quote(text)), e);
    }
  }

  /** Parses a decimal number whose nearest float32 is finite. */
  public static float parseComponent(String text) {
    float value;
    try {
      value = NumberInput.parseFloat(text, /* useFastParser= */ true);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(quote(text) + " is not a number", e);
    }
    if (!Float.isFinite(value)) {
      throw new IllegalArgumentException(quote(text) + " is not a finite float32 value");
    }
    // Java also accepts the suffixes of its own literals, as in "3d".
    if (Character.isLetter(text.charAt(text.length() - 1))) {
      throw new IllegalArgumentException(quote(text) + " is not a number");
    }
    return value;
  }

  /** Returns whether {@code text} opens a list, as JSON, NumPy or PostgreSQL write them. */
  public static boolean startsList(String text) {
    return text.startsWith("[") || text.startsWith("{");
  }

  /** Splits a list such as {@code [1, 2]}, {@code {1,2}}, {@code 1,2} or {@code [1 2]}. */
  public static String[] splitList(String text) {
    boolean hasBrackets =
        (text.startsWith("[") && text.endsWith("]"))
            || (text.startsWith("{") && text.endsWith("}"));
    String elements = hasBrackets ? text.substring(1, text.length() - 1) : text;
    return elements.strip().split(elements.contains(",") ? "\\s*,\\s*" : "\\s+", -1);
  }

  /**
   * Opens a file in the encoding that its byte order mark gives, or else in UTF-8. A read throws a
   * {@link java.io.CharConversionException} at an invalid byte.
   */
  public static BufferedReader openReader(Path path) throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(InputFiles.openStream(path))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    try {
      var bytes = new PushbackInputStream(input);
      int firstByte = bytes.read();
      if (firstByte == GZIP_FIRST_BYTE) {
        throw new IllegalArgumentException(
            "the data is gzip-compressed; decompress it, or end the file name in .gz");
      }
      if (firstByte >= 0) {
        bytes.unread(firstByte);
      }
      return new BufferedReader(
          new StrictReader(
              bytes, input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8));
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  public static IllegalArgumentException addLineNumber(
      long lineNumber, IllegalArgumentException failure) {
    return new IllegalArgumentException(
        "line %d: %s".formatted(lineNumber, failure.getMessage()), failure);
  }

  public static String describeRootCause(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describeRootCause(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
  }

  public static String quote(String text) {
    String prefix =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return "'" + prefix.replaceAll("\\p{Cntrl}", " ") + "'";
  }
}
