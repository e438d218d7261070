package dev.coppice.planner;

import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupLoad;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.planner.model.Priority;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.status.NodeLoad;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides every structural change of the cluster from the nodes' reports. {@code
 * docs/rebalancing.md} describes the policies.
 *
 * <p>The planner is deterministic and holds only soft state: the directory leader creates one when
 * it is elected and calls it through a {@link PlannerRunner}, from one thread at a time. It decides
 * nothing until every node that is up has sent a complete report, or three retry intervals have
 * passed.
 */
public final class Planner {
  private static final int WARM_UP_RETRY_INTERVALS = 3;

  /**
   * A round takes time linear in the group count, so rounds are at least this far apart per group.
   */
  private static final long MIN_ROUND_INTERVAL_NANOS_PER_GROUP = 20_000;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final MembershipPolicy membershipPolicy;
  private final CacheTracker cacheTracker;
  private final CachePolicy cachePolicy;
  private final SplitPolicy splitPolicy;
  private final MergePolicy mergePolicy;
  private final MovePolicy movePolicy;
  private final UnusedBallPolicy ballPolicy;
  private final RebuildPolicy rebuildPolicy;
  private final ChurnPolicy churnPolicy;
  private @Nullable Long originNanos;
  private boolean isWarm;

  /** Whether a node has reported more demand than it can serve since the last round. */
  private boolean isRoundUrgent;

  public Planner(ClusterSettings settings, PlannerOptions options, RandomGenerator random) {
    model = new ClusterModel(settings, options, random);
    CopyBudget budget = new CopyBudget(model);
    LeafOwners leafOwners = new LeafOwners(model);
    Allocator allocator = new Allocator(model);
    tracker = new OperationTracker(model, budget, leafOwners);
    membershipPolicy = new MembershipPolicy(model, tracker, budget, allocator);
    cacheTracker = new CacheTracker(model, tracker, budget);
    cachePolicy = new CachePolicy(model, cacheTracker, budget, allocator);
    splitPolicy = new SplitPolicy(model, tracker, cacheTracker, budget, allocator);
    mergePolicy = new MergePolicy(model, tracker, budget);
    movePolicy = new MovePolicy(model, tracker, budget, allocator);
    ballPolicy = new UnusedBallPolicy(model, tracker, budget);
    rebuildPolicy = new RebuildPolicy(model, tracker);
    churnPolicy =
        new ChurnPolicy(
            model, tracker, cacheTracker, splitPolicy, mergePolicy, ballPolicy, rebuildPolicy);
  }

  /**
   * Records a node's report.
   *
   * @param isComplete whether {@code replicas} lists all replicas of the node, or only those whose
   *     figures changed. A new planner needs a complete report from every node. A replica that the
   *     planner has no report of is replaced after the repair delay, so complete reports must be
   *     more frequent than that if partial ones can be lost.
   */
  public void recordReport(
      long nodeId, NodeLoad load, List<ReplicaReport> replicas, boolean isComplete, long nowNanos) {
    model.recordReport(nodeId, load, replicas, isComplete, toModelTime(nowNanos));
    isRoundUrgent |=
        replicas.stream().mapToDouble(ReplicaReport::scanCores).sum() > load.capacityCores();
  }

  /** Records whether the disk of a node that has reported stores no writes. */
  public void recordDiskState(long nodeId, boolean isDiskStalled) {
    model.getOrCreateNode(nodeId).isDiskStalled = isDiskStalled;
  }

  /** Records whether a node that has reported is slow or cold, and so should get no new work. */
  public void recordAvoidance(long nodeId, boolean isAvoided) {
    model.getOrCreateNode(nodeId).isAvoided = isAvoided;
  }

  /** Records whether a node that has reported holds a stop permit, and so joins no group. */
  public void recordStopping(long nodeId, boolean isStopping) {
    model.getOrCreateNode(nodeId).isStopping = isStopping;
  }

  /** Records the result of an {@code EstimateTree}. Each one must have a result. */
  public void recordEstimate(TreeEstimate estimate) {
    rebuildPolicy.recordEstimate(estimate);
  }

  /** Returns the operations to send now. Call it every 100 ms. */
  public List<Decision> planRound(ClusterView view, long nowNanos) {
    long modelNanos = toModelTime(nowNanos);
    long intervalNanos = MIN_ROUND_INTERVAL_NANOS_PER_GROUP * model.groups.size();
    if (modelNanos - model.nowNanos < (isRoundUrgent ? intervalNanos / 4 : intervalNanos)) {
      return List.of();
    }
    isRoundUrgent = false;
    model.refreshFromView(view, modelNanos);
    isWarm =
        isWarm
            || model.hasAllReports()
            || modelNanos >= WARM_UP_RETRY_INTERVALS * model.options.retryIntervalNanos();
    if (isWarm) {
      runPolicies(view);
      cacheTracker.publishChanges(view);
    }
    return tracker.takeDecisions();
  }

  /**
   * Returns the number of operations that are in flight or due; 1 until the first decisions are
   * made.
   */
  public int getPendingOperationCount() {
    return isWarm ? tracker.getPendingCount() : 1;
  }

  /** Returns the state of a group as of the last call to {@link #planRound}. */
  public GroupLoad getGroupLoad(long groupId) {
    GroupModel group = model.findGroup(groupId);
    return group == null ? GroupLoad.UNKNOWN : group.toGroupLoad();
  }

  /**
   * Runs the policies, in the order of {@link Priority}: the first one to choose a group locks it.
   */
  private void runPolicies(ClusterView view) {
    tracker.startRound(view);
    model.removeReleasedCells();
    membershipPolicy.planRepairs();
    cacheTracker.startRound(view);
    if (model.settings.isBalancerEnabled()) {
      cachePolicy.planAdditions();
    }
    splitPolicy.planSplits(view);
    if (model.isMassFailure()) {
      return;
    }
    cachePolicy.planRemovals();
    membershipPolicy.planLearnerRemovals();
    rebuildPolicy.planRebuilds(view);
    mergePolicy.planMerges(view);
    ballPolicy.planChecks();
    movePolicy.planMoves();
    movePolicy.planLeaderTransfers(view);
    churnPolicy.planChurn(view);
  }

  private long toModelTime(long nowNanos) {
    if (originNanos == null) {
      originNanos = nowNanos;
    }
    return nowNanos - originNanos;
  }
}
