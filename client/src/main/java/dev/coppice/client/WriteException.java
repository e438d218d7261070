package dev.coppice.client;

import dev.coppice.client.collection.CollectionRouter;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;

/** A write was not acknowledged for every id. Ids in neither array are acknowledged. */
public final class WriteException extends CoppiceException
    implements CollectionRouter.PartialFailure {
  private static final long serialVersionUID = 1;

  private final long[] refusedIds;
  private final long[] unknownIds;
  private final boolean isStale;
  private final boolean hasShardReply;
  private final boolean mayHaveEffect;

  public WriteException(ErrorCode code, String message, long[] refusedIds, long[] unknownIds) {
    this(code, message, refusedIds, unknownIds, false);
  }

  public WriteException(
      ErrorCode code, String message, long[] refusedIds, long[] unknownIds, boolean isStale) {
    this(
        code,
        message,
        refusedIds,
        unknownIds,
        isStale,
        /* hasShardReply= */ false,
        /* mayHaveEffect= */ true);
  }

  WriteException(
      ErrorCode code,
      String message,
      long[] refusedIds,
      long[] unknownIds,
      boolean isStale,
      boolean hasShardReply,
      boolean mayHaveEffect) {
    super(code, message);
    this.mayHaveEffect = mayHaveEffect;
    this.hasShardReply = hasShardReply;
    this.isStale = isStale;
    this.refusedIds = refusedIds;
    this.unknownIds = unknownIds;
  }

  /** Returns the ids whose write was certainly not applied. */
  public long[] getRefusedIds() {
    return refusedIds.clone();
  }

  /** Returns the ids whose write may have been applied, or may still be. */
  public long[] getUnknownIds() {
    return unknownIds.clone();
  }

  /**
   * Returns whether the only cause is that ids may have been written again since the caller was
   * last known to wait.
   */
  public boolean isStale() {
    return isStale;
  }

  /** Returns whether any ID shard has answered, so that a write of other ids may succeed. */
  boolean hasShardReply() {
    return hasShardReply;
  }

  /** Returns false only if every id of the write was refused. */
  @Override
  public boolean mayHaveEffect() {
    return mayHaveEffect;
  }
}
