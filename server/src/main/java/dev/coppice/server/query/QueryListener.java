package dev.coppice.server.query;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.scan.NeighborPayloads;
import org.jspecify.annotations.Nullable;

/** Receives the end of a query. */
interface QueryListener {
  /** Returns the feedback for the reply to a query with this cost and queueing delay. */
  Admission.Feedback createFeedback(long queryNanos, long delayNanos, boolean isRefused);

  /** Returns the memory for the payloads of the result, or null if the query selects none. */
  @Nullable NeighborPayloads getPayloads();

  /** Receives the end of an attempt whose payloads have exceeded their limit. */
  void onPayloadsDropped();

  void onReply(Message reply);
}
