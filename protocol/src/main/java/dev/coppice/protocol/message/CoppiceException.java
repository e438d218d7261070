package dev.coppice.protocol.message;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import java.util.concurrent.CompletionException;

/** A request failed for the reason that {@link #getCode} gives. */
public class CoppiceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public CoppiceException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** The stack of an I/O thread tells nothing, and in an overload would cost more than a query. */
  CoppiceException(ErrorReply reply) {
    super(reply.message(), null, true, /* writableStackTrace= */ false);
    code = reply.code();
  }

  public ErrorCode getCode() {
    return code;
  }

  public ErrorReply toReply() {
    return new ErrorReply(code, String.valueOf(getMessage()));
  }

  /** Returns the failure of a future without the wrapper that a dependent stage adds. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
