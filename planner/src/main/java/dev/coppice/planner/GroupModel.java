package dev.coppice.planner;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;

import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one Raft group, and the policies' memory of it. */
final class GroupModel {
  final long id;

  /**
   * The version of the placement, or -1 for the new cell of a split until its placement arrives.
   */
  long placementVersion = -1;

  long lastPlacedRound;
  Membership members = Membership.EMPTY;

  /** The members once the operations in flight have completed. */
  Membership target = Membership.EMPTY;

  // The operations in flight. Only a repair or new read replicas overlap with a handoff.
  @Nullable PendingReconfiguration reconfiguration;
  @Nullable PendingHandoff handoff;

  // Derived from the reports in every round.
  @Nullable NodeModel leader;
  @Nullable LeaderReport leaderReport;
  long pointCount;
  int leafCount;
  double scanRate;

  /** The cores that the offered scans need. */
  double scanCores;

  double writeRate;
  int servingCount;

  /** What the writes cost the cheapest replica, and the leader. */
  double writeCores;

  double leaderWriteCores;

  /** The latest prediction of a leader. It outlasts an election, which an overload can cause. */
  int maxMemberCount = Integer.MAX_VALUE;

  /** {@link #scanCores}, averaged over the settle time. */
  double steadyCores;

  final CoVisits coVisits = new CoVisits();

  /** The storage that a replica of this cell is expected to need, in units of maxCellSize. */
  double weight;

  /** The node that is counted as the leader in the nodes' totals. */
  @Nullable NodeModel targetLeader;

  // History.
  long peakPointCount;
  boolean isPlanned;

  /**
   * When the cell was last split or first seen or, if it is planned, when the import last
   * progressed.
   */
  long lastSplitNanos;

  long lastProbeNanos = ClusterModel.NEVER;
  final Long2LongMap departureNanosByNodeId = new Long2LongArrayMap();
  final Backoff reconfigureBackoff = new Backoff();
  final Backoff repairBackoff = new Backoff();
  final Backoff splitBackoff = new Backoff();
  final Backoff mergeBackoff = new Backoff();
  final ConditionTimer unsplittableTimer = new ConditionTimer();
  final ConditionTimer writeLoadTimer = new ConditionTimer();
  final ConditionTimer mergeTimer = new ConditionTimer();

  final TreePolicy.History treeHistory = new TreePolicy.History();
  @Nullable PlanPosition planPosition;

  /** The demand that the read replicas were added for, or the highest since. */
  double provisionedCores;

  /** For how long the read replicas have been too many. */
  final ConditionTimer surplusTimer = new ConditionTimer();

  private long highestTerm;

  GroupModel(long id, long nowNanos) {
    this.id = id;
    lastSplitNanos = nowNanos;
  }

  boolean isCell() {
    return Ids.isCell(id);
  }

  int getDesiredVoterCount() {
    return isCell() ? CELL_VOTER_COUNT : METADATA_VOTER_COUNT;
  }

  int getPlannedCellCount() {
    return leaderReport == null ? 1 : leaderReport.plannedCellCount();
  }

  boolean isLeaderBusy() {
    return leaderReport != null && leaderReport.isBusy();
  }

  /** Returns whether the group could start an operation now. */
  boolean isReady() {
    return isIdle() && !isLeaderBusy() && members.hasLiveMajority();
  }

  /** Returns whether no operation in flight involves the group. */
  boolean isIdle() {
    return reconfiguration == null && handoff == null;
  }

  boolean isAddingReadReplicas() {
    return reconfiguration != null && reconfiguration.kind == EventKind.ADD_READ_REPLICA;
  }

  /** Returns whether the cell is the recipient of a split or merge in flight. */
  boolean isReceiving() {
    return handoff != null && equals(handoff.recipient);
  }

  boolean isRepairing() {
    return reconfiguration != null && reconfiguration.priority == Priority.REPAIR;
  }

  boolean canStartHandoff() {
    return handoff == null
        && (reconfiguration == null || (isAddingReadReplicas() && !isRepairing()));
  }

  /** Returns the demand up to what the members can serve. Beyond that it is an extrapolation. */
  double getServableCores() {
    return Math.min(scanCores, members.getSize() * members.getMember(0).node.getCores());
  }

  /** Returns whether the demand is under half of what the read replicas were added for. */
  boolean hasLostDemand() {
    return 2 * scanCores < provisionedCores;
  }

  /** Returns whether the group could start an operation, and all of its members are serving. */
  boolean isReadyAndHealthy() {
    return isIdle() && !isLeaderBusy() && servingCount > 0 && servingCount == members.getSize();
  }

  void setMembers(Membership newMembers, long nowNanos) {
    members
        .streamMembers()
        .filter(member -> !newMembers.includes(member.node))
        .forEach(
            member -> {
              member.report = null;
              departureNanosByNodeId.put(member.node.id, nowNanos);
            });
    members.voters().forEach(voter -> voter.isDemoted = false);
    members = newMembers;
    // The target of a split's new cell includes read replicas that its placement does not list yet.
    if (reconfiguration == null
        && !(isReceiving() && handoff != null && handoff.message instanceof Split)) {
      target = newMembers;
    }
  }

  /** Derives the group's figures from its members' reports, and adds its load to their nodes. */
  void aggregateReports(long round, long nowNanos) {
    leader = null;
    leaderReport = null;
    scanRate = 0;
    scanCores = 0;
    writeRate = 0;
    writeCores = 0;
    leaderWriteCores = 0;
    servingCount = 0;
    ReplicaReport sizeReport = null;
    double minCoresPerScan = Double.MAX_VALUE;
    for (int index = 0; index < members.getSize(); index++) {
      ReplicaModel member = members.getMember(index);
      member.markMember(round, nowNanos);
      ReplicaReport report = member.report;
      if (report == null || !member.isServing()) {
        continue;
      }
      servingCount++;
      scanRate += report.scanRate();
      scanCores += report.scanCores();
      if (report.scanCores() >= ClusterModel.MIN_USEFUL_CORES) {
        minCoresPerScan = Math.min(minCoresPerScan, report.scanCores() / report.scanRate());
      }
      member.node.offeredCores += report.scanCores() + report.writeCores();
      // A new replica has no rates yet.
      if (report.writeCores() > 0 && (writeCores == 0 || report.writeCores() < writeCores)) {
        writeCores = report.writeCores();
      }
      writeRate = Math.max(writeRate, report.writeRate());
      LeaderReport claim = report.leader();
      if (claim != null && claim.term() >= highestTerm) {
        highestTerm = claim.term();
        leader = member.node;
        leaderReport = claim;
        leaderWriteCores = report.writeCores();
        leafCount = claim.leafCount();
        maxMemberCount = claim.maxMemberCount() == 0 ? Integer.MAX_VALUE : claim.maxMemberCount();
        sizeReport = report;
      } else if (leader == null
          && (sizeReport == null || report.pointCount() > sizeReport.pointCount())) {
        sizeReport = report;
      }
    }
    // A voter that is cold or busy with other work needs no read replicas: callers avoid it.
    if (members.learners().isEmpty() && scanRate > 0) {
      scanCores = Math.min(scanCores, 2 * minCoresPerScan * scanRate);
    }
    if (!isIdle()) {
      target.streamMembers().forEach(member -> member.markMember(round, nowNanos));
    }
    if (sizeReport != null) {
      pointCount = sizeReport.pointCount();
      peakPointCount = Math.max(peakPointCount, pointCount);
    }
  }

  /**
   * Adds the group to the totals of its target voters if {@code sign} is 1, or removes it if -1.
   */
  void addToNodeTotals(int sign) {
    for (ReplicaModel voter : target.voters()) {
      if (isCell()) {
        voter.node.cellWeight += sign * weight;
        voter.node.steadyCores += sign * steadyCores / target.getSize();
      } else {
        voter.node.shardCount += sign;
      }
    }
    if (targetLeader != null && isCell()) {
      targetLeader.cellLeaderCount += sign;
    } else if (targetLeader != null) {
      targetLeader.shardLeaderCount += sign;
    }
  }

  /** Sets the state that an operation leads to, and updates the nodes' totals. */
  void setTarget(Membership newTarget, @Nullable NodeModel newLeader, double newWeight) {
    addToNodeTotals(-1);
    target = newTarget;
    targetLeader = newLeader;
    weight = newWeight;
    addToNodeTotals(1);
  }

  GroupLoad toGroupLoad() {
    return new GroupLoad(
        leader == null ? 0 : leader.id, pointCount, leafCount, scanRate, scanCores, writeRate);
  }
}
