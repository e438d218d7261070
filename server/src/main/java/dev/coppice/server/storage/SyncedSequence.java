package dev.coppice.server.storage;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound on the log's last durable sequence, stored as the name of an empty file. It reveals
 * damage that removes the end of a log file together with its sync marker. The bound follows the
 * syncs with a delay, and a crash before the next sync of the directory can lower it.
 */
final class SyncedSequence {
  private static final Logger LOGGER = LoggerFactory.getLogger(SyncedSequence.class);
  private static final String PREFIX = "synced-";
  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "([0-9]{1,18})");

  private final Disk disk;
  private long sequence;

  SyncedSequence(Disk disk) {
    this.disk = disk;
    sequence = parseFileNames(disk.list());
  }

  /** Returns the bound among the file names of a disk, or 0. */
  static long parseFileNames(List<String> names) {
    return names.stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
        .max()
        .orElse(0);
  }

  /** Raises the bound to {@code durableSequence}, unless the disk refuses. */
  void advance(long durableSequence) {
    if (durableSequence <= sequence) {
      return;
    }
    try {
      if (sequence == 0) {
        disk.create(PREFIX + durableSequence).close();
      } else {
        disk.rename(PREFIX + sequence, PREFIX + durableSequence);
      }
      sequence = durableSequence;
    } catch (UncheckedIOException failure) {
      LOGGER.debug("Cannot record durableSequence={}", durableSequence, failure);
      sequence = parseFileNames(disk.list());
    }
  }
}
