package dev.coppice.raft;

import static dev.coppice.raft.SafetyChecker.require;
import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.PersistentState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One group in virtual time. Member ids count from 1, voters first; the seed fixes the run. */
final class SimulatedGroup {
  private static final long PROGRESS_TIMEOUT_NANOS = 30 * SECOND;

  final Scheduler scheduler = new Scheduler();
  final SafetyChecker checker = new SafetyChecker();
  final RandomGenerator random;
  final RaftOptions options;
  final SimulatedNetwork network;

  /** The messages that were not deferrable. */
  long urgentMessageCount;

  /** The {@link ProbedRead}s that have reached a majority. */
  long probedReadCount;

  long snapshotDurationNanos = 20 * MILLISECOND;

  private final List<SimulatedMember> members = new ArrayList<>();
  private final Map<Event, Long> stoppedNodeCounts = new EnumMap<>(Event.class);

  /** Bootstraps the voters. */
  SimulatedGroup(long seed, RaftOptions options, int voterCount, int learnerCount) {
    this.options = options;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random);
    Configuration configuration =
        new Configuration(
            1,
            LongStream.rangeClosed(1, voterCount).toArray(),
            LongStream.rangeClosed(voterCount + 1, (long) voterCount + learnerCount).toArray());
    for (long memberId : configuration.getMembers()) {
      addMember(
          configuration.isVoter(memberId)
              ? PersistentState.createBootstrap(configuration)
              : PersistentState.createEmpty());
    }
  }

  /** Returns a group with default options that member 1 leads and that has become idle. */
  static SimulatedGroup createIdle(long seed, int voterCount, int learnerCount) {
    return createIdle(seed, RaftOptions.createDefault(), voterCount, learnerCount);
  }

  static SimulatedGroup createIdle(
      long seed, RaftOptions options, int voterCount, int learnerCount) {
    SimulatedGroup group = new SimulatedGroup(seed, options, voterCount, learnerCount);
    group.getMember(1).submit(RaftNode::campaign);
    group.waitUntilIdle();
    return group;
  }

  SimulatedMember addMember(PersistentState state) {
    members.add(new SimulatedMember(members.size() + 1L, state, this));
    return members.getLast();
  }

  SimulatedMember getMember(long memberId) {
    return members.get((int) memberId - 1);
  }

  RaftNode getNode(long memberId) {
    return getMember(memberId).node;
  }

  List<SimulatedMember> getMembers() {
    return members;
  }

  /** Returns a random member, preferring those that have not stopped after their removal. */
  long pickMemberId() {
    SimulatedMember member = members.get(random.nextInt(members.size()));
    return member.isRemoved() ? pickMemberId() : member.memberId;
  }

  /** Returns the running leader with the highest term. */
  Optional<SimulatedMember> findLeader() {
    return members.stream()
        .filter(member -> member.isRunning() && member.node.isLeader())
        .max(Comparator.comparingLong(member -> member.node.getTerm()));
  }

  void send(long fromId, long toId, RaftMessage message, boolean isDeferrable) {
    urgentMessageCount += isDeferrable ? 0 : 1;
    require(fromId != toId, "memberId=%d sent %s to itself", fromId, message);
    if (message instanceof AppendRequest request) {
      checker.checkLogMatching(request);
    }
    network.send(
        fromId, toId, message, () -> getMember(toId).submit(node -> node.step(fromId, message)));
  }

  /** Drops all messages between the given members and the others. */
  void partition(long... memberIds) {
    for (long insideId : memberIds) {
      for (SimulatedMember other : members) {
        if (LongStream.of(memberIds).noneMatch(id -> id == other.memberId)) {
          network.getLink(insideId, other.memberId).isBlocked = true;
          network.getLink(other.memberId, insideId).isBlocked = true;
        }
      }
    }
  }

  /** Proposes on a ready leader and probes on any other member, as a host does for a write. */
  void submitWrite(long memberId, int sizeBytes) {
    getMember(memberId)
        .submit(
            node -> {
              if (node.isReadyLeader()) {
                node.propose(new byte[sizeBytes]);
              } else {
                node.probeLeader();
              }
            });
  }

  /** Retries a write at the given members until a new entry is reported. Returns the duration. */
  long writeUntilReported(long... memberIds) {
    long startNanos = scheduler.getNowNanos();
    long lastIndex =
        members.stream()
            .filter(SimulatedMember::isRunning)
            .mapToLong(member -> member.node.getCommitIndex())
            .reduce(checker.getAppliedIndex(), Math::max);
    do {
      require(
          scheduler.getNowNanos() - startNanos < PROGRESS_TIMEOUT_NANOS,
          "no index after %d was reported",
          lastIndex);
      for (long memberId : memberIds) {
        submitWrite(memberId, 1);
      }
    } while (!scheduler.runUntil(() -> checker.getReportedIndex() > lastIndex, 50 * MILLISECOND));
    return scheduler.getNowNanos() - startNanos;
  }

  /** Returns the duration of a linearizable read. */
  long readUntilReady(long memberId) {
    SimulatedMember member = getMember(memberId);
    member.startRead();
    return waitUntil("read on memberId=" + memberId, () -> !member.hasPendingReads());
  }

  void waitUntilIdle() {
    waitUntil("quiescence", scheduler::isIdle);
  }

  /** Returns the virtual time until {@code condition} holds. */
  long waitUntil(String description, BooleanSupplier condition) {
    long startNanos = scheduler.getNowNanos();
    require(scheduler.runUntil(condition, PROGRESS_TIMEOUT_NANOS), "timeout: %s", description);
    return scheduler.getNowNanos() - startNanos;
  }

  String describeMembers() {
    return members.stream()
        .map(
            member ->
                "memberId=%d isRunning=%b hasLostState=%b %s term=%d leaderId=%d commitIndex=%d lastIndex=%d %s"
                    .formatted(
                        member.memberId,
                        member.isRunning(),
                        member.hasLostState,
                        member.node.getRecoveryState(),
                        member.node.getTerm(),
                        member.node.getLeaderId(),
                        member.node.getCommitIndex(),
                        member.node.getLastIndex(),
                        member.node.getConfiguration()))
        .collect(Collectors.joining("\n"));
  }

  void addCounts(RaftCounters counters) {
    for (Event event : Event.values()) {
      stoppedNodeCounts.merge(event, counters.getCount(event), Long::sum);
    }
  }

  /** Returns the total over all nodes, including those that crashed. */
  long getCount(Event event) {
    return stoppedNodeCounts.getOrDefault(event, 0L)
        + members.stream()
            .filter(SimulatedMember::isRunning)
            .mapToLong(member -> member.node.getCounters().getCount(event))
            .sum();
  }
}
