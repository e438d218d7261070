package dev.coppice.raft.probe;

import dev.coppice.raft.state.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of what a member needs to answer probes and to send them, on any thread.
 *
 * @param configuration the latest one in the log
 * @param leaderId the voter to ask first, or 0
 */
public record ProbeState(
    ProbeAnswer answer,
    Configuration configuration,
    boolean isConfigurationCommitted,
    long leaderId) {
  /**
   * Starts a round that has this member's own answer, or returns null if a read needs ReadIndex.
   */
  public @Nullable ProbeRound startRound() {
    if (!isConfigurationCommitted) {
      return null;
    }
    var round = new ProbeRound(configuration);
    round.addAnswer(answer);
    return round;
  }
}
