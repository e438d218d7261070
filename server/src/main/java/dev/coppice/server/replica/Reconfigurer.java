package dev.coppice.server.replica;

import static dev.coppice.server.replica.MemberIds.append;
import static dev.coppice.server.replica.MemberIds.contains;
import static dev.coppice.server.replica.MemberIds.remove;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.replica.disk.StalledNodes;
import dev.coppice.server.replica.restart.PeerLinks;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a group's membership to a target, one safe change at a time, on the leader. */
final class Reconfigurer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconfigurer.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** A voter that answers probes for this long has a working replica. */
  private static final long PROBE_NANOS = SECONDS.toNanos(2);

  /** With fewer voters, one lost disk stops a group permanently. */
  private static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  private static final long NO_PROBE = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final PeerContacts contacts;
  private final PeerLinks links;
  private final StalledNodes stalledNodes;
  private final Replica replica;
  private final Reconfigure target;
  private final Runnable onDone;
  private final long startNanos;

  /** The voters that were offered the leadership. Each transfer that fails delays proposals. */
  private final LongSet offeredVoters = new LongOpenHashSet(0);

  /** A transfer confirms its target and then waits for its election, each within one timeout. */
  private final long transferTimeoutNanos;

  private long transferDeadlineNanos;

  /** When the next removal of a voter became due. */
  private long removalProbeNanos = NO_PROBE;

  private boolean isCancelled;

  Reconfigurer(ReplicaSet owner, Replica replica, Reconfigure target, Runnable onDone) {
    NodeContext context = owner.context;
    contacts = owner.getContacts();
    links = owner.getLinks();
    stalledNodes = owner.getStalledNodes();
    scheduler = context.scheduler();
    map = context.map();
    this.replica = replica;
    this.target = target;
    this.onDone = onDone;
    startNanos = scheduler.nanoTime();
    transferTimeoutNanos = 2 * context.tuning().raft().maxElectionTimeoutNanos();
  }

  void start() {
    scheduler.defer(this::poll);
  }

  boolean hasTargetVoters(long[] nodeIds) {
    return Arrays.equals(nodeIds, target.voterNodeIds());
  }

  /** Returns whether the node is to become a voter of a group that keeps no learner. */
  boolean isPacedCopy(long nodeId) {
    return target.learnerNodeIds().length == 0
        && !contains(
            Ids.getNodeIds(replica.getRaft().getConfiguration().getNominalVoters()), nodeId);
  }

  void cancel() {
    isCancelled = true;
  }

  private void poll() {
    if (isCancelled) {
      return;
    }
    if (target.voterNodeIds().length == 0
        || scheduler.nanoTime() - startNanos > TIMEOUT_NANOS
        || takeStep(replica.getRaft())) {
      onDone.run();
    } else {
      scheduler.schedule(POLL_INTERVAL_NANOS, this::poll);
    }
  }

  /** Starts the next change, if one is possible now. Returns true once nothing is left to try. */
  private boolean takeStep(RaftNode raft) {
    Configuration current = raft.getConfiguration();
    if (!raft.canReconfigure()) {
      return false;
    }
    if (!canCreateMembers(current, target)) {
      LOGGER.error(
          "{} cannot add a member after {} changes of its membership",
          Ids.formatGroup(replica.getGroupId()),
          current.version());
      return true;
    }
    long[] learners = getTargetLearners(current);
    if (!Arrays.equals(learners, current.learners())) {
      proposeConfiguration(current.voters(), learners);
      return false;
    }
    long[] newVoters =
        Arrays.stream(learners)
            .filter(learner -> isTargetVoter(learner) && !current.isDemoted(learner))
            .toArray();
    for (long learner : newVoters) {
      if (raft.isCaughtUp(learner)) {
        proposeConfiguration(append(current.voters(), learner), remove(learners, learner));
        return false;
      }
    }
    if (newVoters.length > 0) {
      return false;
    }
    // Absent voters go first and the leader last, so that each step keeps a working majority.
    Optional<Long> surplusVoter =
        Arrays.stream(current.getNominalVoters())
            .filter(voter -> !isTargetVoter(voter))
            .boxed()
            .min(
                Comparator.comparing((Long voter) -> voter == raft.getMemberId())
                    .thenComparing(current::isVoter)
                    .thenComparing(raft::isResponsive));
    if (surplusVoter.isPresent() && isNeededForRedundancy(raft, current, surplusVoter.get())) {
      // The order rests on old reports, unless the probe shows that the voter is absent.
      replica.updateRaft(RaftNode::probeLeader);
      return scheduler.nanoTime() - startNanos > PROBE_NANOS;
    }
    if (surplusVoter.isPresent() && surplusVoter.get() != raft.getMemberId()) {
      removeVoter(raft, current, surplusVoter.get());
      return false;
    }
    long preferredLeader = target.leaderNodeId();
    if (surplusVoter.isEmpty()
        && (preferredLeader == 0 || preferredLeader == Ids.getNodeId(raft.getMemberId()))) {
      return true;
    }
    if (scheduler.nanoTime() < transferDeadlineNanos) {
      return false;
    }
    if (surplusVoter.isEmpty()) {
      if (!Arrays.stream(current.getMembers()).allMatch(raft::isResponsive)
          || links.hasReportedCut(preferredLeader, replica.getVoterNodeIds())) {
        return true;
      }
      // A failure unbalances the leaders, so the planner orders transfers before it knows of it. A
      // transfer to the failed member would take place at its return, when it is slowest.
      if (probeMembers(current.getMembers(), startNanos).length < current.getMembers().length) {
        return false;
      }
    }
    boolean isTransferring =
        offerLeadership(voter -> Ids.getNodeId(voter) == preferredLeader)
            || (surplusVoter.isPresent() && offerLeadership(this::isTargetVoter));
    // A voter whose disk is full, or that is stopping, responds but never takes over.
    return !isTransferring && !offeredVoters.isEmpty();
  }

  /** Returns the members that were heard from after {@code sinceNanos}, and probes the others. */
  private long[] probeMembers(long[] members, long sinceNanos) {
    long elapsedNanos = scheduler.nanoTime() - sinceNanos;
    var activeMembers = new LongArrayList();
    for (long member : members) {
      if (contacts.isActive(Ids.getNodeId(member), elapsedNanos)) {
        activeMembers.add(member);
      } else {
        replica.updateRaft(raft -> raft.probeMember(member));
      }
    }
    return activeMembers.toLongArray();
  }

  private boolean offerLeadership(LongPredicate isEligible) {
    // A leader that leaves the group must hand over even if every sync outlasts the timeout.
    RaftNode raft = replica.getRaft();
    boolean requiresSync =
        isTargetVoter(raft.getMemberId())
            && Arrays.stream(replica.getVoterNodeIds()).anyMatch(stalledNodes::hasRecentStall);
    long successor =
        transferLeadership(
            replica,
            voter -> isEligible.test(voter) && !offeredVoters.contains(voter),
            requiresSync);
    if (successor != 0) {
      offeredVoters.add(successor);
      transferDeadlineNanos = scheduler.nanoTime() + transferTimeoutNanos;
    }
    return successor != 0;
  }

  /**
   * Starts a transfer to the most advanced eligible voter, and returns it; 0 if none responds.
   * Voters with fewer failed transfers come first, because one whose disk is full responds but
   * never takes over.
   *
   * <p>With {@code requiresSync}, the transfer times out unless the successor and a majority sync a
   * new empty entry. Otherwise it could depose a leader that serves reads while no vote can be
   * stored.
   */
  static long transferLeadership(Replica replica, LongPredicate isEligible, boolean requiresSync) {
    RaftNode raft = replica.getRaft();
    Optional<Long> successor =
        Arrays.stream(raft.getConfiguration().voters())
            .filter(
                voter ->
                    voter != raft.getMemberId()
                        && isEligible.test(voter)
                        && raft.isResponsive(voter))
            .boxed()
            .max(
                Comparator.<Long>comparingInt(raft::getFailedTransferCount)
                    .reversed()
                    .thenComparingLong(raft::getMatchIndex));
    if (requiresSync && successor.isPresent() && raft.isReadyLeader() && !raft.isTransferring()) {
      replica.updateRaft(node -> node.propose(new byte[0]));
    }
    successor.ifPresent(voter -> replica.updateRaft(node -> node.transferLeadership(voter)));
    return successor.orElse(0L);
  }

  private boolean isNeededForRedundancy(RaftNode raft, Configuration current, long voter) {
    NodeRecord node = map.getNode(Ids.getNodeId(voter));
    int voterCount = current.getNominalVoters().length;
    // A sole voter would acknowledge writes that have one copy.
    return voterCount <= 2
        || (voterCount <= MIN_REDUNDANT_VOTER_COUNT
            && raft.isCaughtUp(voter)
            && node != null
            && node.state() == NodeState.UP);
  }

  /**
   * Makes the voter a learner, which the next step removes unless the target has it. A majority of
   * the others must first answer a probe: the voters of an idle group seem responsive for seconds
   * after they have failed.
   */
  private void removeVoter(RaftNode raft, Configuration current, long voter) {
    long[] voters = remove(current.voters(), voter);
    long[] learners = remove(current.learners(), voter);
    if (removalProbeNanos == NO_PROBE) {
      removalProbeNanos = scheduler.nanoTime();
    }
    long[] probedVoters = probeMembers(voters, removalProbeNanos);
    if (current.isDemoted(voter)
        || Arrays.stream(probedVoters).filter(raft::isResponsive).count()
            > (current.getNominalVoters().length - 1) / 2) {
      removalProbeNanos = NO_PROBE;

      replica.updateRaft(
          node ->
              node.proposeConfiguration(
                  voters, append(learners, voter), remove(current.demotedVoters(), voter)));
    }
  }

  /** Returns whether a member id is left for each node of {@code target} that needs one. */
  static boolean canCreateMembers(Configuration current, Reconfigure target) {
    return current.version() < Ids.MAX_INCARNATION || findNewNodeIds(current, target).length == 0;
  }

  private static long[] findNewNodeIds(Configuration current, Reconfigure target) {
    var memberNodeIds = new LongOpenHashSet(Ids.getNodeIds(current.getMembers()));
    return LongStream.concat(
            Arrays.stream(target.voterNodeIds()), Arrays.stream(target.learnerNodeIds()))
        .filter(memberNodeIds::add)
        .toArray();
  }

  /** Returns the learners that stay, then a new member for each target node that has none. */
  private long[] getTargetLearners(Configuration current) {
    LongStream newMembers =
        Arrays.stream(findNewNodeIds(current, target))
            .map(nodeId -> Ids.createMemberId(nodeId, current.version() + 1));
    return LongStream.concat(
            Arrays.stream(current.learners())
                .filter(learner -> isTargetMember(learner) || current.isDemoted(learner)),
            newMembers)
        .toArray();
  }

  private void proposeConfiguration(long[] voters, long[] learners) {
    replica.updateRaft(
        raft ->
            raft.proposeConfiguration(voters, learners, raft.getConfiguration().demotedVoters()));
  }

  private boolean isTargetVoter(long memberId) {
    return contains(target.voterNodeIds(), Ids.getNodeId(memberId));
  }

  private boolean isTargetMember(long memberId) {
    return isTargetVoter(memberId) || contains(target.learnerNodeIds(), Ids.getNodeId(memberId));
  }
}
