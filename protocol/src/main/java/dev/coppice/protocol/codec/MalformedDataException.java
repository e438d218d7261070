package dev.coppice.protocol.codec;

/** The input is not a valid encoding of the expected type. */
public sealed class MalformedDataException extends RuntimeException permits UnknownTagException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
