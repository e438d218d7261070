package dev.coppice.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A command replaces a file only if that is empty, or an earlier output of the same kind. */
public final class OutputFiles {
  private static final int PREFIX_BYTES = 256;

  private OutputFiles() {}

  /** Returns whether writing to {@code path} would destroy data, which a device or pipe lacks. */
  public static boolean hasData(Path path) throws IOException {
    return Files.isRegularFile(path) && Files.size(path) > 0;
  }

  /** Returns whether the file starts with a JSON object whose first key is {@code key}. */
  public static boolean startsWithKey(Path path, String key) throws IOException {
    return readPrefix(path).startsWith("{\"" + key + "\":");
  }

  /** Returns the start of the file, without white space. */
  public static String readPrefix(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return new String(input.readNBytes(PREFIX_BYTES), UTF_8).replaceAll("\\s", "");
    }
  }
}
