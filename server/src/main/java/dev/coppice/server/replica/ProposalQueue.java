package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Entry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** A leader's proposals, from their submission until they may be acknowledged. */
final class ProposalQueue {
  private record Waiting(byte[] command, long attachmentId, Consumer<Message> onReply) {}

  private record Submitted(long term, long index, long timeNanos, Consumer<Message> onReply) {}

  private record Applied(Message reply, Consumer<Message> onReply) {}

  private static final ErrorReply TERM_ENDED =
      new ErrorReply(
          ErrorCode.OUTCOME_UNKNOWN, "the leader changed before the entry was acknowledged");

  private static final long COMMIT_STALL_NANOS = SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final RaftNode raft;

  /** Proposals wait here until the end of the turn, and during a leadership transfer. */
  private final Deque<Waiting> waiting = new ArrayDeque<>(0);

  private final Deque<Submitted> submitted = new ArrayDeque<>(0);
  private final Deque<Applied> applied = new ArrayDeque<>(0);

  ProposalQueue(Scheduler scheduler, RaftNode raft) {
    this.scheduler = scheduler;
    this.raft = raft;
  }

  void add(byte[] command, long attachmentId, Consumer<Message> onReply) {
    waiting.add(new Waiting(command, attachmentId, onReply));
  }

  /**
   * Returns whether a proposal has been uncommitted for seconds, as when the disks of a majority
   * are full.
   */
  boolean isCommitStalled() {
    Submitted first = submitted.peek();
    return first != null && scheduler.nanoTime() - first.timeNanos() > COMMIT_STALL_NANOS;
  }

  boolean canSubmit() {
    return !waiting.isEmpty() && raft.isReadyLeader();
  }

  void submitWaiting() {
    while (canSubmit()) {
      Waiting proposal = waiting.remove();
      submitted.add(
          new Submitted(
              raft.getTerm(),
              raft.propose(proposal.command(), proposal.attachmentId()),
              scheduler.nanoTime(),
              proposal.onReply()));
    }
  }

  void recordReply(Entry entry, Message reply) {
    Submitted first = submitted.peek();
    if (first != null && first.index() == entry.index() && first.term() == entry.term()) {
      submitted.remove();
      applied.add(new Applied(reply, first.onReply()));
    }
  }

  void acknowledgeApplied() {
    while (!applied.isEmpty()) {
      Applied proposal = applied.remove();
      proposal.onReply().accept(proposal.reply());
    }
  }

  void failAll() {
    while (!applied.isEmpty()) {
      applied.remove().onReply().accept(TERM_ENDED);
    }
    while (!submitted.isEmpty()) {
      submitted.remove().onReply().accept(TERM_ENDED);
    }
    while (!waiting.isEmpty()) {
      waiting.remove().onReply().accept(TERM_ENDED);
    }
  }
}
