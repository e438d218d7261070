package dev.coppice.raft;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Tracks which part of the state is durable, and holds back all outgoing messages while a term, a
 * vote or a snapshot is not. Entries hold nothing back: responses report {@link #getDurableIndex}.
 */
final class Durability {
  private static final class PendingRecord {
    final long sequence;
    long lastIndex;

    PendingRecord(long sequence, long lastIndex) {
      this.sequence = sequence;
      this.lastIndex = lastIndex;
    }
  }

  private record HeldMessage(long toMemberId, RaftMessage message) {}

  private final RaftHost host;
  private final RaftLog log;
  private final ArrayDeque<PendingRecord> pendingRecords = new ArrayDeque<>(0);
  private final List<HeldMessage> heldMessages = new ArrayList<>();

  /** The log up to this index has been passed to the host. */
  private long submittedIndex;

  private long durableIndex;
  private boolean isBarrierUnsubmitted;
  private boolean isHardStateUnsubmitted;

  /** The record that must be durable before any message is sent, or 0. */
  private long barrierSequence;

  Durability(RaftHost host, RaftLog log) {
    this.host = host;
    this.log = log;
    submittedIndex = log.getLastIndex();
    durableIndex = submittedIndex;
  }

  long getSubmittedIndex() {
    return submittedIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  boolean isHoldingMessages() {
    return isBarrierUnsubmitted || barrierSequence != 0;
  }

  void sendMessage(long toMemberId, RaftMessage message, boolean isDeferrable) {
    if (isHoldingMessages()) {
      heldMessages.add(new HeldMessage(toMemberId, message));
    } else {
      host.send(toMemberId, message, isDeferrable);
    }
  }

  /** Holds back messages until the next record is durable. */
  void requireBarrier() {
    isBarrierUnsubmitted = true;
  }

  /** Persists the hard state in the next flush, without holding back messages. */
  void requireRecord() {
    isHardStateUnsubmitted = true;
  }

  /** Records that the entries after {@code lastIndex} were discarded. */
  void onTruncated(long lastIndex) {
    submittedIndex = Math.min(submittedIndex, lastIndex);
    durableIndex = Math.min(durableIndex, lastIndex);
    for (PendingRecord record : pendingRecords) {
      record.lastIndex = Math.min(record.lastIndex, lastIndex);
    }
  }

  boolean hasUnsubmittedState() {
    return isBarrierUnsubmitted || isHardStateUnsubmitted || submittedIndex < log.getLastIndex();
  }

  /** Persists the changes. A barrier is never deferred. */
  void submitState(HardState hardState, boolean isDeferrable) {
    List<Entry> entries = log.getEntries(submittedIndex + 1, log.getLastIndex(), Long.MAX_VALUE);
    onSubmitted(host.persist(hardState, entries, isDeferrable && !isBarrierUnsubmitted));
  }

  /** Records that the record with {@code sequence} completes the current state. */
  void onSubmitted(long sequence) {
    submittedIndex = log.getLastIndex();
    isHardStateUnsubmitted = false;
    pendingRecords.add(new PendingRecord(sequence, submittedIndex));
    if (isBarrierUnsubmitted) {
      isBarrierUnsubmitted = false;
      barrierSequence = sequence;
    }
  }

  void onDurable(long sequence) {
    while (!pendingRecords.isEmpty() && pendingRecords.getFirst().sequence <= sequence) {
      durableIndex = Math.max(durableIndex, pendingRecords.removeFirst().lastIndex);
    }
    if (sequence >= barrierSequence && !isBarrierUnsubmitted) {
      barrierSequence = 0;
      heldMessages.forEach(held -> host.send(held.toMemberId(), held.message(), false));
      heldMessages.clear();
    }
  }
}
