package dev.coppice.planner;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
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

/**
 * Runs the rounds of a {@link Planner} on a worker, so that a round of a large cluster does not
 * stall the event loop. All methods belong to the owner thread.
 *
 * <p>The planner and its private copy of the map pass to the worker for the duration of a round.
 * Other uses of the planner wait in a queue until then.
 */
public final class PlannerRunner {
  private final Workers workers;
  private final Planner planner;
  private final ClusterMap publishedMap;
  private final ClusterMap mapCopy;
  private final Queue<Consumer<Planner>> waitingTasks = new ArrayDeque<>();
  private long nextLabel;
  private boolean isRoundRunning;

  /**
   * @param publishedMap the directory's map, which is read only on the owner thread
   * @param firstLabel the lowest cell label that no earlier planner may have used
   */
  public PlannerRunner(Workers workers, Planner planner, ClusterMap publishedMap, long firstLabel) {
    this.workers = workers;
    this.planner = planner;
    this.publishedMap = publishedMap;
    mapCopy = new ClusterMap(publishedMap.getClusterId(), publishedMap.getSettings());
    nextLabel = firstLabel;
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
      task.accept(planner);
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
    isRoundRunning = true;
    MapDelta delta = publishedMap.createDelta(mapCopy.getVersion());
    var view = new View(mapCopy, nextLabel, labelLimit);
    workers.submit(
        Workers.Lane.COPY,
        () -> {
          mapCopy.merge(delta);
          return planner.planRound(view, nowNanos);
        },
        decisions -> {
          nextLabel = view.nextLabel;
          finishRound();
          onDecisions.accept(decisions);
        });
  }

  /**
   * Passes the planner and its copy of the map to {@code read} on a worker, in place of a round,
   * and runs the result on the owner thread. Call it from {@code onDecisions}.
   */
  public void inspectPlanner(BiFunction<Planner, ClusterMap, Runnable> read) {
    Invariants.checkState(!isRoundRunning, "a round of the planner is running");
    isRoundRunning = true;
    workers.submit(
        Workers.Lane.COPY,
        () -> read.apply(planner, mapCopy),
        onDone -> {
          finishRound();
          onDone.run();
        });
  }

  private void finishRound() {
    isRoundRunning = false;
    while (!waitingTasks.isEmpty()) {
      waitingTasks.remove().accept(planner);
    }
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
    public boolean areCachesEnabled() {
      return map.getFeatureLevel() >= FeatureLevel.CLOCK_FREE;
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
