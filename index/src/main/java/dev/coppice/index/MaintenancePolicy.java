package dev.coppice.index;

import dev.coppice.index.segment.RowView;
import dev.coppice.payload.Fields;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a store rewrites next. A store that is only written to flushes large buffers and
 * merges rarely. A store that is idle or being searched keeps its buffer small and merges eagerly.
 *
 * <p>A segment joins a merge only with a fixed fraction of its size in smaller ones, and is
 * compacted only once a fixed fraction of it is deleted, so a row is rewritten O(log n) times.
 */
final class MaintenancePolicy {
  /** The members to replace by one segment. */
  record Plan(List<StoreMember> inputs, boolean hasCodes) {}

  private enum Mode {
    WRITE_ONLY(1 / 7.0, 0.5),
    SEARCHED(3, 0.25),
    IDLE(8, 0.2);

    /** A segment joins a merge if it is at most this multiple of all smaller ones together. */
    final double mergeRatio;

    final double maxDeletedFraction;

    Mode(double mergeRatio, double maxDeletedFraction) {
      this.mergeRatio = mergeRatio;
      this.maxDeletedFraction = maxDeletedFraction;
    }
  }

  /** A store counts as searched if it had this many scans since the flush before the last one. */
  private static final int MIN_SEARCHED_SCAN_COUNT = 128;

  /**
   * Scanning {@code flushRowCount} buffered rows this many times costs as much as their flush and
   * the merges that it causes.
   */
  private static final int SCANS_PER_FLUSH = 1024;

  /** Merges four segments of equal size. */
  private static final double MIN_SEARCHED_MERGE_RATIO = 0.4;

  /** A rewrite of more than this many flushes is large. */
  private static final int SMALL_REWRITE_FLUSH_COUNT = 4;

  private static final int EARLY_FLUSH_DIVISOR = 32;

  private final boolean isSearchable;
  private final StoreOptions options;

  /** Snapshots acquired since the last flush. Each stands for one scan. */
  private long scanCount;

  private long scanCountAtLastFlush;

  /** Scans per row of the last flush. */
  private double scansPerWrite = Double.POSITIVE_INFINITY;

  MaintenancePolicy(boolean isSearchable, StoreOptions options) {
    this.isSearchable = isSearchable;
    this.options = options;
  }

  void recordScans(int count) {
    scanCount += count;
  }

  boolean isLarge(long rewrittenRowCount) {
    return rewrittenRowCount > (long) SMALL_REWRITE_FLUSH_COUNT * options.flushRowCount();
  }

  /**
   * Returns a flush if one is due, or null. Every member must have a live row.
   *
   * @param canRewriteLarge whether a large merge may follow, which then takes the small segments
   */
  @Nullable Plan planFlush(List<StoreMember> members, boolean isIdle, boolean canRewriteLarge) {
    long bufferedRowCount = 0;
    for (StoreMember member : members) {
      bufferedRowCount +=
          member.isBuffer() ? StoreMember.getWeight(member.source, member.source.getRowCount()) : 0;
    }
    Mode mode = getMode(isIdle);
    if (!isFlushDue(bufferedRowCount, mode)) {
      return null;
    }
    scansPerWrite = (double) scanCount / bufferedRowCount;
    scanCountAtLastFlush = scanCount;
    scanCount = 0;
    List<StoreMember> inputs = chooseBuffers(members);
    // Absorbing the small segments at once saves writing a file that would be merged next.
    long rowCount = sumWeights(inputs);
    List<StoreMember> segments = chooseSegments(members, rowCount, mode, canRewriteLarge);
    if (!isLarge(rowCount + sumWeights(segments))) {
      inputs.addAll(segments);
    }
    return new Plan(inputs, isSearchable);
  }

  /** Returns the next merge or compaction, or null. Every member must have a live row. */
  @Nullable Plan planRewrite(
      List<StoreMember> members, Fields fields, boolean isIdle, boolean canRewriteLarge) {
    Mode mode = getMode(isIdle);
    List<StoreMember> merged = chooseSegments(members, 0, mode, canRewriteLarge);
    if (merged.size() > 1) {
      return new Plan(merged, isSearchable);
    }
    for (StoreMember member : members) {
      boolean isWasteful =
          (member.deletions.getCount()
                      >= Math.max(
                          getMinFlushRowCount(),
                          mode.maxDeletedFraction * member.source.getRowCount())
                  || member.lacksColumns(fields))
              && (canRewriteLarge || !isLarge(member.getLiveRowCount()));
      if (!member.isBuffer() && (isWasteful || (isSearchable && !member.hasCodes()))) {
        return new Plan(List.of(member), isSearchable);
      }
    }
    return null;
  }

  /** Returns the large merge that an idle store would start, or null. */
  @Nullable Plan planIdleMerge(List<StoreMember> members) {
    List<StoreMember> merged = chooseSegments(members, 0, Mode.IDLE, /* canRewriteLarge= */ true);
    return merged.size() > 1 && isLarge(sumWeights(merged)) ? new Plan(merged, isSearchable) : null;
  }

  /** Returns whether a searched store would compact a segment that has only these live rows. */
  static boolean isWorthCompacting(RowView view) {
    return view.rowCount() - view.getLiveRowCount()
        >= Mode.SEARCHED.maxDeletedFraction * view.rowCount();
  }

  private Mode getMode(boolean isIdle) {
    boolean isSearched =
        isSearchable && scanCount + scanCountAtLastFlush >= MIN_SEARCHED_SCAN_COUNT;
    return isIdle ? Mode.IDLE : isSearched ? Mode.SEARCHED : Mode.WRITE_ONLY;
  }

  /**
   * One more segment costs a scan about as much as rewriting one row does. A merge pays once the
   * scans have lost as much to its inputs as it costs, so a store with few scans per write merges
   * more segments at a time.
   */
  private double getMergeRatio(Mode mode) {
    if (!isSearchable) {
      return Mode.WRITE_ONLY.mergeRatio;
    }
    return mode == Mode.SEARCHED
        ? Math.clamp(scansPerWrite / 2, MIN_SEARCHED_MERGE_RATIO, mode.mergeRatio)
        : mode.mergeRatio;
  }

  /** Returns the fewest buffered or deleted rows that justify writing a file. */
  private int getMinFlushRowCount() {
    return Math.ceilDiv(options.flushRowCount(), EARLY_FLUSH_DIVISOR);
  }

  private boolean isFlushDue(long bufferedRowCount, Mode mode) {
    if (bufferedRowCount >= options.flushRowCount()) {
      return true;
    }
    if (bufferedRowCount < getMinFlushRowCount()) {
      return false;
    }
    return switch (mode) {
      case WRITE_ONLY -> false;
      case SEARCHED ->
          scanCount * bufferedRowCount >= (long) SCANS_PER_FLUSH * options.flushRowCount();
      case IDLE -> true;
    };
  }

  private List<StoreMember> chooseBuffers(List<StoreMember> members) {
    List<StoreMember> buffers = new ArrayList<>();
    long rowCount = 0;
    for (StoreMember member : members) {
      if (member.isBuffer()
          && (buffers.isEmpty() || rowCount + member.getWeight() <= options.maxSegmentRowCount())) {
        buffers.add(member);
        rowCount += member.getWeight();
      }
    }
    // Otherwise each retry of a failing flush would close the newest buffer and start another.
    if (2L * buffers.getLast().getWeight() < rowCount) {
      buffers.removeLast();
    }
    return buffers;
  }

  /** Returns the longest run of smallest segments that is worth merging with some other rows. */
  private List<StoreMember> chooseSegments(
      List<StoreMember> members, long otherRowCount, Mode mode, boolean canRewriteLarge) {
    double mergeRatio = getMergeRatio(mode);
    List<StoreMember> candidates = new ArrayList<>();
    for (StoreMember member : members) {
      if (!member.isBuffer()
          && StoreMember.getWeight(member.source, member.source.getRowCount())
              <= options.maxSegmentRowCount() / 2) {
        candidates.add(member);
      }
    }
    candidates.sort(Comparator.comparingInt(StoreMember::getWeight));
    long rowCount = otherRowCount;
    int chosenCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      int size = candidates.get(index).getWeight();
      if (!canRewriteLarge && isLarge(rowCount + size)) {
        break;
      }
      if (rowCount + size > options.maxSegmentRowCount()) {
        // The result is more than half the limit, so it is never merged again.
        return candidates.subList(0, index);
      }
      if (size <= mergeRatio * rowCount + 0.5) {
        chosenCount = index + 1;
      }
      rowCount += size;
    }
    return candidates.subList(0, chosenCount);
  }

  static long sumWeights(List<StoreMember> members) {
    return members.stream().mapToLong(StoreMember::getWeight).sum();
  }
}
