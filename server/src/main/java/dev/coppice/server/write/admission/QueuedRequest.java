package dev.coppice.server.write.admission;

import dev.coppice.protocol.rpc.Request;

/** A request that may have waited on this node before it reached its handler. */
public interface QueuedRequest extends Request {
  long getArrivalNanos();

  /**
   * Reports that the write waits for a stalled cell or for another write of its ids. Returns false
   * if too many do, so that it keeps other writes waiting and should be refused.
   */
  boolean tryMarkBlocked();
}
