package dev.coppice.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.planner.PlannerRunner;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Sample;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.health.StatusBuilder.DirectoryView;
import dev.coppice.server.health.StatusBuilder.Observation;
import dev.coppice.server.health.StatusBuilder.Observations;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Evaluates the cluster's health on the directory's leader, and answers status requests. */
public final class DirectoryStatus {
  private static final long EVALUATION_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /**
   * A node whose report is this late is pinged. The failure detector would be too slow after an
   * election; it must be, because its verdict starts repairs.
   */
  private static final long MAX_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(1300);

  /** Covers an election and the report of its result. */
  private static final long ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  private final NodeContext context;
  private final ClusterMap map;
  private final PlannerRunner plannerRunner;
  private final Long2ObjectMap<Observation> observationsByNodeId = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap reportNanosByNodeId = new Long2LongOpenHashMap();
  private final SampleHistory history = new SampleHistory();
  private Long2LongMap leaderlessSinceNanos = new Long2LongOpenHashMap();
  private StatusBatch requests = new StatusBatch();
  private @Nullable ClusterHealth health;
  private long startNanos;
  private long lastEvaluationNanos;

  public DirectoryStatus(NodeContext context, ClusterMap map, PlannerRunner plannerRunner) {
    this.context = context;
    this.map = map;
    this.plannerRunner = plannerRunner;
    startNanos = context.nanoTime();
    lastEvaluationNanos = startNanos - EVALUATION_INTERVAL_NANOS;
    reportNanosByNodeId.defaultReturnValue(startNanos);
  }

  /** Returns the result of the last evaluation, or null if there is no recent one. */
  public @Nullable ClusterHealth getHealth() {
    return context.nanoTime() - lastEvaluationNanos > HealthMonitor.MAX_AGE_NANOS ? null : health;
  }

  public void recordReport(long nodeId, NodeLoad load, NodeHealth nodeHealth) {
    observationsByNodeId.put(nodeId, new Observation(load, nodeHealth));
    reportNanosByNodeId.put(nodeId, context.nanoTime());
  }

  /** Gives a new planner the time to collect reports that it has after an election. */
  public void recordPlannerRestart() {
    startNanos = context.nanoTime();
    leaderlessSinceNanos = new Long2LongOpenHashMap();
  }

  /** Queues a request for the next evaluation. */
  public void addRequest(boolean isSummary, Consumer<Message> onReply) {
    requests.addRequest(isSummary, onReply);
  }

  /** Starts an evaluation if one is due. Call it when a round of the planner has ended. */
  public void evaluateIfDue(Collection<ClusterStatus.Event> events, ClusterStatus.Totals totals) {
    long nowNanos = context.nanoTime();
    if (requests.isEmpty() && nowNanos - lastEvaluationNanos < EVALUATION_INTERVAL_NANOS) {
      return;
    }
    StatusBatch batch = requests;
    requests = new StatusBatch();
    Observations observations = observeNodes(nowNanos);
    List<ClusterStatus.Event> eventsCopy = List.copyOf(events);
    List<Sample> historyCopy = history.toList();
    Long2LongMap previous = leaderlessSinceNanos;
    var next = new Long2LongOpenHashMap();
    LongPredicate hasElectionTimedOut =
        groupId -> {
          long sinceNanos = previous.getOrDefault(groupId, nowNanos);
          next.put(groupId, sinceNanos);
          return nowNanos - sinceNanos >= ELECTION_TIMEOUT_NANOS;
        };
    plannerRunner.inspectPlanner(
        StatusBatch.TASK_NAME,
        (planner, mapCopy) -> {
          var view =
              new DirectoryView(
                  planner::getGroupLoad,
                  hasElectionTimedOut,
                  // Later than any group's first timeout, so that none is healthy in between.
                  nowNanos - startNanos > 2 * ELECTION_TIMEOUT_NANOS,
                  planner.getPendingOperationCount(),
                  eventsCopy,
                  totals,
                  historyCopy);
          var builder =
              new StatusBuilder(
                  mapCopy, mapCopy.getCollections().countTreeNodes(), observations, view, null);
          Runnable sendReplies = batch.prepareReplies(builder);
          return () -> {
            leaderlessSinceNanos = next;
            lastEvaluationNanos = nowNanos;
            health = builder.getHealth();
            builder.findSample().ifPresent(history::addSample);
            sendReplies.run();
          };
        },
        () -> {
          lastEvaluationNanos = nowNanos;
          health = null;
          batch.failRequests();
        });
  }

  private Observations observeNodes(long nowNanos) {
    var unresponsiveNodeIds = new LongOpenHashSet();
    for (NodeRecord node : map.getNodes()) {
      if (node.state() == NodeState.DOWN || node.state() == NodeState.REPLACED) {
        observationsByNodeId.remove(node.nodeId());
        unresponsiveNodeIds.add(node.nodeId());
      } else if (node.nodeId() != context.nodeId()
          && !isSlow(node.nodeId())
          && nowNanos - reportNanosByNodeId.get(node.nodeId()) > MAX_REPORT_INTERVAL_NANOS) {
        PeerState peer = context.rpc().getPeer(node.address());
        context.rpc().pingPeer(peer);
        if (peer.isUnresponsive(nowNanos)) {
          unresponsiveNodeIds.add(node.nodeId());
        }
      }
    }
    return new Observations(
        new Long2ObjectOpenHashMap<>(observationsByNodeId),
        unresponsiveNodeIds,
        context.scheduler().currentTimeMillis());
  }

  /** A slow node is often late, and would alternate between two problems. */
  private boolean isSlow(long nodeId) {
    Observation observation = observationsByNodeId.get(nodeId);
    return observation != null && observation.health().isSlow();
  }
}
