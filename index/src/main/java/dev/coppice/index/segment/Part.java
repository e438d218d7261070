package dev.coppice.index.segment;

import static dev.coppice.index.kernel.ScoreKernels.WORD_BYTES;

import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.part.BoxGrid;
import dev.coppice.index.part.CodeStage;
import dev.coppice.index.part.FeatureMap;
import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.PartModel;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment, from {@code firstRow}, that one model describes.
 *
 * @param isSortedTie whether the vectors are identical and the unsigned ids ascend
 * @param boxes a copy on the heap, which takes at most one byte per row and needs no checksums
 * @param codes by stage; each has one chunk per block
 * @param byteCodes on the heap; null unless {@link WideParts} has chosen the part
 * @param lookupCodes on the heap; null if the part has no axes or the segment has not loaded them
 * @param heapCodes by stage: a copy of {@code codes}; null if the segment has not made one
 */
public record Part(
    PartModel model,
    int firstRow,
    int rowCount,
    boolean isSortedTie,
    short[] boxes,
    CheckedChunks[] codes,
    @Nullable ByteCodes byteCodes,
    @Nullable LookupCodes lookupCodes,
    HeapCodeKernel.Stage @Nullable [] heapCodes) {
  /** Creates a part from intact data. */
  static Part create(
      PartModel model,
      int firstRow,
      boolean isSortedTie,
      MemorySegment boxData,
      MemorySegment codeData) {
    short[] boxes = boxData.toArray(FileLayouts.SHORT);
    long offset = 0;
    CodeStage[] stages = model.codebook().stages();
    var codes = new CheckedChunks[stages.length];
    for (int stage = 0; stage < stages.length; stage++) {
      int blockBytes = stages[stage].layout().getWordCount() * WORD_BYTES;
      long stageBytes = (long) model.getBlockCount() * blockBytes;
      codes[stage] = new CheckedChunks(codeData.asSlice(offset, stageBytes), blockBytes);
      offset += stageBytes;
    }
    return new Part(model, firstRow, model.rowCount(), isSortedTie, boxes, codes, null, null, null);
  }

  /** Returns whether the blocks have bounding boxes, and so hold rows that are near each other. */
  public boolean hasBoxes() {
    return boxes.length > 0;
  }

  /** Reads the objects that a scan visits first, and returns a meaningless value. */
  public int prefetch() {
    if (byteCodes != null) {
      return byteCodes.prefetch();
    }
    FeatureMap map = model.featureMap();
    BoxGrid grid = model.boxGrid();
    return map.centroid().length
        + map.axisColumns().length
        + grid.minima().length
        + grid.maxima().length;
  }

  Part withByteCodes(ByteCodes newByteCodes) {
    return new Part(
        model, firstRow, rowCount, isSortedTie, boxes, codes, newByteCodes, lookupCodes, heapCodes);
  }

  Part withLookupCodes(LookupCodes newLookupCodes) {
    return new Part(
        model, firstRow, rowCount, isSortedTie, boxes, codes, byteCodes, newLookupCodes, heapCodes);
  }

  /** Returns the size of the codes that {@link #withHeapCodes} copies, which may be 0. */
  long getCopyableCodeBytes() {
    boolean isCopyable =
        model.featureMap().axisCount() > 0
            && model.codebook().stages()[0].layout().narrowWordCount() == 0;
    return isCopyable ? model.getCodeBytes() : 0;
  }

  /**
   * Returns this part with a copy of its intact codes, if {@link HeapCodeKernel} can score them.
   */
  Part withHeapCodes() {
    if (getCopyableCodeBytes() == 0) {
      return this;
    }
    CodeStage[] stages = model.codebook().stages();
    var copies = new HeapCodeKernel.Stage[stages.length];
    Arrays.setAll(
        copies, stage -> stages[stage].layout().createHeapStage(codes[stage].copyShorts()));
    return new Part(
        model, firstRow, rowCount, isSortedTie, boxes, codes, byteCodes, lookupCodes, copies);
  }
}
