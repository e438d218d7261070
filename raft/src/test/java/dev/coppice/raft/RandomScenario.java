package dev.coppice.raft;

import static dev.coppice.raft.SafetyChecker.require;
import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;

import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.PersistentState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * One seeded run: load under random faults, then progress after healing, progress with one faulty
 * member, and quiescence. The seed also selects the options and the mix of faults.
 */
final class RandomScenario {
  private static final long FAULT_PHASE_NANOS = 20 * SECOND;
  private static final int MAX_MEMBER_COUNT = 8;

  final SimulatedGroup group;

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final boolean isMembershipChanging;

  /** The fault bound: how many members may have lost state and not yet recovered. */
  private final int maxLostCount;

  private boolean isFaultPhase = true;

  /** Members keep their intact indexes from some time on, and move between machines. */
  private final boolean hasIntactIndexes;

  RandomScenario(long seed, boolean hasIntactIndexes) {
    this.hasIntactIndexes = hasIntactIndexes;
    random = new SplittableRandom(seed).split();
    group =
        new SimulatedGroup(
            seed,
            drawOptions(),
            (int) chooseElement(1, 2, 3, 3, 3, 4, 5),
            (int) chooseElement(0, 0, 1, 3));
    scheduler = group.scheduler;
    network = group.network;
    isMembershipChanging = random.nextInt(3) > 0;
    int voterCount = group.getNode(1).getConfiguration().voters().length;
    maxLostCount =
        random.nextInt(3) == 0 ? 0 : Math.min(voterCount / 2, isMembershipChanging ? 1 : 2);
    network.latencyNanos = chooseElement(0, 0, 0, 5, 50) * MILLISECOND;
    network.lossProbability = chooseElement(0, 0, 2, 20) / 100.0;
    network.duplicationProbability = chooseElement(0, 2, 20) / 100.0;
    network.reorderProbability = chooseElement(0, 2, 30) / 100.0;
    network.maxReorderDelayNanos = chooseElement(2, 100, 3000) * MILLISECOND;
    group.snapshotDurationNanos = chooseElement(1, 50, 1000) * MILLISECOND;
    group.getMembers().forEach(this::installCallbackHook);
  }

  void run() {
    group.getMember(1).submit(RaftNode::campaign);
    repeat(chooseElement(4, 20, 200) * MILLISECOND, this::submitLoad);
    repeat(chooseElement(100, 400, 1500) * MILLISECOND, this::injectFault);
    repeat(chooseElement(30, 300, 2000) * MILLISECOND, this::administerGroup);
    if (hasIntactIndexes) {
      repeat(chooseElement(10, 1000) * MILLISECOND, () -> pickTarget().keepIntactIndex());
      repeat(chooseElement(200, 1000) * MILLISECOND, this::changeMachine);
    }
    repeat(
        2 * SECOND, () -> pickTarget().setClockRate(chooseElement(5, 50, 100, 200, 1000) / 100.0));
    scheduler.runFor(FAULT_PHASE_NANOS);
    isFaultPhase = false;
    healFaults();
    checkConvergence();
    checkProgressWithFaultyMember();
    healFaults();
    checkConvergence();
  }

  private RaftOptions drawOptions() {
    long appendBytes = chooseElement(1, 500, 100_000);
    long retainedBytes = chooseElement(0, 1000, 1_000_000);
    return RaftOptions.createDefault()
        .withByteLimits(
            appendBytes,
            appendBytes * chooseElement(1, 8) + 2000,
            retainedBytes,
            retainedBytes + chooseElement(0, 100_000));
  }

  private void repeat(long meanIntervalNanos, Runnable action) {
    scheduler.schedule(
        (long) (random.nextExponential() * meanIntervalNanos),
        () -> {
          if (isFaultPhase) {
            action.run();
            repeat(meanIntervalNanos, action);
          }
        });
  }

  private void installCallbackHook(SimulatedMember member) {
    member.callbackHook =
        () -> {
          switch (isFaultPhase ? random.nextInt(60) : -1) {
            case 0 -> member.startRead();
            case 1 -> group.submitWrite(member.memberId, 1);
            case 2 -> member.writeCheckpoint();
            default -> {}
          }
        };
  }

  private void submitLoad() {
    SimulatedMember member = group.getMember(group.pickMemberId());
    if (random.nextBoolean()) {
      long memberId = pickTarget().memberId;
      for (long i = chooseElement(1, 1, 1, 5); i > 0; i--) {
        group.submitWrite(memberId, random.nextInt(1, 200));
      }
    } else if (random.nextBoolean()) {
      var read = new ProbedRead(group, member.memberId);
      for (int count = 0; count < 4 && read.isStarted(); count++) {
        read.sendProbe(group.pickMemberId());
      }
    } else if (random.nextInt(10) > 0) {
      member.startRead();
    } else {
      member.cancelReads();
    }
  }

  private void injectFault() {
    SimulatedMember member = pickTarget();
    long otherId = group.pickMemberId();
    long durationNanos = random.nextLong(chooseElement(5, 500, 4000) * MILLISECOND);
    switch (random.nextInt(maxLostCount > 0 ? 16 : 12)) {
      case 0, 1 -> crashTemporarily(member, durationNanos);
      case 2 -> {
        member.pause();
        scheduler.schedule(durationNanos, member::resume);
      }
      case 3 -> group.partition(member.memberId);
      case 4 -> group.partition(member.memberId, otherId);
      case 5 -> blockRandomLinks(member.memberId);
      case 6 -> network.getLink(otherId, member.memberId).delayNanos = durationNanos;
      case 7 -> {
        member.disk.delayNanos = durationNanos / 4;
        scheduler.schedule(durationNanos, () -> member.disk.delayNanos = 0);
      }
      case 8 -> {
        if (random.nextInt(4) == 0) {
          group.getMembers().forEach(each -> crashTemporarily(each, durationNanos));
        }
      }
      case 12, 13, 14, 15 -> loseState(member, durationNanos);
      default -> network.healLinks();
    }
  }

  private void changeMachine() {
    SimulatedMember member = pickTarget();
    crashTemporarily(member, random.nextLong(chooseElement(5, 500) * MILLISECOND));
    switch (random.nextInt(5)) {
      case 0 -> member.reboot();
      case 1 -> member.moveToCopy();
      default -> {
        if (mayLoseState(member)) {
          member.returnToOtherMachine();
        }
      }
    }
  }

  private boolean mayLoseState(SimulatedMember member) {
    return member.hasLostState
        || group.getMembers().stream().filter(other -> other.hasLostState).count() < maxLostCount;
  }

  /** Empties the member's disk, or restores any of its earlier states. */
  private void loseState(SimulatedMember member, long durationNanos) {
    if (!mayLoseState(member)) {
      return;
    }
    crashTemporarily(member, durationNanos);
    int writeCount = member.disk.getDurableWriteCount();
    if (random.nextInt(5) == 0) {
      member.eraseDisk();
    } else {
      member.rollBack(
          writeCount
              - random.nextInt(Math.min(writeCount, (int) chooseElement(3, 20, 100_000)) + 1));
    }
  }

  private void crashTemporarily(SimulatedMember member, long durationNanos) {
    member.crash();
    scheduler.schedule(durationNanos, () -> restartMember(member));
    if (random.nextBoolean()) {
      for (SimulatedMember other : group.getMembers()) {
        if (other.node.getLeaderId() == member.memberId) {
          other.submit(RaftNode::suspectLeader);
        }
      }
    }
  }

  private void restartMember(SimulatedMember member) {
    if (!member.isRunning()) {
      member.restart();
      if (random.nextBoolean()) {
        member.submit(RaftNode::probeLeader);
      }
    }
  }

  private void blockRandomLinks(long memberId) {
    long outgoingPercent = chooseElement(0, 50, 100);
    long incomingPercent = chooseElement(0, 50, 100);
    for (SimulatedMember other : group.getMembers()) {
      network.getLink(memberId, other.memberId).isBlocked |= random.nextInt(100) < outgoingPercent;
      network.getLink(other.memberId, memberId).isBlocked |= random.nextInt(100) < incomingPercent;
    }
  }

  private void administerGroup() {
    SimulatedMember member = pickTarget();
    long otherId = group.pickMemberId();
    switch (random.nextInt(8)) {
      case 0 -> member.submit(node -> node.transferLeadership(otherId));
      case 1 -> group.getMember(otherId).writeCheckpoint();
      case 2 -> member.submit(random.nextBoolean() ? RaftNode::suspectLeader : RaftNode::campaign);
      default -> member.submit(this::changeMembership);
    }
  }

  private void changeMembership(RaftNode node) {
    if (!isMembershipChanging || !isFaultPhase || !node.isReadyLeader()) {
      return;
    }
    Configuration configuration = node.getConfiguration();
    long[] memberIds = configuration.getMembers();
    long memberId = chooseElement(memberIds);
    long[] voters = removeId(configuration.voters(), memberId);
    long[] learners = removeId(configuration.learners(), memberId);
    int change = random.nextInt(6);
    if (change < 2 && maxLostCount > 0 && voters.length < 2) {
      return;
    }
    switch (change) {
      case 0 -> node.proposeConfiguration(voters, learners);
      case 1 -> node.proposeConfiguration(voters, addId(learners, memberId));
      case 2, 3, 4 -> node.proposeConfiguration(addId(voters, memberId), learners);
      default -> {
        long[] extendedLearners = addId(configuration.learners(), group.getMembers().size() + 1L);
        if (memberIds.length < MAX_MEMBER_COUNT
            && node.proposeConfiguration(configuration.voters(), extendedLearners)) {
          installCallbackHook(group.addMember(PersistentState.createEmpty()));
        }
      }
    }
  }

  private void healFaults() {
    network.healLinks();
    network.lossProbability = 0;
    network.reorderProbability = 0;
    network.duplicationProbability = 0;
    for (SimulatedMember member : group.getMembers()) {
      member.disk.delayNanos = 0;
      member.resetClockRate();
      restartMember(member);
      member.resume();
      member.cancelReads();
    }
  }

  /** Stops the former members that no member can tell of their removal, as the host must. */
  private void stopOrphans() {
    Configuration committed = group.checker.getCommittedConfiguration();
    for (SimulatedMember member : group.getMembers()) {
      long[] knownVoters = member.node.getConfiguration().voters();
      if (!committed.contains(member.memberId)
          && knownVoters.length > 0
          && (member.node.isRecovering()
              || LongStream.of(knownVoters).noneMatch(committed::contains))) {
        member.crash();
      }
    }
  }

  /**
   * An empty voter and restarted ones can wait for an operator, who knows which disks are intact.
   */
  private void releaseWaitingGroup() {
    List<SimulatedMember> running =
        group.getMembers().stream().filter(SimulatedMember::isRunning).toList();
    if (running.stream()
            .anyMatch(
                member ->
                    member.node.getRecoveryState() == RecoveryState.EMPTY && member.hasLostState)
        && running.stream().anyMatch(member -> member.node.getAwaitedVoters().length > 0)) {
      running.stream()
          .filter(member -> !member.hasLostState)
          .forEach(member -> member.submit(RaftNode::trustDisk));
      scheduler.runUntil(scheduler::isIdle, 10 * SECOND);
    }
  }

  /** Tells the leader of the members that have not found it, as their hosts must. */
  private void announceRecoveringMembers() {
    for (SimulatedMember member : group.getMembers()) {
      if (member.node.isRecovering()) {
        group
            .findLeader()
            .ifPresent(leader -> leader.submit(node -> node.probeMember(member.memberId)));
      }
    }
  }

  private void checkConvergence() {
    scheduler.runUntil(scheduler::isIdle, 10 * SECOND);
    releaseWaitingGroup();
    stopOrphans();
    announceRecoveringMembers();
    group.waitUntilIdle();
    group.writeUntilReported(
        group.getMembers().stream().mapToLong(member -> member.memberId).toArray());
    group.waitUntilIdle();
    for (long memberId : group.checker.getCommittedConfiguration().getMembers()) {
      long appliedIndex = group.getNode(memberId).getAppliedIndex();
      require(
          appliedIndex == group.checker.getAppliedIndex(),
          "memberId=%d is idle at appliedIndex=%d",
          memberId,
          appliedIndex);
      group.readUntilReady(memberId);
      var read =
          new ProbedRead(group, memberId)
              .probeMembers(group.getNode(memberId).getConfiguration().voters());
      require(read.isReady(), "memberId=%d cannot read by probes", memberId);
    }
    group.waitUntilIdle();
  }

  /** One member's demand must be enough when a voter fails, or only sends, or only receives. */
  private void checkProgressWithFaultyMember() {
    Configuration configuration = group.checker.getCommittedConfiguration();
    if (configuration.voters().length < 3) {
      return;
    }
    long faultyId =
        random.nextBoolean() ? pickTarget().memberId : chooseElement(configuration.voters());
    long[] healthyIds = removeId(configuration.getMembers(), faultyId);
    long direction = chooseElement(-1, 0, 1);
    network.filter =
        (fromId, toId, _) ->
            (fromId == faultyId && direction <= 0) || (toId == faultyId && direction >= 0);
    group.submitWrite(faultyId, 1);
    group.getMember(faultyId).startRead();
    group.readUntilReady(chooseElement(healthyIds));
    group.writeUntilReported(healthyIds);
    network.healLinks();
    blockRandomLinks(faultyId);
    group.writeUntilReported(configuration.voters());
  }

  /** Returns the leader or, half of the time, a random member. */
  private SimulatedMember pickTarget() {
    SimulatedMember member = group.getMember(group.pickMemberId());
    return random.nextBoolean() ? group.findLeader().orElse(member) : member;
  }

  private long chooseElement(long... values) {
    return values[random.nextInt(values.length)];
  }

  private static long[] addId(long[] memberIds, long memberId) {
    return LongStream.concat(LongStream.of(memberIds), LongStream.of(memberId)).toArray();
  }

  private static long[] removeId(long[] memberIds, long memberId) {
    return LongStream.of(memberIds).filter(id -> id != memberId).toArray();
  }
}
