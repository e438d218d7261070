package dev.coppice.index;

import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.payload.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An immutable view of a store, usable from any thread until it is released. */
public final class Snapshot {
  private final int dimension;
  private final SegmentCatalog catalog;
  private final List<RowView> views;

  // Owner thread only. The files are released when neither of these needs them.
  private int acquisitionCount;
  private boolean isCurrent = true;

  Snapshot(int dimension, SegmentCatalog catalog, List<RowView> views) {
    this.dimension = dimension;
    this.catalog = catalog;
    this.views = views;
    catalog.retainAll(views);
  }

  /** Returns the number of rows. */
  public long getRowCount() {
    return countRows(views);
  }

  /** Returns the size of the stored payloads, those of removed rows included. */
  public long getPayloadBytes() {
    return views.stream().mapToLong(view -> view.source().getPayloadBytes()).sum();
  }

  /**
   * Returns min(maxCount, row count) vectors of distinct rows, row-major, in random order. Every
   * row is about equally likely.
   */
  public float[] sampleVectors(int maxCount, RandomGenerator random) {
    float[] vector = new float[dimension];
    return sampleRows(
        maxCount,
        dimension,
        random,
        cursor -> {
          cursor.copyVector(vector, 0);
          return vector;
        });
  }

  /** The same, with the {@code rowLength} values that {@code readRow} gives for a row. */
  public float[] sampleRows(
      int maxCount, int rowLength, RandomGenerator random, Function<RowCursor, float[]> readRow) {
    long rowCount = getRowCount();
    int count = (int) Math.min(maxCount, rowCount);
    float[] sample = new float[count * rowLength];
    RowCursor cursor = openCursor();
    long position = -1;
    for (int index = 0; index < count; index++) {
      // One row from each of `count` equal ranges, placed by an inside-out shuffle.
      long chosen = random.nextLong(index * rowCount / count, (index + 1) * rowCount / count);
      for (; position < chosen; position++) {
        cursor.next();
      }
      int offset = random.nextInt(index + 1) * rowLength;
      System.arraycopy(sample, offset, sample, index * rowLength, rowLength);
      System.arraycopy(readRow.apply(cursor), 0, sample, offset, rowLength);
    }
    return sample;
  }

  /** Reads the pages that lookups of {@code ids} will read. It ignores damage, which they find. */
  public void prefetchRows(long[] ids) {
    var checksum = new RowChecksum();
    for (RowView view : views) {
      if (view.source() instanceof Segment source) {
        Segment segment = catalog.getPrefetchView(source);
        for (long id : ids) {
          // Verifying a row reads its vector.
          int row = segment.findRow(id, Long.MAX_VALUE, view.deletions(), checksum);
          if (row >= 0) {
            var _ = segment.readPayload(row);
          }
        }
      }
    }
  }

  /**
   * Returns the ids of {@code other} that this snapshot has too. Neither may have buffered rows.
   *
   * @throws CorruptSegmentException if a lookup reads damaged bytes
   */
  public long[] findSharedIds(Snapshot other) {
    var sharedIds = LongStream.builder();
    var verifier = new RowVerifier();
    for (RowCursor cursor = other.openCursor(); !views.isEmpty() && cursor.next(); ) {
      long id = cursor.getId();
      for (RowView view : views) {
        if (verifier.findRow(view.source(), view.deletions(), id, Long.MAX_VALUE)
            != RowSource.NO_ROW) {
          sharedIds.add(id);
          break;
        }
      }
    }
    return sharedIds.build().toArray();
  }

  /** Returns the end of the positions of {@link RowCursor#seek}. Removed rows have one too. */
  public long getEndPosition() {
    return views.stream().mapToLong(RowView::rowCount).sum();
  }

  /** Returns a cursor positioned before the first row. */
  public RowCursor openCursor() {
    return new RowCursor(views);
  }

  /**
   * Returns a cursor over the rows that match {@code filter}, or over all if it is null, from the
   * unsigned {@code firstId} on. The cursor charges {@code meter} too.
   */
  public IdOrderCursor openIdOrderCursor(
      long firstId, @Nullable Condition filter, WorkMeter meter) {
    var mask = new RowMask();
    mask.start(views, filter, meter);
    var cursor = new IdOrderCursor(firstId);
    for (int index = 0; index < views.size(); index++) {
      int viewIndex = index;
      if (mask.testsEachRow(viewIndex)) {
        // A page then parses only the payloads up to its end.
        int[] rows = new int[1];
        cursor.addView(
            views.get(viewIndex),
            row -> {
              rows[0] = row;
              return mask.testRows(viewIndex, rows, 0, 1) != 0;
            });
      } else {
        RowView view = filterView(mask, viewIndex);
        if (view != null) {
          cursor.addView(view, _ -> true);
        }
      }
    }
    return cursor;
  }

  /** Returns a cursor over all rows in the order of their unsigned ids. */
  public IdOrderCursor openIdOrderCursor() {
    return openIdOrderCursor(0, null, WorkMeter.createUnlimited());
  }

  /** Returns the number of rows that match {@code filter}, or of all if it is null. */
  public long countMatches(@Nullable Condition filter, WorkMeter meter) {
    var mask = new RowMask();
    mask.start(views, filter, meter);
    long count = 0;
    for (int index = 0; index < views.size(); index++) {
      RowView view = filterView(mask, index);
      count += view == null ? 0 : view.getLiveRowCount();
    }
    return count;
  }

  /** Returns a view in which the rows outside {@code mask} count as deleted, or null if all are. */
  private @Nullable RowView filterView(RowMask mask, int index) {
    RowView view = views.get(index);
    if (!mask.isFiltered(index)) {
      return view;
    }
    if (!mask.mayMatch(index) || mask.selectRows(index, 0, view.rowCount()) == 0) {
      return null;
    }
    long[] excludedRows = new long[view.getWordCount()];
    Arrays.setAll(excludedRows, word -> ~mask.getWord(word) & view.getRowBits(word));
    return new RowView(view.source(), view.rowCount(), DeletionBitmap.fromWords(excludedRows));
  }

  /** Describes this view. The files it names exist at least until {@link #release}. */
  public StoreManifest createManifest() {
    List<StoreManifest.SegmentEntry> entries = new ArrayList<>();
    List<RowView> buffers = new ArrayList<>();
    for (RowView view : views) {
      if (view.source() instanceof Segment segment) {
        entries.add(
            new StoreManifest.SegmentEntry(
                segment.getFileId(), segment.getChecksum(), view.deletions().toWords()));
      } else {
        buffers.add(view);
      }
    }
    int rowCount = Math.toIntExact(countRows(buffers));
    long[] ids = new long[rowCount];
    long[] versions = new long[rowCount];
    float[] vectors = new float[Math.multiplyExact(rowCount, dimension)];
    List<byte[]> payloads = new ArrayList<>();
    var cursor = new RowCursor(buffers);
    for (int row = 0; cursor.next(); row++) {
      ids[row] = cursor.getId();
      versions[row] = cursor.getVersion();
      cursor.copyVector(vectors, row * dimension);
      payloads.add(cursor.getPayload());
    }
    boolean hasPayloads = payloads.stream().anyMatch(payload -> payload.length > 0);
    return new StoreManifest(
        List.copyOf(entries), ids, versions, vectors, hasPayloads ? payloads : List.of());
  }

  /** Releases one acquisition, on the owner thread. */
  public void release() {
    if (acquisitionCount == 0) {
      throw new IllegalStateException("the snapshot was released more often than acquired");
    }
    acquisitionCount--;
    releaseFilesIfUnused();
  }

  /** Records that the store has changed and will not hand this snapshot out again. */
  void retire() {
    isCurrent = false;
    releaseFilesIfUnused();
  }

  private void releaseFilesIfUnused() {
    if (acquisitionCount == 0 && !isCurrent) {
      catalog.releaseAll(views);
    }
  }

  Snapshot retain() {
    acquisitionCount++;
    return this;
  }

  public int getDimension() {
    return dimension;
  }

  public List<RowView> getViews() {
    return views;
  }

  private static long countRows(List<RowView> views) {
    return views.stream().mapToLong(RowView::getLiveRowCount).sum();
  }
}
