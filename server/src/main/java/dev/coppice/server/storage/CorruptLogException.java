package dev.coppice.server.storage;

/**
 * Durable records of the write-ahead log are damaged or missing, so the node must rejoin as new.
 */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptLogException(String message) {
    super(message);
  }
}
