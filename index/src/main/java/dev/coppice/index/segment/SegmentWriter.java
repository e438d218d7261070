package dev.coppice.index.segment;

import static dev.coppice.index.segment.SegmentLayout.FLOAT;
import static dev.coppice.index.segment.SegmentLayout.INT;
import static dev.coppice.index.segment.SegmentLayout.LONG;
import static dev.coppice.index.segment.SegmentLayout.SHORT;

import dev.coppice.index.part.PartEncoder;
import dev.coppice.index.part.PartEncoder.EncodedPart;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Builds one segment file (see {@link SegmentLayout}) from the live rows of some views. */
public final class SegmentWriter {
  private final List<RowView> views;
  private final SegmentLayout layout;

  // The origin of each input row. Input rows are the live rows of all views, in order.
  private final int[] viewIndexes;
  private final int[] sourceRows;

  /** The input row that each row of the file holds. */
  private final int[] order;

  /** Prepares to write the live rows of {@code views}. */
  public SegmentWriter(int dimension, List<RowView> views) {
    this.views = views;
    int rowCount = views.stream().mapToInt(RowView::getLiveRowCount).sum();
    layout = new SegmentLayout(SegmentLayout.FORMAT_VERSION, dimension, rowCount);
    viewIndexes = new int[rowCount];
    sourceRows = new int[rowCount];
    order = new int[rowCount];
    int input = 0;
    for (int index = 0; index < views.size(); index++) {
      RowView view = views.get(index);
      for (int row = view.findLiveRow(0); row < view.rowCount(); row = view.findLiveRow(row + 1)) {
        viewIndexes[input] = index;
        sourceRows[input] = row;
        order[input] = input;
        input++;
      }
    }
  }

  /** Returns the contents of the file, allocated in {@code arena}. */
  public MemorySegment buildFile(boolean hasCodes, Arena arena) {
    List<EncodedPart> parts = hasCodes ? encodeParts() : List.of();
    long size = layout.getPartsOffset();
    for (EncodedPart part : parts) {
      size += SegmentLayout.alignOffset(PartModelCodec.getByteCount(part.model()));
      size += part.model().getBoxBytes() + part.model().getCodeBytes();
    }
    MemorySegment file = arena.allocate(size, SegmentLayout.ALIGNMENT_BYTES);
    file.set(INT, SegmentLayout.MAGIC_OFFSET, SegmentLayout.MAGIC);
    file.set(INT, SegmentLayout.VERSION_OFFSET, SegmentLayout.FORMAT_VERSION);
    file.set(INT, SegmentLayout.DIMENSION_OFFSET, layout.dimension());
    file.set(INT, SegmentLayout.ROW_COUNT_OFFSET, layout.rowCount());
    file.set(INT, SegmentLayout.PART_COUNT_OFFSET, parts.size());
    file.set(LONG, SegmentLayout.FILE_SIZE_OFFSET, size);
    writeIdTable(file, writeRows(file));
    writeParts(file, parts);
    file.set(INT, SegmentLayout.CHECKSUM_OFFSET, SegmentLayout.computeChecksum(file));
    return file;
  }

  /** After {@link #buildFile}: for each view, the row in the file of each of its live rows. */
  public int[][] createRowMapping() {
    int[][] mapping = new int[views.size()][];
    Arrays.setAll(mapping, index -> new int[views.get(index).rowCount()]);
    for (int row = 0; row < order.length; row++) {
      mapping[viewIndexes[order[row]]][sourceRows[order[row]]] = row;
    }
    return mapping;
  }

  private List<EncodedPart> encodeParts() {
    List<EncodedPart> parts =
        PartEncoder.encodeRows(
            this::copyVector,
            input -> getSource(input).getId(sourceRows[input]),
            order.length,
            layout.dimension());
    int firstRow = 0;
    for (EncodedPart part : parts) {
      System.arraycopy(part.rows(), 0, order, firstRow, part.rows().length);
      firstRow += part.rows().length;
    }
    return parts;
  }

  private RowSource getSource(int input) {
    return views.get(viewIndexes[input]).source();
  }

  private void copyVector(int input, float[] target, int offset) {
    getSource(input).copyVector(sourceRows[input], target, offset);
  }

  /** Writes the vectors and keys, and returns the ids. */
  private long[] writeRows(MemorySegment file) {
    float[] vector = new float[layout.dimension()];
    long[] ids = new long[order.length];
    var checksum = new RowChecksum();
    long keysOffset = layout.getKeysOffset();
    for (int row = 0; row < order.length; row++) {
      RowSource source = getSource(order[row]);
      int sourceRow = sourceRows[order[row]];
      source.copyVector(sourceRow, vector, 0);
      long vectorOffset = layout.getVectorOffset(row);
      MemorySegment.copy(vector, 0, file, FLOAT, vectorOffset, vector.length);
      ids[row] = source.getId(sourceRow);
      long keyOffset = keysOffset + (long) row * layout.getKeyBytes();
      file.set(LONG, keyOffset, ids[row]);
      file.set(LONG, keyOffset + Long.BYTES, source.getVersion(sourceRow));
      file.set(
          INT,
          keyOffset + SegmentLayout.ROW_CHECKSUM_OFFSET,
          checksum.computeChecksum(file, vectorOffset, layout.getVectorBytes(), keyOffset));
    }
    return ids;
  }

  private void writeIdTable(MemorySegment file, long[] ids) {
    // A seed that depends on all ids keeps any fixed set of ids from colliding in every segment.
    long seed = 0;
    long minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (long id : ids) {
      seed += SegmentLayout.hashId(id, ids.length);
      minId = Math.min(minId, id);
      maxId = Math.max(maxId, id);
    }
    file.set(LONG, SegmentLayout.MIN_ID_OFFSET, minId);
    file.set(LONG, SegmentLayout.MAX_ID_OFFSET, maxId);
    file.set(LONG, SegmentLayout.HASH_SEED_OFFSET, seed);
    int[] slots = new int[layout.getSlotCount()];
    long[] filter = new long[layout.getFilterWordCount()];
    for (int row = 0; row < ids.length; row++) {
      long hash = SegmentLayout.hashId(ids[row], seed);
      filter[SegmentLayout.getFirstSlot(hash, filter.length)] |= SegmentLayout.getFilterBits(hash);
      int slot = SegmentLayout.getFirstSlot(hash, slots.length);
      while (slots[slot] != 0) {
        slot = slot + 1 == slots.length ? 0 : slot + 1;
      }
      slots[slot] = SegmentLayout.getFingerprint(hash) | (row + 1);
    }
    MemorySegment.copy(slots, 0, file, INT, layout.getIdTableOffset(), slots.length);
    MemorySegment.copy(filter, 0, file, LONG, layout.getFilterOffset(), filter.length);
  }

  private void writeParts(MemorySegment file, List<EncodedPart> parts) {
    long offset = layout.getPartsOffset();
    for (EncodedPart part : parts) {
      int modelBytes = PartModelCodec.getByteCount(part.model());
      PartModelCodec.writeModel(
          part.model(),
          file.asSlice(offset, modelBytes).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
      offset += SegmentLayout.alignOffset(modelBytes);
      MemorySegment.copy(part.boxes(), 0, file, SHORT, offset, part.boxes().length);
      offset += part.model().getBoxBytes();
      MemorySegment.copy(part.codes(), 0, file, SHORT, offset, part.codes().length);
      offset += part.model().getCodeBytes();
    }
  }
}
