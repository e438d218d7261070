package dev.coppice.formats.npy;

import java.io.IOException;

/** A path does not name a valid .npy file of a supported type. */
public final class NpyFileException extends IOException {
  private static final long serialVersionUID = 1;

  NpyFileException(String message) {
    super(message);
  }
}
