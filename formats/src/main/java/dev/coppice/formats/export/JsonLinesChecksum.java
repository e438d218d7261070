package dev.coppice.formats.export;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Protects a JSON Lines export. Its first line has the keys {@code export_version} and {@code
 * export_source}, and its last {@code export_checksum}: the CRC32C of each row's id and components,
 * little-endian, and its payload. The keys share their lines with points, so that other programs
 * still find one point per line.
 */
public final class JsonLinesChecksum {
  public static final String VERSION_KEY = "export_version";
  public static final String SOURCE_KEY = "export_source";
  public static final String CHECKSUM_KEY = "export_checksum";
  public static final int VERSION = 2;
  public static final int VERSION_WITHOUT_PAYLOADS = 1;

  private static final Pattern SOURCE_PREFIX =
      Pattern.compile(
          "\\{\"%s\":\\d+,\"%s\":\"(\\p{XDigit}{32})\"".formatted(VERSION_KEY, SOURCE_KEY));

  private final CRC32C checksum = new CRC32C();
  private boolean isChecksumExpected;

  /**
   * Returns whether {@code key} describes the export, and not the point of its line.
   *
   * @param hasVersion whether that line has {@link #VERSION_KEY}
   */
  public static boolean isExportKey(String key, boolean hasVersion) {
    return key.equals(VERSION_KEY)
        || key.equals(CHECKSUM_KEY)
        || (hasVersion && key.equals(SOURCE_KEY));
  }

  /** Returns the source that the start of a file records. */
  public static @Nullable ExportSource findSource(String prefix) {
    Matcher match = SOURCE_PREFIX.matcher(prefix);
    return match.lookingAt() ? ExportSource.parseText(match.group(1)) : null;
  }

  public void addRow(long id, float[] vector, byte[] payload) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES + vector.length * Float.BYTES).order(LITTLE_ENDIAN);
    bytes.putLong(id).asFloatBuffer().put(vector);
    checksum.update(bytes.array());
    checksum.update(payload);
  }

  public long getValue() {
    return checksum.getValue();
  }

  /** Handles {@link #VERSION_KEY}, before the row of its line. Exports may be concatenated. */
  public void startExport(String version) {
    checkComplete();
    if (!String.valueOf(VERSION).equals(version)
        && !String.valueOf(VERSION_WITHOUT_PAYLOADS).equals(version)) {
      throw new IllegalArgumentException(
          "the export has version=%s; this release reads up to version=%d"
              .formatted(version, VERSION));
    }
    checksum.reset();
    isChecksumExpected = true;
  }

  /** Handles {@link #CHECKSUM_KEY}, after the row of its line. */
  public void endExport(String expectedChecksum) {
    if (!String.valueOf(getValue()).equals(expectedChecksum)) {
      throw createError("corrupt: its checksum does not match");
    }
    checksum.reset();
    isChecksumExpected = false;
  }

  /** Returns whether the rows belong to an export that has not ended. */
  public boolean isChecksumExpected() {
    return isChecksumExpected;
  }

  public void checkComplete() {
    if (isChecksumExpected) {
      throw createError(
          "truncated: its last line, with the key %s, is missing".formatted(CHECKSUM_KEY));
    }
  }

  private static IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException(
        "the export is %s; to import an edited export, remove the keys %s, %s and %s"
            .formatted(cause, VERSION_KEY, SOURCE_KEY, CHECKSUM_KEY));
  }
}
