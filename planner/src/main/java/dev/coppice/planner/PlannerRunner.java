package dev.coppice.planner;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Invariants;
import dev.coppice.protocol.runtime.Workers;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the rounds of a {@link Planner} on a worker, so that a round of a large cluster does not
 * stall the event loop. All methods belong to the owner thread.
 *
 * <p>The planner and its private copy of the map pass to the worker for the duration of a round.
 * Other uses of the planner wait in a queue until then.
 *
 * <p>An exception can leave the planner's state inconsistent. That planner then runs no further
 * round, and a new one replaces it after {@link #RESTART_DELAY_NANOS}.
 */
public final class PlannerRunner {
  static final long RESTART_DELAY_NANOS = SECONDS.toNanos(10);
  private static final String TASK_NAME = "the planner";

  private final Workers workers;
  private final Supplier<Planner> createPlanner;
  private final Runnable onRestart;
  private final ClusterMap publishedMap;
  private final Queue<Consumer<Planner>> waitingTasks = new ArrayDeque<>();
  private Planner planner;
  private ClusterMap mapCopy;
  private long nextLabel;
  private long lastRoundNanos;
  private boolean hasFailed;
  private boolean isRoundRunning;

  /**
   * @param onRestart runs when a new planner, which has no reports, replaces a failed one
   * @param publishedMap the directory's map, which is read only on the owner thread
   * @param firstLabel the lowest cell label that no earlier planner may have used
   */
  public PlannerRunner(
      Workers workers,
      Supplier<Planner> createPlanner,
      Runnable onRestart,
      ClusterMap publishedMap,
      long firstLabel) {
    this.workers = workers;
    this.createPlanner = createPlanner;
    this.onRestart = onRestart;
    this.publishedMap = publishedMap;
    planner = createPlanner.get();
    mapCopy = createEmptyMap();
    nextLabel = firstLabel;
  }

  private ClusterMap createEmptyMap() {
    return new ClusterMap(publishedMap.getClusterId(), publishedMap.getSettings());
  }

  /** Returns the lowest label that the completed rounds have not used. */
  public long getNextLabel() {
    return nextLabel;
  }

  /** Passes the planner to {@code task} now, or when the running round ends. Order is kept. */
  public void runBetweenRounds(Consumer<Planner> task) {
    if (isRoundRunning) {
      waitingTasks.add(task);
    } else {
      runTask(task);
    }
  }

  /**
   * Starts a round, unless one is running, and passes its decisions to {@code onDecisions} in a
   * later turn. New cells get labels below {@code labelLimit}.
   */
  public void startRound(long nowNanos, long labelLimit, Consumer<List<Decision>> onDecisions) {
    if (isRoundRunning) {
      return;
    }
    if (hasFailed && nowNanos - lastRoundNanos >= RESTART_DELAY_NANOS) {
      planner = createPlanner.get();
      mapCopy = createEmptyMap();
      hasFailed = false;
      onRestart.run();
    }
    // The status is evaluated between rounds, so those of a failed planner still update the map.
    boolean isPlanning = !hasFailed;
    if (isPlanning) {
      lastRoundNanos = nowNanos;
    }
    isRoundRunning = true;
    MapDelta delta = publishedMap.createDelta(mapCopy.getVersion());
    var view = new View(mapCopy, nextLabel, labelLimit);
    Consumer<List<Decision>> onDone =
        decisions -> {
          nextLabel = view.nextLabel;
          finishRound();
          onDecisions.accept(decisions);
        };
    workers.submitAdvisory(
        Workers.Lane.COPY,
        TASK_NAME,
        () -> {
          mapCopy.merge(delta);
          return isPlanning ? planner.planRound(view, nowNanos) : List.of();
        },
        onDone,
        () -> {
          hasFailed = true;
          onDone.accept(List.of());
        });
  }

  /**
   * Passes the planner and its copy of the map to {@code read} on a worker, in place of a round,
   * and runs the result, or {@code onFailed} after an exception, on the owner thread. Call it from
   * {@code onDecisions}.
   */
  public void inspectPlanner(
      String taskName, BiFunction<Planner, ClusterMap, Runnable> read, Runnable onFailed) {
    Invariants.checkState(!isRoundRunning, "a round of the planner is running");
    isRoundRunning = true;
    workers.submitAdvisory(
        Workers.Lane.COPY,
        taskName,
        () -> read.apply(planner, mapCopy),
        onDone -> {
          finishRound();
          onDone.run();
        },
        () -> {
          finishRound();
          onFailed.run();
        });
  }

  private void finishRound() {
    isRoundRunning = false;
    while (!waitingTasks.isEmpty()) {
      runTask(waitingTasks.remove());
    }
  }

  private void runTask(Consumer<Planner> task) {
    hasFailed |= !workers.tryRunAdvisory(TASK_NAME, () -> task.accept(planner));
  }

  private static final class View implements ClusterView {
    private final ClusterMap map;
    private final long labelLimit;
    private long nextLabel;

    View(ClusterMap map, long nextLabel, long labelLimit) {
      this.map = map;
      this.nextLabel = nextLabel;
      this.labelLimit = labelLimit;
    }

    @Override
    public Collection<NodeRecord> getNodes() {
      return map.getNodes();
    }

    @Override
    public Collection<Placement> getPlacements() {
      return map.getActivePlacements();
    }

    @Override
    public long findStripedNodeId(long label) {
      return map.findStripedNodeId(label);
    }

    @Override
    public Collection<CacheSet> getCacheSets() {
      return map.getCacheSets();
    }

    @Override
    public RoutingTree getTree(int collectionId) {
      return map.getTree(collectionId);
    }

    @Override
    public boolean hasRunningImport(int collectionId) {
      CollectionRecord record = map.getCollections().findRecord(collectionId);
      return record != null && record.getImport().isRunning();
    }

    @Override
    public long allocateLabel() {
      return nextLabel < labelLimit ? nextLabel++ : 0;
    }
  }
}
