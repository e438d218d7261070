package dev.coppice.gateway.message;

import dev.coppice.client.ClientClosedException;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code code} and {@code message} of an error response, and its HTTP status. */
public record ApiError(int status, String code, String message) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiError.class);

  public static ApiError create(ErrorCode code, String message) {
    int status =
        switch (code) {
          case INVALID_ARGUMENT -> 400;
          case UNAUTHENTICATED -> 401;
          case PERMISSION_DENIED -> 403;
          case NOT_FOUND -> 404;
          case CONFLICT -> 409;
          case TOO_LARGE -> 413;
          case OVERLOADED -> 429;
          case UNAVAILABLE -> 503;
          case DEADLINE_EXCEEDED, OUTCOME_UNKNOWN -> 504;
        };
    return new ApiError(status, code.name(), message);
  }

  /** Converts the failure of a request. A failure of an unexpected type is a defect, and logged. */
  public static ApiError fromFailure(Throwable failure) {
    Throwable cause = CoppiceException.unwrapFailure(failure);
    if (cause instanceof CoppiceException exception) {
      return create(exception.getCode(), String.valueOf(exception.getMessage()));
    }
    if (cause instanceof ClientClosedException) {
      // The node has rejoined, or is stopping.
      return fromFailure(ClusterConnector.createNotReadyException());
    }
    if (cause instanceof MemoryReservation.ExhaustedException) {
      return create(ErrorCode.OVERLOADED, String.valueOf(cause.getMessage()));
    }
    if (cause instanceof TimeoutException) {
      return create(ErrorCode.DEADLINE_EXCEEDED, "the node did not answer before the timeout");
    }
    LOGGER.error("An HTTP request failed unexpectedly", cause);
    return new ApiError(500, "INTERNAL", "the request failed unexpectedly; see the node's log");
  }
}
