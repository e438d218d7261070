package dev.coppice.index;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.segment.RowView;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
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
    final IntPredicate matchesRow;
    int index;

    Position(RowView view, IntPredicate matchesRow, long firstId) {
      this.matchesRow = matchesRow;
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
      } while (index < order.rows().length
          && (view.deletions().contains(getRow()) || !matchesRow.test(getRow())));
      return index < order.rows().length;
    }
  }

  private final PriorityQueue<Position> positions =
      new PriorityQueue<>(Comparator.comparingLong(Position::getKey));
  private final RowVerifier verifier = new RowVerifier();
  private final long firstId;
  private @Nullable Position current;

  IdOrderCursor(long firstId) {
    this.firstId = firstId;
  }

  /**
   * Includes those live rows of {@code view} that {@code matchesRow}. Call it before {@link #next}.
   */
  void addView(RowView view, IntPredicate matchesRow) {
    advancePosition(new Position(view, matchesRow, firstId));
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
