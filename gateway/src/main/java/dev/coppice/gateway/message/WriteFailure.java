package dev.coppice.gateway.message;

import dev.coppice.client.WriteException;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The error of a write, with every id that is not acknowledged, because a caller takes all others
 * as acknowledged.
 *
 * @param listsIds false if the request itself is invalid, so that it has stored nothing
 */
public record WriteFailure(ApiError error, boolean listsIds, long[] refusedIds, long[] unknownIds) {
  private static final long[] NO_IDS = {};

  public static WriteFailure create(Write write, Throwable failure) {
    ApiError error = ApiError.fromFailure(failure);
    if (CoppiceException.unwrapFailure(failure) instanceof WriteException exception) {
      var result =
          new WriteFailure(error, true, exception.getRefusedIds(), exception.getUnknownIds());
      // Other ID shards have stored their rows, which 413 would deny.
      return exception.getCode() == ErrorCode.TOO_LARGE && !result.refusesAllIds(write)
          ? result.withError(ApiError.create(ErrorCode.UNAVAILABLE, error.message()))
          : result;
    }
    if (isRefusal(error)) {
      return new WriteFailure(error, true, findDistinctIds(write), NO_IDS);
    }
    return error.status() >= 500
        ? new WriteFailure(error, true, NO_IDS, findDistinctIds(write))
        : new WriteFailure(error, false, NO_IDS, NO_IDS);
  }

  /** Returns whether {@code write} has certainly changed nothing. */
  public boolean refusesAllIds(Write write) {
    if (write instanceof Write.FilteredDelete delete) {
      return delete.deletedCount().get() == 0 && unknownIds.length == 0;
    }
    LongStream missingIds =
        write instanceof Write.PayloadUpdate update
            ? update.missingIds().longStream()
            : LongStream.empty();
    return unknownIds.length == 0
        && LongStream.concat(Arrays.stream(refusedIds), missingIds).distinct().count()
            == findDistinctIds(write).length;
  }

  public WriteFailure withError(ApiError newError) {
    return new WriteFailure(newError, listsIds, refusedIds, unknownIds);
  }

  /** See {@link WriteJson#encodeResult} for {@code aliasTarget}. */
  public Response createResponse(Route route, Write write, @Nullable CollectionRecord aliasTarget) {
    if (!listsIds) {
      return Response.createError(error);
    }
    return route == Route.UPSERT_BY_PUT && refusedIds.length > 0
        ? convertToUnknownOutcome().createResponse(route, write, aliasTarget)
        : Response.createError(
            error,
            JsonResponses.encodeWriteError(
                error,
                refusedIds,
                unknownIds,
                json -> WriteJson.writeEffects(json, write, aliasTarget)));
  }

  /**
   * Proxies and libraries repeat a {@code PUT} unseen, so an earlier copy may have stored any id. A
   * status that tells the caller to change the request or its token is kept.
   */
  private WriteFailure convertToUnknownOutcome() {
    String message =
        "the outcome is unknown, because a proxy or library may have sent this PUT before (POST"
            + " /v1/points/upsert avoids that); the result of this copy: "
            + error.message();
    return new WriteFailure(
        isRefusal(error)
            ? ApiError.create(ErrorCode.OUTCOME_UNKNOWN, message)
            : new ApiError(error.status(), error.code(), message),
        listsIds,
        NO_IDS,
        LongStream.concat(Arrays.stream(refusedIds), Arrays.stream(unknownIds)).toArray());
  }

  private static boolean isRefusal(ApiError error) {
    return error.status() == 429 || error.status() == 503;
  }

  private static long[] findDistinctIds(Write write) {
    return Arrays.stream(write.ids()).distinct().toArray();
  }
}
