package dev.coppice.server.storage;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first sequences of the oldest and the newest log file, which reveal a file missing at either
 * end. They are stored as the name of an empty file: a rename is atomic and, unlike a write, works
 * on a full disk, where deleting old files is the way out.
 *
 * @param newestFile 0 until the first file exists
 */
record LogRange(long oldestFile, long newestFile) {
  static final LogRange EMPTY = new LogRange(1, 0);

  private static final Pattern FILE_NAME = Pattern.compile("wal-range-([0-9]{1,18})-([0-9]{1,18})");

  static Optional<LogRange> parseFileName(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new LogRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  String getFileName() {
    return "wal-range-" + oldestFile + "-" + newestFile;
  }
}
