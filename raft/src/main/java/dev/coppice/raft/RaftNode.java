package dev.coppice.raft;

import java.util.random.RandomGenerator;

/** One member of a Raft group. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only.
public final class RaftNode {
  public RaftNode(
      long memberId,
      PersistentState state,
      RaftOptions options,
      RaftHost host,
      RandomGenerator random) {}

  public void step(long fromMemberId, RaftMessage message) {
    throw new UnsupportedOperationException();
  }

  public void flush() {
    throw new UnsupportedOperationException();
  }

  public long getNextDeadlineNanos() {
    throw new UnsupportedOperationException();
  }

  public void tick() {
    throw new UnsupportedOperationException();
  }

  public void onDurable(long sequence) {
    throw new UnsupportedOperationException();
  }

  public long propose(byte[] command) {
    throw new UnsupportedOperationException();
  }

  public boolean isReadyLeader() {
    throw new UnsupportedOperationException();
  }

  public long getUncommittedBytes() {
    throw new UnsupportedOperationException();
  }

  public long requestRead() {
    throw new UnsupportedOperationException();
  }

  public void cancelReads() {
    throw new UnsupportedOperationException();
  }

  public boolean hasReadLease() {
    throw new UnsupportedOperationException();
  }

  public void requestLease() {
    throw new UnsupportedOperationException();
  }

  public long getReportableIndex() {
    throw new UnsupportedOperationException();
  }

  public boolean proposeConfiguration(long[] voters, long[] learners) {
    throw new UnsupportedOperationException();
  }

  public void transferLeadership(long memberId) {
    throw new UnsupportedOperationException();
  }

  public void campaign() {
    throw new UnsupportedOperationException();
  }

  public void probeLeader() {
    throw new UnsupportedOperationException();
  }

  public void suspectLeader() {
    throw new UnsupportedOperationException();
  }

  public boolean installSnapshot(SnapshotMetadata snapshot) {
    throw new UnsupportedOperationException();
  }

  /**
   * Must directly follow a successful installSnapshot, with the WAL sequence of the checkpoint;
   * onDurable follows later.
   */
  public void onSnapshotPersisted(long sequence) {
    throw new UnsupportedOperationException();
  }

  public PersistentState getPersistentState() {
    throw new UnsupportedOperationException();
  }

  public long getMemberId() {
    throw new UnsupportedOperationException();
  }

  public long getTerm() {
    throw new UnsupportedOperationException();
  }

  public long getLeaderId() {
    throw new UnsupportedOperationException();
  }

  public boolean isLeader() {
    throw new UnsupportedOperationException();
  }

  public long getAppliedIndex() {
    throw new UnsupportedOperationException();
  }

  public long getCommitIndex() {
    throw new UnsupportedOperationException();
  }

  public long getLastIndex() {
    throw new UnsupportedOperationException();
  }

  public Configuration getConfiguration() {
    throw new UnsupportedOperationException();
  }

  public Configuration getAppliedConfiguration() {
    throw new UnsupportedOperationException();
  }

  public boolean isCaughtUp(long memberId) {
    throw new UnsupportedOperationException();
  }

  public long getMatchIndex(long memberId) {
    throw new UnsupportedOperationException();
  }

  public boolean isResponsive(long memberId) {
    throw new UnsupportedOperationException();
  }
}
