package dev.coppice.server.message;

/**
 * One attempt to copy the points of a handoff.
 *
 * @param handoffId the index of the handoff's first entry in the donor's log
 * @param term the term of the donor's leader; each leader makes at most one attempt
 */
public record HandoffAttempt(long donorLabel, long handoffId, long term) {
  public boolean isSameHandoff(HandoffAttempt other) {
    return donorLabel == other.donorLabel && handoffId == other.handoffId;
  }
}
