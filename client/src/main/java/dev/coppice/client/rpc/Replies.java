package dev.coppice.client.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts replies to the results of futures. */
public final class Replies {
  /** The end of a node's refusal of a message with an unknown tag. */
  private static final String UNSUPPORTED_SUFFIX = "that this release knows";

  private Replies() {}

  public static <R, T extends @Nullable Object> void complete(
      CompletableFuture<T> future, Message reply, Class<R> expectedType, Function<R, T> convert) {
    if (expectedType.isInstance(reply)) {
      future.complete(convert.apply(expectedType.cast(reply)));
    } else {
      future.completeExceptionally(toError(reply).toException());
    }
  }

  public static ErrorReply toError(Message reply) {
    if (reply instanceof CollectionChanged(CollectionRecord record)) {
      return record.state() == CollectionRecord.State.ACTIVE
          ? new ErrorReply(
              ErrorCode.UNAVAILABLE,
              "an alias has left collection %s during the request, or a field was declared"
                  .formatted(record.name()))
          : createDeletionError(record);
    }
    if (reply instanceof ErrorReply error && isUnsupported(error)) {
      return new ErrorReply(
          error.code(),
          "a node runs an earlier release, which lacks this request; finish the upgrade (%s)"
              .formatted(error.message()));
    }
    return reply instanceof ErrorReply error
        ? error
        : new ErrorReply(
            ErrorCode.UNAVAILABLE,
            "the node did not serve the request: " + reply.getClass().getSimpleName());
  }

  public static ErrorReply createDeletionError(CollectionRecord record) {
    return new ErrorReply(
        ErrorCode.NOT_FOUND, "collection %s was deleted".formatted(record.name()));
  }

  /** Returns whether the node's release lacks the request that {@code error} answers. */
  public static boolean isUnsupported(ErrorReply error) {
    return error.message().endsWith(UNSUPPORTED_SUFFIX);
  }

  /** Returns whether a repetition of the request would get the same error. */
  public static boolean isFinal(ErrorCode code) {
    return switch (code) {
      case UNAVAILABLE, OVERLOADED, DEADLINE_EXCEEDED, OUTCOME_UNKNOWN -> false;
      default -> true;
    };
  }

  /** Returns the whole milliseconds until {@code deadlineNanos}, at least 1. */
  public static int getRemainingMillis(Scheduler scheduler, long deadlineNanos) {
    return (int) Math.max(1, NANOSECONDS.toMillis(deadlineNanos - scheduler.nanoTime()));
  }
}
