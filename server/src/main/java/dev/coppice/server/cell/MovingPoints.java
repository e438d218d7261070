package dev.coppice.server.cell;

import dev.coppice.geometry.LeafSelector;
import dev.coppice.index.PointStore;
import dev.coppice.index.Selection;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a donor's points in the background as soon as a handoff begins, so that applying the
 * seal only has to classify the points that arrived since.
 */
public final class MovingPoints {
  private final PointStore store;
  private final Predicate<float[]> predicate;
  private @Nullable Selection selection;
  private boolean isClassifying;
  private boolean isReleased;

  /** The classification starts after {@code delayNanos}, so that replicas can take turns. */
  MovingPoints(
      NodeContext context,
      PointStore store,
      CellRegions regions,
      long[] movedLeafIds,
      long delayNanos) {
    this.store = store;
    predicate =
        LeafSelector.create(
            context.getSettings().dimension(),
            regions.pathNodes(),
            regions.leafIds(),
            movedLeafIds);
    context.scheduler().schedule(delayNanos, () -> classify(context));
  }

  /** Returns the thread-safe test of whether one of the cell's vectors moves. */
  public Predicate<float[]> getPredicate() {
    return predicate;
  }

  PointStore extract() {
    if (selection == null) {
      selection = store.select(predicate);
    }
    return store.extract(selection);
  }

  void release() {
    isReleased = true;
    if (selection != null && !isClassifying) {
      selection.release();
    }
  }

  private void classify(NodeContext context) {
    if (isReleased) {
      return;
    }
    Selection started = store.select(predicate);
    selection = started;
    isClassifying = true;
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> {
              started.precompute();
              return true;
            },
            _ -> {
              isClassifying = false;
              if (isReleased) {
                started.release();
              }
            });
  }
}
