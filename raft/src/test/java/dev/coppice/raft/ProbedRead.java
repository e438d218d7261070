package dev.coppice.raft;

import static dev.coppice.raft.SafetyChecker.require;

import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.raft.probe.ProbeRound;
import dev.coppice.raft.probe.ProbeState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A read by a {@link ProbeRound} in a simulated group. It fails the run if its target index misses
 * an entry that any member had applied at its start.
 */
final class ProbedRead {
  private final SimulatedGroup group;
  private final SimulatedMember reader;
  private final RaftNode readerNode;
  private final long minIndex;
  private final @Nullable ProbeRound round;

  /** Starts a round without sending a probe. */
  ProbedRead(SimulatedGroup group, long readerId) {
    this.group = group;
    reader = group.getMember(readerId);
    readerNode = reader.node;
    minIndex = group.checker.getAppliedIndex();
    ProbeState state = reader.getProbeState();
    round = state == null ? null : state.startRound();
    checkTarget();
  }

  boolean isStarted() {
    return round != null;
  }

  boolean hasMajority() {
    return round != null && round.getMissingCount() == 0;
  }

  /** Returns whether the reader has applied the target index. */
  boolean isReady() {
    return hasMajority() && readerNode.getAppliedIndex() >= getTargetIndex();
  }

  long getTargetIndex() {
    return Objects.requireNonNull(round).getTargetIndex();
  }

  /** Probes a member over the network, whose faults apply to the probe and to the answer. */
  void sendProbe(long memberId) {
    // The network needs a Raft message for its filters.
    var placeholder = new RaftMessage.Ping(0);
    group.network.send(
        reader.memberId,
        memberId,
        placeholder,
        () -> {
          ProbeAnswer answer = getAnswer(memberId);
          group.network.send(memberId, reader.memberId, placeholder, () -> addAnswer(answer));
        });
  }

  /** Probes the members without delay, whatever the state of their links. */
  ProbedRead probeMembers(long... memberIds) {
    for (long memberId : memberIds) {
      addAnswer(getAnswer(memberId));
    }
    return this;
  }

  private ProbeAnswer getAnswer(long memberId) {
    ProbeState state = group.getMember(memberId).getProbeState();
    return state == null ? ProbeAnswer.NONE : state.answer();
  }

  private void addAnswer(ProbeAnswer answer) {
    if (round != null && !hasMajority()) {
      round.addAnswer(answer);
      checkTarget();
    }
  }

  private void checkTarget() {
    if (round == null || !hasMajority()) {
      return;
    }
    long targetIndex = round.getTargetIndex();
    long commitTerm = round.getCommitTerm();
    require(
        targetIndex >= minIndex,
        "memberId=%d has targetIndex=%d below minIndex=%d",
        reader.memberId,
        targetIndex,
        minIndex);
    group.probedReadCount++;
    if (commitTerm != 0) {
      reader.submit(node -> node.learnCommit(commitTerm, targetIndex));
    }
  }
}
