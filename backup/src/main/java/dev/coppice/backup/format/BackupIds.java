package dev.coppice.backup.format;

import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * The id of a backup has a sequence number in its high half, so that no clock decides which backup
 * is the newest. Its low half is random, because concurrent backups may get the same number.
 */
public final class BackupIds {
  public static final long NONE = 0;
  static final String PATTERN = "[0-9]{6,9}-[0-9a-f]{8}";

  private BackupIds() {}

  public static long createNextId(long lastId, RandomGenerator random) {
    return ((getSequence(lastId) + 1) << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt());
  }

  public static long getSequence(long id) {
    return id >>> Integer.SIZE;
  }

  public static String formatId(long id) {
    return String.format(Locale.ROOT, "%06d-%08x", getSequence(id), (int) id);
  }

  public static long parseId(String text) {
    if (!text.matches(PATTERN)) {
      throw new IllegalArgumentException(
          "backup=%s is not an id such as 000012-9f3a1c2e".formatted(text));
    }
    int separatorIndex = text.indexOf('-');
    return (Long.parseLong(text.substring(0, separatorIndex)) << Integer.SIZE)
        | Long.parseLong(text.substring(separatorIndex + 1), 16);
  }
}
