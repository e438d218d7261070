package dev.coppice.backup.format;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The target has failed the read of an object, which may be intact. */
public final class UnreadableObjectException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public UnreadableObjectException(String message) {
    super(message, new IOException(message));
  }

  UnreadableObjectException(UncheckedIOException failure) {
    super(failure.getMessage(), failure.getCause());
  }
}
