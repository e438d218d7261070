package dev.coppice.index;

import static dev.coppice.index.segment.RowSource.NO_ROW;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.WriteBuffer;
import dev.coppice.payload.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows keyed by (id, version), in immutable segment files and write buffers. Versions compare as
 * signed values. All instance methods belong to one owner thread.
 *
 * <p>A lookup, insert or removal that reads damaged bytes throws {@link CorruptSegmentException}.
 *
 * <p>The store makes nothing durable by itself: the owner saves a {@link StoreManifest}. The owner
 * also drives {@link #startMaintenance}; without it the write buffers grow without bound.
 */
public final class PointStore {
  /** The longest supported vector. */
  public static final int MAX_DIMENSION = 4096;

  /** A store has at most one task of each kind, so that a long merge never delays a flush. */
  private enum TaskKind {
    FLUSH_OR_SMALL_REWRITE,
    LARGE_REWRITE,
    SEPARATE_FLUSH,
    EARLY_COMPACTION,
    PURGE
  }

  private enum MergeRequest {
    NONE,
    WAITING,
    STARTED
  }

  private final int dimension;
  private final boolean isSearchable;
  private final SegmentCatalog catalog;
  private final StoreOptions options;
  private final MaintenancePolicy policy;
  private final RowVerifier verifier = new RowVerifier();

  /** Each member that is a segment owns one reference in the catalog. */
  private final List<StoreMember> members = new ArrayList<>();

  /** The buffer that takes inserts. No task or other store reads it, except through a snapshot. */
  private @Nullable WriteBuffer activeBuffer;

  private @Nullable Snapshot currentSnapshot;

  /** The outstanding tasks. Their inputs are disjoint. */
  private final Map<TaskKind, MaintenanceTask> tasks = new EnumMap<>(TaskKind.class);

  /** The segments that hold, and the tasks that may write, rows removed before the last purge. */
  private final Set<StoreMember> unpurgedMembers = new LinkedHashSet<>();

  private final Set<MaintenanceTask> unpurgedTasks = new LinkedHashSet<>();

  private Fields fields = Fields.NONE;
  private boolean defersLargeRewrites;
  private MergeRequest mergeRequest = MergeRequest.NONE;
  private long rowCount;

  /** Creates an empty store with default options. */
  public PointStore(int dimension, boolean isSearchable, SegmentCatalog catalog) {
    this(dimension, isSearchable, catalog, StoreOptions.DEFAULT);
  }

  /** Creates an empty store. One that is not searchable builds no codes, so its scans are slow. */
  public PointStore(
      int dimension, boolean isSearchable, SegmentCatalog catalog, StoreOptions options) {
    if (dimension < 1 || dimension > MAX_DIMENSION) {
      throw new IllegalArgumentException(
          "dimension=%d must be between 1 and %d".formatted(dimension, MAX_DIMENSION));
    }
    this.dimension = dimension;
    this.isSearchable = isSearchable;
    this.catalog = catalog;
    this.options = options.limitForDimension(dimension);
    policy = new MaintenancePolicy(isSearchable, this.options);
  }

  /**
   * Opens the store that a manifest describes, on any thread. A failure deletes no file.
   *
   * @throws CorruptSegmentException if a file fails verification
   */
  public static PointStore open(
      int dimension,
      boolean isSearchable,
      SegmentCatalog catalog,
      StoreOptions options,
      StoreManifest manifest) {
    var store = new PointStore(dimension, isSearchable, catalog, options);
    List<Segment> opened = new ArrayList<>();
    try {
      for (StoreManifest.SegmentEntry entry : manifest.segments()) {
        Segment segment = catalog.openSegment(entry.fileId());
        opened.add(segment);
        entry.checkSegment(segment, dimension);
        if (isSearchable) {
          catalog.prepareForScans(segment);
        }
        store.addMember(new StoreMember(segment, DeletionBitmap.fromWords(entry.deletedRows())));
      }
      for (int row = 0; row < manifest.bufferedIds().length; row++) {
        store.insert(
            manifest.bufferedIds()[row],
            manifest.bufferedVersions()[row],
            manifest.bufferedVectors(),
            row * dimension,
            manifest.getBufferedPayload(row));
      }
    } catch (RuntimeException exception) {
      opened.forEach(catalog::abandonSegment);
      throw exception;
    }
    return store;
  }

  /** Inserts a row; returns false, and changes nothing, if its key exists. */
  public boolean insert(Row row) {
    return insert(row.id(), row.version(), row.vector(), 0, row.payload());
  }

  /** Inserts a row without a payload. */
  public boolean insert(long id, long version, float[] vectors, int offset) {
    return insert(id, version, vectors, offset, Row.NO_PAYLOAD);
  }

  /**
   * Inserts a copy of the vector at element {@code offset} of {@code vectors}, whose components
   * must be finite. Returns false, and changes nothing, if the key exists.
   *
   * @param payload kept without a copy, so nobody may modify it; empty for none
   */
  public boolean insert(long id, long version, float[] vectors, int offset, byte[] payload) {
    for (StoreMember member : members) {
      if (findExactRow(member, id, version) != NO_ROW) {
        return false;
      }
    }
    appendRow(id, version, vectors, offset, payload);
    return true;
  }

  /** Inserts a row without a lookup. The caller must know that its key does not exist. */
  public void insertNew(Row row) {
    appendRow(row.id(), row.version(), row.vector(), 0, row.payload());
  }

  private void appendRow(long id, long version, float[] vectors, int offset, byte[] payload) {
    if (payload.length > RowSource.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "the payload's size=%d exceeds %d bytes"
              .formatted(payload.length, RowSource.MAX_PAYLOAD_BYTES));
    }
    Objects.checkFromIndexSize(offset, dimension, vectors.length);
    WriteBuffer buffer = activeBuffer;
    if (buffer == null
        || StoreMember.getWeight(buffer, buffer.getRowCount()) >= options.maxSegmentRowCount()) {
      buffer = new WriteBuffer(dimension);
      activeBuffer = buffer;
      addMember(new StoreMember(buffer, new DeletionBitmap()));
    }
    buffer.appendRow(id, version, vectors, offset, payload);
    rowCount++;
    invalidateSnapshot();
  }

  /** Removes a row; returns false if it is absent. */
  public boolean remove(long id, long version) {
    for (StoreMember member : members) {
      int row = findExactRow(member, id, version);
      if (row != NO_ROW) {
        member.deletions.add(row);
        rowCount--;
        invalidateSnapshot();
        return true;
      }
    }
    return false;
  }

  /** Returns the highest version of an id, or null. */
  public @Nullable Row find(long id) {
    RowSource bestSource = null;
    int bestRow = NO_ROW;
    for (StoreMember member : members) {
      int row = verifier.findRow(member, id, Long.MAX_VALUE);
      if (row != NO_ROW
          && (bestSource == null
              || member.source.getVersion(row) > bestSource.getVersion(bestRow))) {
        bestSource = member.source;
        bestRow = row;
      }
    }
    if (bestSource == null) {
      return null;
    }
    float[] vector = new float[dimension];
    bestSource.copyVector(bestRow, vector, 0);
    return new Row(
        id, bestSource.getVersion(bestRow), vector, RowVerifier.readPayload(bestSource, bestRow));
  }

  public int getDimension() {
    return dimension;
  }

  /** Returns the number of rows. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the segment files and write buffers, including any that are shared. */
  public long getByteCount() {
    long byteCount = 0;
    for (StoreMember member : members) {
      byteCount += member.source.getByteCount();
    }
    return byteCount;
  }

  /** Returns the size of the rows' payloads, if those of removed rows had the mean size. */
  public long estimateLivePayloadBytes() {
    long byteCount = 0;
    for (StoreMember member : members) {
      RowSource source = member.source;
      byteCount +=
          source.getPayloadBytes() * member.getLiveRowCount() / Math.max(1, source.getRowCount());
    }
    return byteCount;
  }

  /** Returns the size of the stored payloads, those of removed rows included. */
  public long getPayloadBytes() {
    return members.stream().mapToLong(member -> member.source.getPayloadBytes()).sum();
  }

  /** Returns the ids of the segment files. */
  public LongStream getFileIds() {
    return members.stream()
        .filter(member -> !member.isBuffer())
        .mapToLong(member -> ((Segment) member.source).getFileId());
  }

  /** Returns the number of rows that are in no file yet. */
  public int getBufferedRowCount() {
    int count = 0;
    for (StoreMember member : members) {
      count += member.isBuffer() ? member.getLiveRowCount() : 0;
    }
    return count;
  }

  /** Returns the size of the payloads in the write buffers, those of removed rows included. */
  public long getBufferedPayloadBytes() {
    return members.stream()
        .filter(StoreMember::isBuffer)
        .mapToLong(member -> member.source.getPayloadBytes())
        .sum();
  }

  /** Returns what the rows in no file count for against {@link StoreOptions#flushRowCount}. */
  public long getBufferedWeight() {
    return members.stream().filter(StoreMember::isBuffer).mapToLong(StoreMember::getWeight).sum();
  }

  /** Returns the heap that the write buffers take, their removed rows included. */
  public long getBufferedBytes() {
    long byteCount = 0;
    for (StoreMember member : members) {
      byteCount += member.isBuffer() ? member.source.getByteCount() : 0;
    }
    return byteCount;
  }

  /** Returns the number of rows without codes, which are slow to scan. */
  public long getUnindexedRowCount() {
    long unindexedCount = 0;
    for (StoreMember member : members) {
      unindexedCount += member.hasCodes() ? 0 : member.getLiveRowCount();
    }
    return unindexedCount;
  }

  /** Returns whether a task is outstanding that {@link #setDefersLargeRewrites} calls large. */
  public boolean isLargeRewriteRunning() {
    return tasks.values().stream().anyMatch(task -> policy.isLarge(task.getRowCount()));
  }

  /**
   * Makes an outstanding task that {@link #setDefersLargeRewrites} would have postponed end soon,
   * without a result. It must still be finished.
   */
  public void cancelLargeRewrite() {
    MaintenanceTask task = tasks.get(TaskKind.LARGE_REWRITE);
    if (task != null && task.getInputs().stream().allMatch(StoreMember::hasCodes)) {
      task.cancel();
    }
  }

  /**
   * Sets whether {@link #startMaintenance} postpones merges and compactions of more than a few
   * flushes' worth of rows. Flushes, and the building of missing codes, are never postponed.
   */
  public void setDefersLargeRewrites(boolean defersLargeRewrites) {
    this.defersLargeRewrites = defersLargeRewrites;
  }

  /**
   * Makes {@link #startMaintenance} merge the segments as in an idle store, even while large
   * rewrites are deferred. That happens only once until the next {@link #close}.
   *
   * @return whether that merge has ended or is not needed
   */
  public boolean requestMerge() {
    if (mergeRequest == MergeRequest.NONE) {
      mergeRequest = MergeRequest.WAITING;
    }
    return !tasks.containsKey(TaskKind.LARGE_REWRITE) && planRequestedMerge() == null;
  }

  private MaintenancePolicy.@Nullable Plan planRequestedMerge() {
    if (mergeRequest != MergeRequest.WAITING || tasks.containsKey(TaskKind.LARGE_REWRITE)) {
      return null;
    }
    return policy.planIdleMerge(
        listIdleMembers().stream().filter(member -> member.getLiveRowCount() > 0).toList());
  }

  /** Sets the fields that get columns. They affect the cost of filters, never their results. */
  public void setFields(Fields fields) {
    this.fields = fields;
  }

  /**
   * Returns the next flush, merge or compaction; null if there is none or it must wait for an
   * outstanding one. A large rewrite runs beside the others. Call it after writes, after {@link
   * #finishMaintenance} and periodically: how often the store is scanned also decides what is worth
   * doing.
   *
   * @param isIdle whether writes have paused, which asks for the best layout for queries
   */
  public @Nullable MaintenanceTask startMaintenance(boolean isIdle) {
    removeMembers(member -> member.getLiveRowCount() == 0 && !isTaskInput(member));
    MaintenancePolicy.Plan requestedMerge = planRequestedMerge();
    if (requestedMerge != null) {
      mergeRequest = MergeRequest.STARTED;
      return createTask(TaskKind.LARGE_REWRITE, requestedMerge);
    }
    List<StoreMember> candidates = listIdleMembers();
    boolean canRewriteLarge = !defersLargeRewrites && !tasks.containsKey(TaskKind.LARGE_REWRITE);
    if (!tasks.containsKey(TaskKind.FLUSH_OR_SMALL_REWRITE)) {
      MaintenancePolicy.Plan flush = policy.planFlush(candidates, isIdle, canRewriteLarge);
      if (flush != null) {
        return createTask(TaskKind.FLUSH_OR_SMALL_REWRITE, flush);
      }
    }
    MaintenancePolicy.Plan plan = policy.planRewrite(candidates, fields, isIdle, canRewriteLarge);
    if (plan == null) {
      return null;
    }
    TaskKind kind =
        policy.isLarge(MaintenancePolicy.sumWeights(plan.inputs()))
            ? TaskKind.LARGE_REWRITE
            : TaskKind.FLUSH_OR_SMALL_REWRITE;
    return tasks.containsKey(kind) ? null : createTask(kind, plan);
  }

  /**
   * Returns a task that writes the buffered rows to a segment without codes, or null if there are
   * none or such a task is outstanding. It runs beside a task of {@link #startMaintenance}, so that
   * a long merge does not let the buffers grow. Pass it to {@link #finishMaintenance}.
   */
  public @Nullable MaintenanceTask startFlush() {
    return startFlush(/* hasCodes= */ false);
  }

  /** As {@link #startFlush}, but with codes if the store is searchable, so no rewrite follows. */
  public @Nullable MaintenanceTask startFinalFlush() {
    return startFlush(isSearchable);
  }

  private @Nullable MaintenanceTask startFlush(boolean hasCodes) {
    if (tasks.containsKey(TaskKind.SEPARATE_FLUSH)) {
      return null;
    }
    removeMembers(member -> member.getLiveRowCount() == 0 && !isTaskInput(member));
    var buffers = new ArrayList<StoreMember>();
    long flushedWeight = 0;
    for (StoreMember member : listIdleMembers()) {
      if (member.isBuffer()
          && (buffers.isEmpty()
              || flushedWeight + member.getWeight() <= options.maxSegmentRowCount())) {
        buffers.add(member);
        flushedWeight += member.getWeight();
      }
    }
    return buffers.isEmpty()
        ? null
        : createTask(TaskKind.SEPARATE_FLUSH, new MaintenancePolicy.Plan(buffers, hasCodes));
  }

  /** Starts to take the rows that have been removed so far out of the segment files. */
  public void beginPurge() {
    members.forEach(this::markForPurge);
    unpurgedTasks.addAll(tasks.values());
  }

  /** Returns whether no segment holds a row that was removed before {@link #beginPurge}. */
  public boolean isPurged() {
    return unpurgedMembers.isEmpty() && unpurgedTasks.isEmpty();
  }

  /**
   * Returns the next rewrite that a purge needs, or null if that must wait for other tasks. Pass it
   * to {@link #finishMaintenance}.
   */
  public @Nullable MaintenanceTask startPurgeRewrite() {
    removeMembers(member -> member.getLiveRowCount() == 0 && !isTaskInput(member));
    for (StoreMember member : unpurgedMembers) {
      if (!isTaskInput(member) && !tasks.containsKey(TaskKind.PURGE)) {
        return createTask(
            TaskKind.PURGE, new MaintenancePolicy.Plan(List.of(member), isSearchable));
      }
    }
    return null;
  }

  private void markForPurge(StoreMember member) {
    if (!member.isBuffer() && member.deletions.getCount() > 0) {
      unpurgedMembers.add(member);
    }
  }

  private boolean isTaskInput(StoreMember member) {
    return tasks.values().stream().anyMatch(task -> task.getInputs().contains(member));
  }

  private List<StoreMember> listIdleMembers() {
    return members.stream().filter(member -> !isTaskInput(member)).toList();
  }

  private MaintenanceTask createTask(TaskKind kind, MaintenancePolicy.Plan plan) {
    if (plan.inputs().stream().anyMatch(this::isActive)) {
      activeBuffer = null;
    }
    var task = new MaintenanceTask(dimension, isSearchable, catalog, fields, plan);
    tasks.put(kind, task);
    return task;
  }

  /** Installs the result of a task, or discards a task that failed. Valid after {@link #close}. */
  public void finishMaintenance(MaintenanceTask task) {
    if (!tasks.values().remove(task)) {
      throw new IllegalArgumentException("task is not an outstanding task of this store");
    }
    installResult(task);
  }

  /** Returns a view of the current rows. Release it once per call. */
  public Snapshot acquireSnapshot() {
    policy.recordScans(1);
    return acquireSharedSnapshot();
  }

  /** As {@link #acquireSnapshot}, for scans that are reported to {@link #recordScans}. */
  public Snapshot acquireSharedSnapshot() {
    if (currentSnapshot == null) {
      RowView[] views = new RowView[members.size()];
      Arrays.setAll(views, index -> members.get(index).getView());
      currentSnapshot = new Snapshot(dimension, catalog, Arrays.asList(views));
    }
    return currentSnapshot.retain();
  }

  /** Counts scans that {@link #acquireSnapshot} has not counted. */
  public void recordScans(int scanCount) {
    policy.recordScans(scanCount);
  }

  /** Starts a selection. */
  public Selection select(RowPredicate predicate) {
    return new Selection(dimension, predicate, acquireSnapshot());
  }

  /** Returns a selection of the current rows that keeps the results of {@code previous}. */
  public Selection reselect(Selection previous) {
    return previous.createSuccessor(acquireSnapshot());
  }

  /**
   * Returns a task that merges the segments that a precomputed {@code selection} thins out, without
   * its rows. Scans then need not skip those rows after the extraction. Returns null if there is
   * nothing to gain, or if such a task is outstanding. Pass it to {@link #finishEarlyCompaction};
   * until then no other task takes its segments.
   */
  public @Nullable MaintenanceTask startEarlyCompaction(Selection selection) {
    var inputs = new ArrayList<StoreMember>();
    var views = new ArrayList<RowView>();
    long keptWeight = 0;
    for (StoreMember member : listIdleMembers()) {
      if (member.hasCodes() && selection.hasResults(member.source)) {
        RowView kept = selection.excludeMatches(member.getView());
        int weight = StoreMember.getWeight(member.source, kept.getLiveRowCount());
        if (kept.getLiveRowCount() > 0
            && MaintenancePolicy.isWorthCompacting(kept)
            && keptWeight + weight <= options.maxSegmentRowCount()) {
          keptWeight += weight;
          inputs.add(member);
          views.add(kept);
        }
      }
    }
    if (inputs.isEmpty() || tasks.containsKey(TaskKind.EARLY_COMPACTION)) {
      return null;
    }
    var plan = new MaintenancePolicy.Plan(inputs, true);
    var task = new MaintenanceTask(dimension, isSearchable, catalog, fields, plan, views);
    tasks.put(TaskKind.EARLY_COMPACTION, task);
    return task;
  }

  /**
   * Installs the result of an early compaction that is not running. It is discarded instead if the
   * selected rows have not been extracted.
   */
  public void finishEarlyCompaction(MaintenanceTask task) {
    if (task.omitsLiveRows()) {
      task.cancel();
    }
    finishMaintenance(task);
  }

  /** Moves the rows that match now into a new store, which shares files with this one. */
  public PointStore extract(Selection selection) {
    // The predicate runs first, so that an exception from it leaves this store unchanged.
    List<long[]> masks =
        members.stream().map(member -> selection.computeMask(member.getView())).toList();
    var extracted = new PointStore(dimension, isSearchable, catalog, options);
    for (int index = 0; index < masks.size(); index++) {
      StoreMember member = members.get(index);
      RowView view = member.getView();
      var moved = new StoreMember(member.source, new DeletionBitmap());
      long[] mask = masks.get(index);
      for (int word = 0; word < mask.length; word++) {
        moved.deletions.addWord(word, ~mask[word] & view.getRowBits(word));
        member.deletions.addWord(word, mask[word]);
      }
      if (moved.getLiveRowCount() > 0) {
        catalog.retain(member.source);
        extracted.addMember(moved);
      }
    }
    activeBuffer = null;
    rowCount -= extracted.rowCount;
    invalidateSnapshot();
    return extracted;
  }

  /**
   * Moves all rows of {@code other}, whose keys must be disjoint from this store's, into this
   * store, and leaves {@code other} empty. A task of {@code other} must still be finished there.
   */
  public void absorb(PointStore other) {
    if (other.equals(this) || other.dimension != dimension || !other.catalog.equals(catalog)) {
      throw new IllegalArgumentException(
          "other must be another store with dimension=%d and the same catalog"
              .formatted(dimension));
    }
    for (StoreMember member : other.members) {
      catalog.retain(member.source);
      addMember(member);
    }
    other.close();
  }

  /** Removes all rows and drops this store's references to its files. Snapshots stay valid. */
  public void close() {
    tasks.values().forEach(MaintenanceTask::cancel);
    mergeRequest = MergeRequest.NONE;
    removeMembers(_ -> true);
    invalidateSnapshot();
  }

  private void installResult(MaintenanceTask task) {
    StoreMember result = task.finish();
    if (unpurgedTasks.remove(task) && result != null) {
      markForPurge(result);
    }
    if (result != null) {
      removeMembers(task.getInputs()::contains);
      addMember(result);
    }
  }

  private int findExactRow(StoreMember member, long id, long version) {
    int row = verifier.findRow(member, id, version);
    return row != NO_ROW && member.source.getVersion(row) == version ? row : NO_ROW;
  }

  private boolean isActive(StoreMember member) {
    return member.source.equals(activeBuffer);
  }

  private void addMember(StoreMember member) {
    members.add(member);
    rowCount += member.getLiveRowCount();
    invalidateSnapshot();
  }

  private void removeMembers(Predicate<StoreMember> filter) {
    for (int index = members.size() - 1; index >= 0; index--) {
      if (filter.test(members.get(index))) {
        StoreMember member = members.remove(index);
        unpurgedMembers.remove(member);
        rowCount -= member.getLiveRowCount();
        if (isActive(member)) {
          activeBuffer = null;
        }
        invalidateSnapshot();
        catalog.release(member.source);
      }
    }
  }

  private void invalidateSnapshot() {
    if (currentSnapshot != null) {
      currentSnapshot.retire();
      currentSnapshot = null;
    }
  }
}
