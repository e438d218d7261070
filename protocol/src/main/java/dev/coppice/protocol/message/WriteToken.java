package dev.coppice.protocol.message;

/**
 * A position in the order of an ID shard's events, which its leader puts into each reply. A request
 * that echoes it in a {@link WritePrecondition} proves that its caller still waited at that
 * position.
 *
 * @param runId identifies the run of the node whose counter is meant, and is never 0
 * @param counter the value of that node's write counter
 * @param requestStartCounter the answered write had started by this value of that counter
 * @param recoveryVersion identifies the shard's log, which a repair can replace
 * @param logIndex a committed entry of that log, which every replica of the shard understands
 */
public record WriteToken(
    long runId, long counter, long requestStartCounter, long recoveryVersion, long logIndex) {
  /** The token of a client that has had no reply yet. It proves nothing. */
  public static final WriteToken NONE = new WriteToken(0, 0, 0, 0, 0);

  /** The {@code requestStartCounter} of a token that answers no write. */
  public static final long UNKNOWN_START = Long.MAX_VALUE;

  public WriteToken withCounter(long newCounter) {
    return new WriteToken(runId, newCounter, requestStartCounter, recoveryVersion, logIndex);
  }

  public WriteToken withRequestStartCounter(long startCounter) {
    return new WriteToken(runId, counter, startCounter, recoveryVersion, logIndex);
  }

  public WriteToken withLogIndex(long newLogIndex) {
    return new WriteToken(runId, counter, requestStartCounter, recoveryVersion, newLogIndex);
  }
}
