package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.SegmentWriter;
import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * A flush, merge or compaction. Pass it to {@link PointStore#finishMaintenance} after {@link #run}
 * has returned or thrown, or instead of running it.
 */
public final class MaintenanceTask implements Runnable {
  private record Result(Segment segment, int[][] rowMapping) {}

  private final int dimension;
  private final boolean isSearchable;
  private final SegmentCatalog catalog;
  private final MaintenancePolicy.Plan plan;
  private final List<RowView> views;

  private final List<Field> columnFields;
  private volatile @Nullable Result result;
  private volatile boolean isCancelled;

  MaintenanceTask(
      int dimension,
      boolean isSearchable,
      SegmentCatalog catalog,
      Fields fields,
      MaintenancePolicy.Plan plan) {
    this(
        dimension,
        isSearchable,
        catalog,
        fields,
        plan,
        plan.inputs().stream().map(StoreMember::getView).toList());
  }

  /** Creates a task that writes only the live rows of {@code views}, one for each input. */
  MaintenanceTask(
      int dimension,
      boolean isSearchable,
      SegmentCatalog catalog,
      Fields fields,
      MaintenancePolicy.Plan plan,
      List<RowView> views) {
    this.dimension = dimension;
    this.isSearchable = isSearchable;
    this.catalog = catalog;
    this.plan = plan;
    this.views = views;
    columnFields = listColumnFields(fields, views);
    catalog.retainAll(views);
  }

  /** Keeps the columns of the inputs too, because this node's list of fields may be stale. */
  private static List<Field> listColumnFields(Fields fields, List<RowView> views) {
    var fieldsByKey = new TreeMap<String, Field>();
    for (RowView view : views) {
      if (view.source() instanceof Segment segment) {
        segment
            .getColumns()
            .getStoredFields()
            .forEach(field -> fieldsByKey.put(field.key(), field));
      }
    }
    fields.list().forEach(field -> fieldsByKey.put(field.key(), field));
    return List.copyOf(fieldsByKey.values());
  }

  /** Returns the number of rows that the task writes. */
  public int getRowCount() {
    return views.stream().mapToInt(RowView::getLiveRowCount).sum();
  }

  /**
   * Builds and writes a segment, once, on any thread. Throws what the storage throws.
   *
   * @throws CorruptSegmentException if an input is damaged, which a new checksum would conceal
   */
  @Override
  public void run() {
    if (isCancelled) {
      return;
    }
    // Before, since damaged values can derail the build; after, for damage done meanwhile.
    verifyInputs();
    var writer = new SegmentWriter(dimension, views, () -> isCancelled);
    // The automatic arena would free the memory late, and closing a shared one stops every thread.
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment contents;
      try {
        contents =
            writer.buildFile(
                plan.hasCodes(),
                columnFields,
                byteCount -> catalog.getStorage().allocateContents(arena, byteCount));
      } catch (CancellationException _) {
        return;
      } finally {
        verifyInputs();
      }
      int[][] rowMapping = writer.createRowMapping();
      Segment segment = catalog.createSegment(contents);
      if (isSearchable) {
        catalog.prepareForScans(segment);
      }
      result = new Result(segment, rowMapping);
    }
  }

  private void verifyInputs() {
    for (RowView view : views) {
      if (view.source() instanceof Segment segment) {
        SegmentCatalog.verifyFile(segment);
      }
    }
  }

  List<StoreMember> getInputs() {
    return plan.inputs();
  }

  /** Returns whether the inputs have a live row that the task does not write. */
  boolean omitsLiveRows() {
    for (int index = 0; index < views.size(); index++) {
      RowView current = plan.inputs().get(index).getView();
      for (int word = 0; word < current.getWordCount(); word++) {
        if ((current.getLiveWord(word) & ~views.get(index).getLiveWord(word)) != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Discards the result. A running task ends before its next part. */
  void cancel() {
    isCancelled = true;
  }

  /**
   * Releases the inputs and returns the member that replaces them, which owns one reference, or
   * null if the task failed or was cancelled.
   */
  @Nullable StoreMember finish() {
    catalog.releaseAll(views);
    Result finished = result;
    if (finished == null) {
      return null;
    }
    if (isCancelled) {
      catalog.release(finished.segment());
      return null;
    }
    return new StoreMember(finished.segment(), mapNewDeletions(finished.rowMapping()));
  }

  /** Returns the rows of the new segment that the store has deleted since the task began. */
  private DeletionBitmap mapNewDeletions(int[][] rowMapping) {
    var mapped = new DeletionBitmap();
    for (int index = 0; index < views.size(); index++) {
      RowView view = views.get(index);
      DeletionBitmap current = plan.inputs().get(index).deletions;
      for (int word = 0; word < view.getWordCount(); word++) {
        long bits = view.getLiveWord(word) & current.getWord(word);
        for (; bits != 0; bits &= bits - 1) {
          mapped.add(rowMapping[index][word * Long.SIZE + Long.numberOfTrailingZeros(bits)]);
        }
      }
    }
    return mapped;
  }
}
