package dev.coppice.backup.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/** An object of a backup is missing, is damaged, or has the format of a later release. */
public final class DamagedBackupException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public DamagedBackupException(String message) {
    super(message, new IOException(message));
  }
}
