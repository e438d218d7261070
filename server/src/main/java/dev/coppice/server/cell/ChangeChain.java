package dev.coppice.server.cell;

import dev.coppice.geometry.Distance;
import dev.coppice.server.message.PointChanges;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a cell has applied since a view of it was taken, by which a scan of that view
 * can be shown to be still right.
 *
 * <p>The links point forward and the cell holds only the last one, so a change is garbage once no
 * view precedes it. The owner thread appends, and any thread may follow the links.
 */
public final class ChangeChain {
  /** Bounds the heap that one view retains, and the time to check one result. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int CHANGE_BYTES = 128;

  /** The position after the changes that a view contains. */
  public static final class Link {
    /** Written before {@code next}, like the next field. Null stands for any change at all. */
    private @Nullable PointChanges changes;

    private long changeIndex;

    private volatile @Nullable Link next;

    private Link() {}

    /**
     * Returns whether a later change up to {@code maxIndex} may alter the leaves of the cell, or
     * the result of a scan.
     *
     * @param squaredRadius that of the closed ball in which a new point could enter the result
     * @param qualifies whether a point in that ball passes the filter and cursor of the scan
     */
    public boolean isResultOutdated(
        long maxIndex,
        float[] query,
        double squaredRadius,
        Predicate<PointChanges.Insertion> qualifies,
        LongPredicate isInResult) {
      for (Link link = this, next;
          (next = link.next) != null && link.changeIndex <= maxIndex;
          link = next) {
        PointChanges changes = link.changes;
        if (changes == null) {
          return true;
        }
        for (PointChanges.Insertion insertion : changes.insertions()) {
          if (Distance.computeSquaredDistance(query, insertion.vector()) <= squaredRadius
              && qualifies.test(insertion)) {
            return true;
          }
        }
        for (PointChanges.Removal removal : changes.removals()) {
          if (isInResult.test(removal.id())) {
            return true;
          }
        }
      }
      return false;
    }
  }

  /** Null while no view needs the changes. */
  private @Nullable Link last;

  private long byteCount;

  /** Returns the position of a view that is taken now. */
  public Link getPosition() {
    if (last == null) {
      last = new Link();
      byteCount = 0;
    }
    return last;
  }

  void addChanges(long index, PointChanges changes, int dimension) {
    byteCount +=
        (changes.getCount() + 1L) * (CHANGE_BYTES + (long) Float.BYTES * dimension)
            + changes.getPayloadBytes();
    if (byteCount > MAX_BYTES) {
      invalidateViews(index);
    } else if (last != null) {
      var next = new Link();
      last.changes = changes;
      last.changeIndex = index;
      last.next = next;
      last = next;
    }
  }

  /** Marks the results of all earlier views as outdated from {@code index} on. */
  void invalidateViews(long index) {
    if (last != null) {
      last.changeIndex = index;
      last.next = new Link();
      last = null;
    }
  }
}
