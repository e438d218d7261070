package dev.coppice.index;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.segment.RowView;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows of a snapshot in the order of their unsigned ids, until that snapshot is
 * released. Not thread-safe. Reading a damaged row throws {@link CorruptSegmentException}.
 */
public final class IdOrderCursor {
  /** The next live row of one view. */
  private static final class Position {
    final RowView view;
    final IdOrder order;
    int index;

    Position(RowView view, long firstId) {
      this.view = view;
      order = IdOrder.getOrder(view);
      index = order.findPosition(firstId) - 1;
    }

    long getKey() {
      return order.keys()[index];
    }

    int getRow() {
      return order.rows()[index];
    }

    boolean advance() {
      do {
        index++;
      } while (index < order.rows().length && view.deletions().contains(getRow()));
      return index < order.rows().length;
    }
  }

  private final PriorityQueue<Position> positions =
      new PriorityQueue<>(Comparator.comparingLong(Position::getKey));
  private final RowVerifier verifier = new RowVerifier();
  private @Nullable Position current;

  IdOrderCursor(List<RowView> views, long firstId) {
    views.forEach(view -> advancePosition(new Position(view, firstId)));
  }

  /** Advances to the next row; returns false at the end. */
  public boolean next() {
    if (current != null) {
      advancePosition(current);
    }
    current = positions.poll();
    return current != null;
  }

  /** Returns the id of the current row. */
  public long getId() {
    return requireNonNull(current).getKey() ^ Long.MIN_VALUE;
  }

  /** Copies the vector of the current row to {@code target} at {@code offset}. */
  public void copyVector(float[] target, int offset) {
    Position position = requireNonNull(current);
    verifier.copyVector(position.view.source(), position.getRow(), target, offset);
  }

  /** Returns the payload of the current row, which the caller must not modify. */
  public byte[] getPayload() {
    Position position = requireNonNull(current);
    return RowVerifier.readPayload(position.view.source(), position.getRow());
  }

  private void advancePosition(Position position) {
    if (position.advance()) {
      positions.add(position);
    }
  }
}
