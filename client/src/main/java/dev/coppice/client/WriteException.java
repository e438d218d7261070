package dev.coppice.client;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;

/** A write was not acknowledged for every id. Ids in neither array are acknowledged. */
public final class WriteException extends CoppiceException {
  private static final long serialVersionUID = 1;

  private final long[] refusedIds;
  private final long[] unknownIds;

  public WriteException(ErrorCode code, String message, long[] refusedIds, long[] unknownIds) {
    super(code, message);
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
}
