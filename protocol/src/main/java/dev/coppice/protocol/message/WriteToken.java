package dev.coppice.protocol.message;

/**
 * The instant at which an ID shard's leader replied to a write. A client that echoes it in a {@link
 * WriteFence} proves that its caller had not stopped waiting by then.
 *
 * @param clockId identifies the monotonic clock of one run of the leader's node
 * @param nanos the time of the reply on that clock
 * @param requestStartNanos the answered write had started by this time on that clock
 * @param recoveryVersion identifies the shard's log, which a recovery can replace
 * @param logIndex the last batch that the leader had applied, which also other replicas understand
 */
public record WriteToken(
    long clockId, long nanos, long requestStartNanos, long recoveryVersion, long logIndex) {
  /** The token of a client that has had no reply yet. No node has {@code clockId} 0. */
  public static final WriteToken NONE = new WriteToken(0, 0, 0, 0, 0);
}
