package dev.coppice.server.confirmation;

import dev.coppice.protocol.message.ClientMessage;

/** A read of a local replica that waits in a {@link ScanConfirmer}. It ends with one callback. */
public interface PendingRead {
  /** Returns an index that the replica has applied, as far as the reader's event loop can see. */
  long getAppliedIndex();

  /** Returns whether the read waits for a replica that has stalled, instead of being redirected. */
  boolean toleratesStall();

  /**
   * The replica has applied all that was committed before the read was added.
   *
   * @param targetIndex no lower than any of those entries; {@code Long.MAX_VALUE} if it is unknown
   */
  void onConfirmed(long targetIndex);

  void onFailure(ClientMessage failure);
}
