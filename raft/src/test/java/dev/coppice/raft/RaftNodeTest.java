package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.AppendResponse;
import dev.coppice.raft.RaftMessage.HaltNotice;
import dev.coppice.raft.RaftMessage.MemberStatus;
import dev.coppice.raft.RaftMessage.ReadContext;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import dev.coppice.raft.RaftMessage.RemovalNotice;
import dev.coppice.raft.RaftMessage.VoteGrant;
import dev.coppice.raft.RaftMessage.VoteRequest;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Exact message and storage interleavings on one node that has recovered, and argument checks. */
final class RaftNodeTest {
  private static final Configuration VOTERS =
      new Configuration(1, new long[] {1, 2, 3}, new long[0]);

  private static final MemberStatus PEER = new MemberStatus(7, RecoveryState.RECOVERED);

  private final RecordingHost host = new RecordingHost();
  private RaftNode node = createNode(PersistentState.createBootstrap(VOTERS));

  @Test
  void voteIsSentOnlyWhenDurable() {
    node.step(2, new VoteRequest(2, false, 1, 1, PEER));
    node.flush();
    assertThat(host.messages).isEmpty();
    completeWrites();
    assertThat(host.messages)
        .containsExactly(new VoteGrant(2, false, 0, PEER.bootId(), getOwnStatus()));
  }

  @Test
  void voteSurvivesRestart() {
    node.step(2, new VoteRequest(2, false, 1, 1, PEER));
    node = createNode(node.getPersistentState());
    node.step(3, new VoteRequest(2, false, 1, 1, PEER));
    completeWrites();
    assertThat(host.messages).isEmpty();
  }

  @Test
  void lateGrantWinsATimedOutElectionOnlyOnce() {
    timeOutElection();
    var grant = new VoteGrant(2, false, 0, node.getBootId(), PEER);
    node.step(3, grant);
    node.flush();
    assertThat(node.isLeader()).isTrue();

    for (int i = 0; i < 2; i++) {
      host.nowNanos += 10 * SECOND;
      node.tick();
    }
    node.step(3, grant);
    node.flush();
    assertThat(node.isLeader()).isFalse();
  }

  @Test
  void lateGrantOfARunThatStartedAfterTheElectionDoesNotCount() {
    node =
        createNode(
            PersistentState.createBootstrap(
                new Configuration(1, new long[] {1, 2, 3, 4}, new long[0])));
    timeOutElection();
    var restarted = new MemberStatus(9, RecoveryState.RECOVERING);
    node.step(3, new VoteGrant(2, true, 0, node.getBootId(), restarted));
    node.step(3, new VoteGrant(2, false, 0, node.getBootId(), restarted));
    node.step(2, new VoteGrant(2, false, 0, node.getBootId(), PEER));
    node.flush();
    assertThat(node.isLeader()).isFalse();
  }

  @Test
  void entryOfEarlierTermIsNotCommittedByCounting() {
    receiveAppend(2, 1, 1, createEntry(2, 2));
    node.campaign();
    node.step(3, new VoteGrant(2, true, 0, node.getBootId(), PEER));
    node.step(3, new VoteGrant(3, false, 0, node.getBootId(), PEER));
    completeWrites();
    node.step(3, new AppendResponse(3, 1, 2, 2, 1, PEER));
    node.flush();
    assertThat(node.getCommitIndex()).isEqualTo(1);
    node.step(3, new AppendResponse(3, 2, 3, 3, 1, PEER));
    node.flush();
    assertThat(node.getCommitIndex()).isEqualTo(3);
  }

  @Test
  void syncOfTruncatedEntryDoesNotAcknowledgeItsReplacement() {
    receiveAppend(2, 1, 1, createEntry(2, 2));
    long sequence = host.lastSequence;
    node.step(3, new VoteRequest(3, false, 1, 1, PEER));
    node.flush();
    receiveAppend(3, 1, 1, createEntry(3, 2));
    node.onDurable(sequence + 1);
    node.flush();
    assertThat(host.messages)
        .noneMatch(
            message -> message instanceof AppendResponse response && response.matchIndex() == 2);
    completeWrites();
    assertThat(host.messages)
        .contains(new AppendResponse(3, 1, 2, 2, 1, getOwnStatus(), host.nanoTime()));
  }

  @Test
  void snapshotKeepsMatchingSuffixAndIsAcknowledgedOnlyWhenDurable() {
    receiveAppend(2, 1, 1, createEntry(2, 2), createEntry(2, 3));
    completeWrites();
    host.messages.clear();
    assertThat(node.installSnapshot(new SnapshotMetadata(1, 1, VOTERS))).isFalse();
    assertThat(node.installSnapshot(new SnapshotMetadata(2, 2, VOTERS))).isTrue();
    assertThatThrownBy(node::flush).hasMessageContaining("onSnapshotPersisted");
    node.onSnapshotPersisted(++host.lastSequence);
    node.flush();
    assertThat(host.messages).isEmpty();
    completeWrites();
    assertThat(host.messages)
        .containsExactly(new AppendResponse(2, 1, 3, 3, 2, getOwnStatus(), host.nanoTime()));
  }

  @Test
  void deposedLeaderCannotAppendAfterConflictingSnapshot() {
    receiveAppend(3, 1, 1);
    node.installSnapshot(new SnapshotMetadata(2, 2, VOTERS));
    node.onSnapshotPersisted(++host.lastSequence);
    receiveAppend(3, 1, 1, createEntry(3, 2), createEntry(3, 3));
    assertThat(node.getLastIndex()).isEqualTo(2);
    assertThat(node.isHalted()).isFalse();
  }

  @Test
  void conflictWithCommittedEntryHaltsForGoodAndKeepsTheLog() {
    receiveCommittedAppend(2, 1, 1, createEntry(2, 2), createEntry(2, 3));
    completeWrites();
    host.messages.clear();
    receiveAppend(3, 1, 1, createEntry(3, 2));
    assertThat(host.messages).isEmpty();
    completeWrites();
    assertThat(host.messages).containsExactly(new HaltNotice(3), new HaltNotice(3));

    node = createNode(node.getPersistentState());
    host.messages.clear();
    node.step(3, new RemovalNotice(4, 9, true));
    node.step(3, new VoteRequest(4, false, 9, 3, PEER));
    node.step(3, new HaltNotice(4));
    node.campaign();
    node.requestRead();
    assertThat(node.installSnapshot(new SnapshotMetadata(9, 3, VOTERS))).isFalse();
    completeWrites();
    assertThat(host.messages).containsExactly(new HaltNotice(3), new HaltNotice(3));
    assertThat(host.isRemoved).isFalse();
    assertThat(node.getPersistentState().snapshot().term()).isEqualTo(2);
    assertThat(node.getLastIndex()).isEqualTo(3);
    assertThat(node.getNextDeadlineNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void conflictWithCompactedEntryIsNotAcknowledgedAndHaltsOnceCommitted() {
    node.installSnapshot(new SnapshotMetadata(9, 2, VOTERS));
    node.onSnapshotPersisted(++host.lastSequence);
    receiveAppend(3, 1, 1, createEntry(3, 2));
    completeWrites();
    assertThat(host.messages)
        .noneMatch(
            message -> message instanceof AppendResponse response && response.matchIndex() > 0);
    assertThat(node.isHalted()).isFalse();
    receiveCommittedAppend(3, 1, 1, createEntry(3, 2));
    assertThat(node.isHalted()).isTrue();
  }

  @Test
  void secondLeaderOfATermHalts() {
    node.campaign();
    node.step(3, new VoteGrant(1, true, 0, node.getBootId(), PEER));
    node.step(3, new VoteGrant(2, false, 0, node.getBootId(), PEER));
    completeWrites();
    assertThat(node.isLeader()).isTrue();
    receiveAppend(2, 1, 1);
    assertThat(node.isHalted()).isTrue();
    assertThat(node.isLeader()).isFalse();
  }

  @Test
  void responseBeyondTheLogOfTheLeaderHalts() {
    node.campaign();
    node.step(3, new VoteGrant(1, true, 0, node.getBootId(), PEER));
    node.step(3, new VoteGrant(2, false, 0, node.getBootId(), PEER));
    completeWrites();

    node.step(2, new AppendResponse(2, 1, 9, 9, 9, PEER, 0));
    completeWrites();

    assertThat(node.isHalted()).isTrue();
    assertThat(node.getCommitIndex()).isLessThan(node.getLastIndex());
  }

  @Test
  void readResponseFromBeforeRestartIsIgnored() {
    receiveAppend(2, 1, 1);
    node.requestRead();
    completeWrites();
    ReadContext context = ((ReadRequest) host.messages.getLast()).context();
    node = createNode(node.getPersistentState());
    node.requestRead();
    node.step(2, new ReadResponse(2, context, 1, false));
    node.flush();
    assertThat(host.readyReadId).isZero();
  }

  @Test
  void noticeOfOlderConfigurationDoesNotRemove() {
    node =
        createNode(
            PersistentState.createBootstrap(new Configuration(5, new long[] {2}, new long[] {1})));
    node.step(2, new RemovalNotice(1, 4, false));
    node.flush();
    assertThat(host.isRemoved).isFalse();
    node.step(2, new RemovalNotice(1, 6, false));
    node.flush();
    assertThat(host.isRemoved).isTrue();
  }

  @Test
  void emptyReplicaNeverCampaigns() {
    node = createNode(PersistentState.createEmpty());
    node.campaign();
    node.probeLeader();
    completeWrites();
    assertThat(host.messages).isEmpty();
    assertThat(node.getNextDeadlineNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void replayOverwritesConflictingSuffixAndRejectsGaps() {
    PersistentState.Replayer replayer =
        new PersistentState.Replayer(PersistentState.createBootstrap(VOTERS));
    HardState hardState = new HardState(3, 2, 1, false, false);
    replayer.replayRecord(
        new HardState(2, 0, 1, false, false), List.of(createEntry(2, 2), createEntry(2, 3)));
    replayer.replayRecord(hardState, List.of(createEntry(3, 2)));
    assertThat(replayer.getState().hardState()).isEqualTo(hardState);
    assertThat(replayer.getState().entries()).extracting(Entry::term).containsExactly(1L, 3L);
    assertThatThrownBy(() -> replayer.replayRecord(hardState, List.of(createEntry(3, 4))))
        .hasMessageContaining("index=4");
  }

  @Test
  void rejectsInvalidArguments() {
    assertThatThrownBy(() -> node.propose(new byte[1])).hasMessageContaining("not a ready leader");
    assertThatThrownBy(() -> new Configuration(1, new long[] {1}, new long[] {1}))
        .hasMessageContaining("distinct non-zero");
    assertThatThrownBy(() -> new Configuration(1, new long[] {0}, new long[0]))
        .hasMessageContaining("distinct non-zero");
    assertThatThrownBy(() -> PersistentState.createBootstrap(Configuration.EMPTY))
        .hasMessageContaining("must have a voter");
    assertThatThrownBy(() -> RaftOptions.createDefault().withElectionTimeout(SECOND, SECOND))
        .hasMessageContaining("maxElectionTimeoutNanos=1000000000");
  }

  private RaftNode createNode(PersistentState state) {
    host.nowNanos += SECOND;
    var created =
        new RaftNode(1, state, RaftOptions.createDefault(), host, new SplittableRandom(1));
    created.trustDisk();
    return created;
  }

  private MemberStatus getOwnStatus() {
    return new MemberStatus(node.getBootId(), node.getRecoveryState());
  }

  /** Delivers an append from the member whose id equals {@code term}. */
  private void receiveAppend(long term, long previousIndex, long previousTerm, Entry... entries) {
    node.step(
        term,
        new AppendRequest(
            term, 1, previousIndex, previousTerm, List.of(entries), 1, 0, 0, false, null));
    node.flush();
  }

  /** As {@link #receiveAppend}, from a leader that has committed all {@code entries}. */
  private void receiveCommittedAppend(
      long term, long previousIndex, long previousTerm, Entry... entries) {
    long commitIndex = previousIndex + entries.length;
    node.step(
        term,
        new AppendRequest(
            term,
            1,
            previousIndex,
            previousTerm,
            List.of(entries),
            commitIndex,
            0,
            0,
            false,
            null));
    node.flush();
  }

  private void timeOutElection() {
    node.campaign();
    node.step(2, new VoteGrant(1, true, 0, node.getBootId(), PEER));
    node.step(3, new VoteGrant(1, true, 0, node.getBootId(), PEER));
    completeWrites();
    host.nowNanos += SECOND;
    node.tick();
    assertThat(node.getTerm()).isEqualTo(2);
  }

  private void completeWrites() {
    node.flush();
    node.onDurable(host.lastSequence);
    node.flush();
  }

  private static Entry createEntry(long term, long index) {
    return new Entry(term, index, new byte[1], null);
  }

  private static final class RecordingHost implements RaftHost {
    final List<RaftMessage> messages = new ArrayList<>();
    long nowNanos;
    long lastSequence;
    long readyReadId;
    boolean isRemoved;

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public void send(long toMemberId, RaftMessage message, boolean isDeferrable) {
      messages.add(message);
    }

    @Override
    public long persist(HardState hardState, List<Entry> entries, boolean isDeferrable) {
      return ++lastSequence;
    }

    @Override
    public boolean isErased(long memberId) {
      return false;
    }

    @Override
    public void apply(Entry entry) {}

    @Override
    public void onReadReady(long readId) {
      readyReadId = readId;
    }

    @Override
    public void onSnapshotRequired(long leaderId, long minIndex) {}

    @Override
    public void onLeaderChange(long term, long leaderId) {}

    @Override
    public void onRemoved() {
      isRemoved = true;
    }
  }
}
