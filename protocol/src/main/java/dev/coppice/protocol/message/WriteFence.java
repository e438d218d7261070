package dev.coppice.protocol.message;

/**
 * The evidence of how long the caller of a write has waited. An ID shard admits a row only if every
 * write of its id that the shard has admitted started before that. See
 * journal/timed-out-write-overtakes-later-write.md.
 *
 * @param timelyToken a token that the client received while the caller was known to wait
 * @param latestToken the same token, or a later one
 * @param lateNanos the time, on the client's clock, from the last instant at which the caller was
 *     known to wait until {@code latestToken} was received; 0 if it was not later
 * @param isRenewed {@code latestToken} is from the reply to an earlier attempt of this request
 * @param hasCallerIdentity the caller chose the client id and sequence, and may repeat the request
 * @param reliesOnSequence the request may have been delayed before the client got it, so that only
 *     its client id and sequence order it
 * @param forbidsOverwrite a row is refused if its id has another vector
 * @param skippedIds the ids whose rows must be refused, in increasing order
 * @param position an earlier write of the same connection does not count as a later one
 */
public record WriteFence(
    WriteToken timelyToken,
    WriteToken latestToken,
    long lateNanos,
    boolean isRenewed,
    boolean hasCallerIdentity,
    boolean reliesOnSequence,
    boolean forbidsOverwrite,
    long[] skippedIds,
    PipelinePosition position) {
  private static final long[] NO_IDS = {};

  public WriteFence(
      WriteToken timelyToken,
      WriteToken latestToken,
      long lateNanos,
      boolean isRenewed,
      boolean hasCallerIdentity,
      boolean reliesOnSequence,
      boolean forbidsOverwrite) {
    this(
        timelyToken,
        latestToken,
        lateNanos,
        isRenewed,
        hasCallerIdentity,
        reliesOnSequence,
        forbidsOverwrite,
        NO_IDS,
        PipelinePosition.NONE);
  }

  public WriteFence withSkippedIds(long[] ids) {
    return new WriteFence(
        timelyToken,
        latestToken,
        lateNanos,
        isRenewed,
        hasCallerIdentity,
        reliesOnSequence,
        forbidsOverwrite,
        ids,
        position);
  }

  public WriteFence withPosition(PipelinePosition newPosition) {
    return new WriteFence(
        timelyToken,
        latestToken,
        lateNanos,
        isRenewed,
        hasCallerIdentity,
        reliesOnSequence,
        forbidsOverwrite,
        skippedIds,
        newPosition);
  }

  /** Returns whether a later token of the same clock would prove no more than this fence. */
  public boolean isFinal() {
    return isRenewed && lateNanos > 0;
  }
}
