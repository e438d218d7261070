package dev.coppice.index.column;

import dev.coppice.payload.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one field in one segment, in two orders. The <em>leaves</em> list the rows by
 * value, so a selective condition reads only its matches. The <em>codes</em> list the values by
 * row, so a broad condition reads only the rows that a scan reaches. The bounds of each leaf are on
 * the heap. Immutable; methods that read chunks take their buffers as arguments, and may throw
 * {@link DamagedDataException}.
 */
public abstract sealed class Column permits SortedColumn, GeoColumn, OmittedColumn {
  public static final int LEAVES_PER_GROUP = BoxList.BLOCK_SIZE;

  final Chunks chunks;
  final ColumnLayout layout;
  private volatile short @Nullable [] leavesByRow;

  Column(Chunks chunks, ColumnLayout layout) {
    this.chunks = chunks;
    this.layout = layout;
  }

  /** Opens the columns that follow each other in {@code chunks}. */
  public static List<Column> openAll(Chunks chunks, int rowCount) {
    var columns = new ArrayList<Column>();
    for (int chunk = 0; chunk < chunks.getCount(); ) {
      ColumnLayout layout = ColumnLayout.read(chunks, chunk, rowCount);
      columns.add(
          layout.entryCount() == ColumnLayout.OMITTED
              ? new OmittedColumn(chunks, layout)
              : layout.isGeo() ? new GeoColumn(chunks, layout) : new SortedColumn(chunks, layout));
      chunk = layout.getEndChunk();
    }
    return columns;
  }

  public Field getField() {
    return layout.field();
  }

  public int getEntryCount() {
    return layout.entryCount();
  }

  /** Returns whether the column has codes, in which case no row has several entries. */
  public boolean hasCodes() {
    return layout.hasCodes();
  }

  public int getLeafCount() {
    return layout.getLeafCount();
  }

  public boolean hasLeavesByRow() {
    return hasCodes() && getLeafCount() <= Short.MAX_VALUE;
  }

  /**
   * Returns the leaf of each row's entry, or the number of leaves for a row without one, padded to
   * 64 rows. The first call reads all leaves, so only a column that filters use takes this heap.
   */
  public short[] getLeavesByRow() {
    short[] leaves = leavesByRow;
    if (leaves == null) {
      leaves = new short[layout.getCodeWordCount() * Chunks.SIZE];
      Arrays.fill(leaves, (short) getLeafCount());
      int[] rows = new int[Chunks.SIZE];
      for (int leaf = 0; leaf < getLeafCount(); leaf++) {
        for (int row : readRows(leaf, rows)) {
          leaves[row] = (short) leaf;
        }
      }
      leavesByRow = leaves;
    }
    return leaves;
  }

  /**
   * Starts to load the codes of the rows from {@code 64 * word}. The result must not be dropped.
   */
  public int prefetchCodes(int word) {
    int chunk = layout.getCodeChunk(word);
    return chunks.prefetch(chunk) + (layout.isGeo() ? chunks.prefetch(chunk + 1) : 0);
  }

  /** Does the same for the rows of a leaf, and for its keys if {@code includesKeys}. */
  public int prefetchLeaf(int leaf, boolean includesKeys) {
    int chunk = layout.getLeafChunk(leaf);
    return chunks.prefetch(chunk + 2)
        + (includesKeys ? chunks.prefetch(chunk) + chunks.prefetch(chunk + 1) : 0);
  }

  /** Returns the rows of the entries from position {@code 64 * leaf}. */
  public int[] readRows(int leaf, int[] target) {
    return chunks.read(layout.getLeafChunk(leaf) + 2, target);
  }

  /** Reads the words of the keys of the entries from position {@code 64 * leaf}. */
  public void readKeys(int leaf, int[] highWords, int[] lowWords) {
    chunks.read(layout.getLeafChunk(leaf), highWords);
    chunks.read(layout.getLeafChunk(leaf) + 1, lowWords);
  }
}
