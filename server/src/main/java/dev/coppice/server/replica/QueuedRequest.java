package dev.coppice.server.replica;

import dev.coppice.protocol.rpc.Request;

/** A request that may have waited on this node before it reached its handler. */
public interface QueuedRequest extends Request {
  long getArrivalNanos();
}
