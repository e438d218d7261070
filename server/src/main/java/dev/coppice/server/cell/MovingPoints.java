package dev.coppice.server.cell;

import dev.coppice.geometry.LeafSelector;
import dev.coppice.index.PointStore;
import dev.coppice.index.Selection;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import java.util.function.Predicate;

/**
 * Classifies a donor's points in the background as soon as a handoff begins, so that applying the
 * seal only has to classify the points that arrived since.
 */
public final class MovingPoints {
  private final PointStore store;
  private final Predicate<float[]> predicate;
  private final Selection selection;
  private boolean isPrepared;
  private boolean isReleased;

  MovingPoints(NodeContext context, PointStore store, CellRegions regions, long[] movedLeafIds) {
    this.store = store;
    predicate =
        LeafSelector.create(
            context.getSettings().dimension(),
            regions.pathNodes(),
            regions.leafIds(),
            movedLeafIds);
    selection = store.select(predicate);
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> {
              selection.precompute();
              return true;
            },
            _ -> {
              isPrepared = true;
              if (isReleased) {
                selection.release();
              }
            });
  }

  /** Returns the thread-safe test of whether one of the cell's vectors moves. */
  public Predicate<float[]> getPredicate() {
    return predicate;
  }

  PointStore extract() {
    return store.extract(selection);
  }

  void release() {
    isReleased = true;
    if (isPrepared) {
      selection.release();
    }
  }
}
