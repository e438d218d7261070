package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.LeafSelector;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.index.RowPredicate;
import dev.coppice.index.Selection;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prepares one replica of a donor for the seal, off the owner thread. It affects only latency.
 *
 * <p>The points are classified when the handoff begins and new ones at intervals, so that applying
 * the seal has almost none left. A cell with caches also merges its segments without the moving
 * points, because scanning them as deleted rows would add half to its load.
 */
public final class MovingPoints {
  private static final long CLASSIFICATION_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_CLASSIFICATION_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_COMPACTION_DELAY_NANOS = MILLISECONDS.toNanos(2000);

  private enum Stage {
    CLASSIFYING,
    COMPACTING,
    PREPARED
  }

  private final NodeContext context;
  private final PointStore store;
  private final ReplicaStagger stagger;
  private final LongConsumer onCorruptFile;
  private final RowPredicate predicate;
  private final long compactionStartNanos;
  private Selection selection;
  private @Nullable MaintenanceTask compaction;
  private Stage stage = Stage.CLASSIFYING;
  private boolean isSelectionInUse;
  private boolean isReleased;

  MovingPoints(
      NodeContext context,
      CollectionSpec collection,
      PointStore store,
      CellRegions regions,
      OutgoingHandoff handoff,
      ReplicaStagger stagger,
      LongConsumer onCorruptFile) {
    this.onCorruptFile = onCorruptFile;
    this.context = context;
    this.store = store;
    this.stagger = stagger;
    Predicate<float[]> isMoved =
        LeafSelector.create(
            collection.getRoutingDimension(),
            regions.getPaths(),
            handoff.movedLeafIds(),
            handoff.oldRegion());
    predicate =
        collection.partitionKey() == null
            ? (vector, _) -> isMoved.test(vector)
            : (vector, payload) -> isMoved.test(collection.getRoutingVector(vector, payload.get()));
    // The seal would wait for the merge, and then leave a part of its result deleted.
    store.cancelLargeRewrite();
    selection = store.select(predicate);
    compactionStartNanos =
        context.nanoTime() + stagger.chooseDelayNanos(MAX_COMPACTION_DELAY_NANOS);
    context
        .scheduler()
        .schedule(
            stagger.chooseDelayNanos(MAX_CLASSIFICATION_DELAY_NANOS), this::classifyNewPoints);
  }

  /** Returns the thread-safe test of whether one of the cell's rows moves. */
  public RowPredicate getPredicate() {
    return predicate;
  }

  /** Returns whether the seal would neither stall this replica nor slow its scans down. */
  boolean isPrepared() {
    return stage == Stage.PREPARED;
  }

  PointStore extractPoints() {
    return store.extract(selection);
  }

  /** Ends the preparation. The early compaction takes effect only after {@link #extractPoints}. */
  void release() {
    isReleased = true;
    if (!isSelectionInUse) {
      selection.release();
    }
    if (stage == Stage.PREPARED) {
      finishCompaction();
    }
  }

  private void classifyNewPoints() {
    if (isReleased) {
      return;
    }
    Selection current = store.reselect(selection);
    selection.release();
    selection = current;
    isSelectionInUse = true;
    // A rewrite that was not cancelled replaces segments, which then need classifying again.
    boolean areSegmentsFinal = !store.isLargeRewriteRunning();
    runTask(
        Workers.Lane.CLASSIFICATION, current::precomputeRows, () -> onClassified(areSegmentsFinal));
  }

  private void onClassified(boolean areSegmentsFinal) {
    isSelectionInUse = false;
    if (isReleased) {
      selection.release();
      return;
    }
    if (stage == Stage.CLASSIFYING
        && areSegmentsFinal
        && context.nanoTime() >= compactionStartNanos) {
      startCompaction();
    }
    context.scheduler().schedule(CLASSIFICATION_INTERVAL_NANOS, this::classifyNewPoints);
  }

  private void startCompaction() {
    MaintenanceTask task = stagger.hasCaches() ? store.startEarlyCompaction(selection) : null;
    compaction = task;
    if (task == null) {
      stage = Stage.PREPARED;
      return;
    }
    stage = Stage.COMPACTING;
    runTask(
        Workers.Lane.BACKGROUND,
        task,
        () -> {
          stage = Stage.PREPARED;
          if (isReleased) {
            finishCompaction();
          }
        });
  }

  /** Runs {@code onEnded} even if {@code task} fails. A full disk is left to later maintenance. */
  private void runTask(Workers.Lane lane, Runnable task, Runnable onEnded) {
    context
        .workers()
        .submit(
            lane,
            () -> {
              try {
                task.run();
                return Optional.<RuntimeException>empty();
              } catch (UncheckedIOException | CorruptSegmentException e) {
                return Optional.of(e);
              }
            },
            failure -> {
              onEnded.run();
              if (failure.orElse(null) instanceof CorruptSegmentException corruption) {
                onCorruptFile.accept(corruption.getFileId());
              }
            });
  }

  private void finishCompaction() {
    if (compaction != null) {
      store.finishEarlyCompaction(compaction);
    }
  }
}
