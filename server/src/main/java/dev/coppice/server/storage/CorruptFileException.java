package dev.coppice.server.storage;

/** Data that was durable is damaged or missing. */
public sealed class CorruptFileException extends RuntimeException permits CorruptLogException {
  private static final long serialVersionUID = 1;

  CorruptFileException(String message) {
    super(message);
  }
}
