package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Drops the read replicas that have not been needed for a whole cooldown.
 *
 * <p>Need is judged from a prediction without any read replicas. The actual loads would be the
 * wrong evidence: they are low exactly when the replicas do their job.
 */
final class ReadReplicaRetention {
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;
  private static final double SMOOTHING_TIME_CONSTANT_NANOS = 4e9;

  /**
   * A cell whose demand falls below this share of the demand that its replicas were added for has
   * too many.
   */
  private static final double SURPLUS_DEMAND_SHARE = 0.5;

  /** The margin on the replica count of a cell whose demand has fallen. */
  private static final double REPLICA_MARGIN = 1.5;

  /** The demand assumed per read replica that an earlier planner added. */
  private static final double INHERITED_CORES_PER_REPLICA = 0.1;

  /** One cell's record of why it has read replicas, and since when it has had too many. */
  static final class History {
    private double demandCoresAtAddition;
    private long lastNeededNanos = ClusterModel.NEVER;
    private int maxNeededCount;

    /** Divides the reference demand of {@code donor} between the two halves of a split. */
    void inherit(History donor) {
      donor.demandCoresAtAddition /= 2;
      recordAddition(donor.demandCoresAtAddition);
    }

    void recordAddition(double demandCores) {
      demandCoresAtAddition = demandCores;
      lastNeededNanos = ClusterModel.NEVER;
    }
  }

  private final ClusterModel model;
  private final LoadModel loadModel;
  private final OperationTracker tracker;
  private double[] baselineUtilizations = new double[0];
  private long lastCheckNanos;

  ReadReplicaRetention(ClusterModel model, LoadModel loadModel, OperationTracker tracker) {
    this.model = model;
    this.loadModel = loadModel;
    this.tracker = tracker;
  }

  void plan() {
    long elapsedNanos = model.nowNanos - lastCheckNanos;
    if (elapsedNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = model.nowNanos;
    List<GroupModel> groups =
        model.groups.stream().filter(group -> !group.members.learners().isEmpty()).toList();
    if (groups.isEmpty()) {
      return;
    }
    boolean[] isContended = findContendedNodes(groups, elapsedNanos);
    for (GroupModel group : groups) {
      boolean hasContendedVoter =
          group.members.voters().stream()
              .anyMatch(
                  voter -> isContended[voter.node.index] || exceedsRelease(voter.node, group));
      update(group, group.isCell() && hasContendedVoter ? countNeededReplicas(group) : 0);
    }
  }

  /**
   * Marks the nodes that would be overloaded without read replicas, and those that relieve them.
   */
  private boolean[] findContendedNodes(List<GroupModel> groups, long elapsedNanos) {
    baselineUtilizations = Arrays.copyOf(baselineUtilizations, model.nodes.size());
    boolean[] isContended = new boolean[model.nodes.size()];
    if (!model.settings.isBalancerEnabled()) {
      return isContended;
    }
    WaterFilling baseline = loadModel.predictWithoutReadReplicas();

    double gain = DemandFilter.computeGain(elapsedNanos, SMOOTHING_TIME_CONSTANT_NANOS);
    Predicate<NodeModel> isOverloaded =
        node -> baselineUtilizations[node.index] > loadModel.getThresholds().release();
    for (NodeModel node : model.nodes) {
      baselineUtilizations[node.index] +=
          gain * (baseline.getUtilization(node) - baselineUtilizations[node.index]);
      isContended[node.index] = isOverloaded.test(node);
    }
    for (GroupModel group : groups) {
      if (group.members.voters().stream().anyMatch(voter -> isOverloaded.test(voter.node))) {
        group.members.learners().forEach(learner -> isContended[learner.node.index] = true);
      }
    }
    return isContended;
  }

  private boolean exceedsRelease(NodeModel voterNode, GroupModel group) {
    return baselineUtilizations[voterNode.index] > loadModel.getReleaseUtilization(group);
  }

  private int countNeededReplicas(GroupModel cell) {
    Membership members = cell.members;
    double demandCores = loadModel.getDemandCores(cell);
    double referenceCores = cell.readReplicaHistory.demandCoresAtAddition;
    if (referenceCores == 0) {
      referenceCores = INHERITED_CORES_PER_REPLICA * members.learners().size();
    }
    if (demandCores >= SURPLUS_DEMAND_SHARE * referenceCores) {
      return members.learners().size();
    }
    // Retries may have inflated the reference, so the demand also sets an absolute minimum.
    double coresPerReplica =
        loadModel.getThresholds().target() * members.voters().getFirst().node.getCapacity();
    double replicaCount =
        REPLICA_MARGIN
            * Math.max(
                members.getSize() * demandCores / referenceCores, demandCores / coresPerReplica);
    return Math.max(0, (int) Math.ceil(replicaCount) - members.voters().size());
  }

  private void update(GroupModel group, int neededCount) {
    History history = group.readReplicaHistory;
    List<ReplicaModel> learners = group.members.learners();
    if (neededCount >= learners.size() || history.lastNeededNanos == ClusterModel.NEVER) {
      history.lastNeededNanos = model.nowNanos;
    }
    // The filters lag, so the first seconds after the load has fallen do not count.
    long surplusNanos = model.nowNanos - history.lastNeededNanos;
    history.maxNeededCount =
        surplusNanos < model.options.settleTimeNanos()
            ? neededCount
            : Math.max(history.maxNeededCount, neededCount);
    if (surplusNanos <= model.options.cooldownNanos()
        || !group.isReady()
        || !group.reconfigureBackoff.isElapsed(model.nowNanos)) {
      return;
    }
    List<ReplicaModel> keptLearners =
        learners.stream()
            .sorted(
                Comparator.<ReplicaModel, Boolean>comparing(learner -> !learner.isServing())
                    .thenComparingDouble(learner -> learner.node.utilization))
            .limit(history.maxNeededCount)
            .toList();
    double demandCores = loadModel.getDemandCores(group);
    history.recordAddition(demandCores);
    if (keptLearners.size() < learners.size()) {
      String reason =
          String.format(
              Locale.ROOT,
              "%d of %d read replicas were not needed for %.0f s. The group needs %.2f cores.",
              learners.size() - keptLearners.size(),
              learners.size(),
              surplusNanos / 1e9,
              demandCores);
      tracker.reconfigure(
          group,
          new Membership(group.members.voters(), keptLearners),
          null,
          EventKind.DROP_READ_REPLICA,
          CopyPriority.BACKGROUND,
          reason);
    }
  }
}
