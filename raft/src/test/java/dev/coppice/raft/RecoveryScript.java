package dev.coppice.raft;

import static dev.coppice.raft.SafetyChecker.require;
import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;

import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.TimeoutNow;
import dev.coppice.raft.RaftMessage.VoteGrant;
import dev.coppice.raft.RaftMessage.VoteRequest;
import dev.coppice.raft.state.PersistentState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The schedules that each need one clause of the restart rule. Member 1 leads an idle group at the
 * start. A schedule fails through the invariants of the simulation, or by making no progress.
 */
@SuppressWarnings("ImmutableEnumChecker") // The scripts are static methods.
enum RecoveryScript {
  FORGOTTEN_ENTRY(3, RecoveryScript::forgetEntry),
  FORGOTTEN_TERM(3, group -> forgetTerm(group, () -> group.submitWrite(1, 1))),
  READ_ON_DEPOSED_LEADER(3, group -> forgetTerm(group, group.getMember(1)::startRead)),
  READ_ON_RECOVERING_VOTER(3, group -> forgetTerm(group, group.getMember(2)::startRead)),
  DEMOTION_BY_DEPOSED_LEADER(3, group -> forgetTerm(group, () -> demote(group, 3))),
  LATE_APPEND(4, RecoveryScript::deliverAppendLate),
  LATE_VOTE_REQUEST(4, RecoveryScript::deliverVoteRequestLate),
  LATE_ERASURE(4, RecoveryScript::eraseVoterDuringElection),
  REPEATED_CANDIDACY(3, RecoveryScript::repeatCandidacy),
  RESTARTS_AFTER_DEMOTION(3, RecoveryScript::restartAfterDemotion),
  OLD_AND_EMPTY_DISK(3, RecoveryScript::restoreOneDiskAndEmptyAnother),
  ERASED_VOTER(2, RecoveryScript::replaceErasedVoter);

  /** Outlasts an election and a lost quorum. */
  private static final long OBSERVATION_NANOS = 3 * SECOND;

  /** Outlasts a sync and a round trip, but no timeout. */
  private static final long DELIVERY_NANOS = 10 * MILLISECOND;

  private final int voterCount;
  private final Consumer<SimulatedGroup> script;

  RecoveryScript(int voterCount, Consumer<SimulatedGroup> script) {
    this.voterCount = voterCount;
    this.script = script;
  }

  /** Runs seeds for {@code simulation/run --mutations}, and prints the first that fails. */
  public static void main(String[] args) {
    long firstSeed = Long.parseLong(args[0]);
    for (long seed = firstSeed; seed < firstSeed + Long.parseLong(args[1]); seed++) {
      RecoveryScript script = values()[(int) (seed % values().length)];
      try {
        script.run(seed);
      } catch (AssertionError | RuntimeException e) {
        System.out.printf("FAILED seed=%d scenario=%s %s%n", seed, script, e);
        return;
      }
    }
  }

  void run(long seed) {
    SimulatedGroup group = SimulatedGroup.createIdle(seed, voterCount, 0);
    group.scheduler.runFor(SECOND);
    script.accept(group);
  }

  /** Member 2 forgets an entry that member 3 never had, while the leader is cut off. */
  private static void forgetEntry(SimulatedGroup group) {
    int writeCount = group.getMember(2).disk.getDurableWriteCount();
    group.partition(3);
    group.writeUntilReported(1);
    group.network.healLinks();
    group.partition(1);
    restore(group, 2, writeCount);
    group.scheduler.runFor(OBSERVATION_NANOS);
    require(
        Arrays.equals(group.getNode(3).getAwaitedVoters(), new long[] {1}),
        "memberId=3 does not wait for memberId=1");
    checkRecovery(group);
  }

  /** Member 2 forgets that member 3 has succeeded member 1, and then reaches only member 1. */
  private static void forgetTerm(SimulatedGroup group, Runnable action) {
    int writeCount = group.getMember(2).disk.getDurableWriteCount();
    group.partition(1);
    group.getMember(3).submit(RaftNode::campaign);
    group.writeUntilReported(3);
    group.network.healLinks();
    group.partition(3);
    require(group.getNode(1).isLeader(), "memberId=1 has noticed its successor");
    restore(group, 2, writeCount);
    action.run();
    group.scheduler.runFor(OBSERVATION_NANOS);
    checkRecovery(group);
  }

  /** Members 2 and 4 acknowledge one entry, before and after they elect a leader that lacks it. */
  private static void deliverAppendLate(SimulatedGroup group) {
    int secondWriteCount = group.getMember(2).disk.getDurableWriteCount();
    int fourthWriteCount = group.getMember(4).disk.getDurableWriteCount();
    List<Runnable> appends = group.network.recordDeliveries((_, toId, _) -> toId == 4);
    group.network.filter = (fromId, toId, _) -> fromId == 1 && toId != 2;
    group.submitWrite(1, 1);
    group.scheduler.runFor(DELIVERY_NANOS);
    Runnable append = appends.getFirst();
    group.getMember(1).pause();
    group.partition(1);
    restore(group, 2, secondWriteCount);
    group.writeUntilReported(2, 3, 4);
    group.waitUntil("recovery", () -> !group.getMember(2).hasLostState);

    group.network.healLinks();
    group.partition(1, 4);
    restore(group, 4, fourthWriteCount);
    append.run();
    group.scheduler.runFor(DELIVERY_NANOS);
    group.getMember(1).resume();
    group.scheduler.runFor(OBSERVATION_NANOS);
    checkRecovery(group);
  }

  /**
   * Members 2 and 4 vote for one candidate, before and after they commit an entry that it lacks.
   */
  private static void deliverVoteRequestLate(SimulatedGroup group) {
    int fourthWriteCount = group.getMember(4).disk.getDurableWriteCount();
    Runnable request = commitDuringElection(group);

    group.network.healLinks();
    group.partition(3, 4);
    restore(group, 4, fourthWriteCount);
    request.run();
    group.scheduler.runFor(DELIVERY_NANOS);
    group.network.healLinks();
    group.getMember(3).resume();
    group.scheduler.runFor(OBSERVATION_NANOS);
    checkRecovery(group);
  }

  /**
   * Member 3 forgets that it has led a term, and duplicates make it campaign in that term again.
   */
  private static void repeatCandidacy(SimulatedGroup group) {
    int writeCount = group.getMember(3).disk.getDurableWriteCount();
    List<Runnable> duplicates =
        group.network.recordDeliveries(
            (_, _, message) -> message instanceof TimeoutNow || message instanceof VoteGrant);
    group.network.filter = (fromId, _, message) -> fromId == 3 && message instanceof AppendRequest;
    group.getMember(1).submit(node -> node.transferLeadership(3));
    group.waitUntil("the transfer", () -> group.getNode(3).isLeader());
    group.scheduler.runFor(DELIVERY_NANOS);
    restore(group, 3, writeCount);
    List.copyOf(duplicates).forEach(Runnable::run);
    group.scheduler.runFor(DELIVERY_NANOS);
    checkRecovery(group);
  }

  /** As {@link #deliverVoteRequestLate}, but member 4 is erased instead. */
  private static void eraseVoterDuringElection(SimulatedGroup group) {
    var _ = commitDuringElection(group);
    group.getMember(4).crash();
    group.getMember(4).isErased = true;
    group.network.healLinks();
    group.getMember(3).resume();
    group.scheduler.runFor(OBSERVATION_NANOS);
    group.writeUntilReported(1, 2, 3);
  }

  /**
   * Pauses candidate 3 with the vote of member 2, which forgets it and commits an entry with
   * members 1 and 4. Returns the delivery of the vote request to member 4.
   */
  private static Runnable commitDuringElection(SimulatedGroup group) {
    int writeCount = group.getMember(2).disk.getDurableWriteCount();
    SimulatedNetwork.Filter isLate =
        (_, toId, message) ->
            toId == 4 && message instanceof VoteRequest request && !request.isPreVote();
    List<Runnable> requests = group.network.recordDeliveries(isLate);
    group.network.filter = isLate;
    group.partition(1);
    group.getMember(3).submit(RaftNode::campaign);
    group.scheduler.runFor(DELIVERY_NANOS);
    group.getMember(3).pause();
    group.network.healLinks();
    group.partition(3);
    restore(group, 2, writeCount);
    group.writeUntilReported(1);
    group.waitUntil("recovery", () -> !group.getMember(2).hasLostState);
    return requests.getFirst();
  }

  private static void restartAfterDemotion(SimulatedGroup group) {
    group.getMember(3).crash();
    demote(group, 3);
    group.scheduler.runFor(OBSERVATION_NANOS);
    group.getMembers().forEach(SimulatedMember::crash);
    group.getMember(1).restart();
    group.getMember(2).restart();
    group.writeUntilReported(1, 2);
    restore(group, 1, 0);
    group.writeUntilReported(1, 2);
  }

  /** Beyond the fault bound, the group must stop instead of losing the entry. */
  private static void restoreOneDiskAndEmptyAnother(SimulatedGroup group) {
    int writeCount = group.getMember(2).disk.getDurableWriteCount();
    group.partition(3);
    group.writeUntilReported(1);
    group.getMember(1).eraseDisk();
    group.network.healLinks();
    group.getMember(1).restart();
    group.getMember(1).submit(RaftNode::trustDisk);
    restore(group, 2, writeCount);
    group.scheduler.runFor(OBSERVATION_NANOS);
    require(group.findLeader().isEmpty(), "the group has a leader");
  }

  private static void replaceErasedVoter(SimulatedGroup group) {
    RaftNode survivor = group.getNode(1);
    group.getMember(2).crash();
    group.getMember(2).isErased = true;
    long reportedIndex = group.checker.getReportedIndex();
    group.submitWrite(1, 1);
    group.scheduler.runFor(OBSERVATION_NANOS);
    require(
        survivor.canReconfigure()
            && !survivor.isReadyLeader()
            && group.checker.getReportedIndex() == reportedIndex,
        "memberId=1 must lead without acknowledging a write");
    group.addMember(PersistentState.createEmpty());
    group.getMember(1).submit(node -> node.proposeConfiguration(new long[] {1, 2}, new long[] {3}));
    group.waitUntil("the copy", () -> survivor.isCaughtUp(3));
    group.getMember(1).submit(node -> node.proposeConfiguration(new long[] {1, 2, 3}, new long[0]));
    group.writeUntilReported(1);
  }

  private static void demote(SimulatedGroup group, long memberId) {
    long[] demoted = {memberId};
    group
        .getMember(1)
        .submit(
            node ->
                require(
                    node.proposeConfiguration(new long[] {1, 2}, demoted, demoted),
                    "the demotion was refused"));
  }

  private static void restore(SimulatedGroup group, long memberId, int writeCount) {
    group.getMember(memberId).rollBack(writeCount);
    group.getMember(memberId).restart();
  }

  private static void checkRecovery(SimulatedGroup group) {
    group.network.healLinks();
    group.writeUntilReported(
        group.getMembers().stream().mapToLong(member -> member.memberId).toArray());
    group.getMembers().forEach(member -> group.readUntilReady(member.memberId));
    group.waitUntilIdle();
  }
}
