package dev.coppice.protocol.message;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;

/** A request failed for the reason that {@link #getCode} gives. */
public class CoppiceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public CoppiceException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  public ErrorReply toReply() {
    return new ErrorReply(code, String.valueOf(getMessage()));
  }
}
