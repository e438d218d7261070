package dev.coppice.index.segment;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_WORD_COUNT;
import static dev.coppice.index.kernel.LookupKernels.STAGE_FEATURE_COUNT;
import static dev.coppice.index.segment.FileLayouts.checkField;

import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.PartEncoder.EncodedPart;
import dev.coppice.index.part.PartModel;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link LookupCodes} of each part with axes, as their components in declaration order. The
 * part's model implies all lengths.
 */
final class LookupSection {
  private LookupSection() {}

  static long getByteCount(List<PartModel> models) {
    return models.stream().mapToLong(LookupSection::getByteCount).sum();
  }

  private static long getByteCount(PartModel model) {
    if (model.featureMap().axisCount() == 0) {
      return 0;
    }
    long stageWordCount = (long) STAGE_FEATURE_COUNT + getStageWordCount(model);
    return (LookupCodes.getStageCount(model) * stageWordCount + model.boxGrid().minima().length + 1)
            * Integer.BYTES
        + LookupCodes.getBoxBytes(model.rowCount());
  }

  private static int getStageWordCount(PartModel model) {
    return LookupCodes.getBlockCount(model.rowCount()) * BLOCK_WORD_COUNT;
  }

  static void writeCodes(MemorySegment section, List<EncodedPart> parts) {
    ByteBuffer buffer = section.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    for (EncodedPart part : parts) {
      LookupCodes codes = part.lookupCodes();
      if (codes != null) {
        takeWords(buffer, codes.origins().length).asFloatBuffer().put(codes.origins());
        takeWords(buffer, codes.steps().length).asFloatBuffer().put(codes.steps());
        buffer.putFloat(codes.blockSpread()).put(codes.boxes());
        for (int[] words : codes.stages()) {
          takeWords(buffer, words.length).asIntBuffer().put(words);
        }
      }
    }
  }

  /** Returns {@code parts}, with copies on the heap of their codes in an intact section. */
  static List<Part> addCodes(MemorySegment section, List<Part> parts) {
    checkField(
        "the size of the lookup codes",
        section.byteSize(),
        getByteCount(parts.stream().map(Part::model).toList()));
    ByteBuffer buffer = section.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    var result = new ArrayList<Part>(parts.size());
    for (Part part : parts) {
      boolean hasAxes = part.model().featureMap().axisCount() > 0;
      result.add(hasAxes ? part.withLookupCodes(readCodes(buffer, part.model())) : part);
    }
    return result;
  }

  private static LookupCodes readCodes(ByteBuffer buffer, PartModel model) {
    int stageCount = LookupCodes.getStageCount(model);
    float[] origins = new float[model.boxGrid().minima().length];
    float[] steps = new float[stageCount * STAGE_FEATURE_COUNT];
    byte[] boxes = new byte[LookupCodes.getBoxBytes(model.rowCount())];
    int[][] stages = new int[stageCount][getStageWordCount(model)];
    takeWords(buffer, origins.length).asFloatBuffer().get(origins);
    takeWords(buffer, steps.length).asFloatBuffer().get(steps);
    float blockSpread = buffer.getFloat();
    buffer.get(boxes);
    for (int[] words : stages) {
      takeWords(buffer, words.length).asIntBuffer().get(words);
    }
    return new LookupCodes(origins, steps, blockSpread, boxes, stages);
  }

  /** Returns the next 32-bit words of {@code buffer}, and moves past them. */
  private static ByteBuffer takeWords(ByteBuffer buffer, int count) {
    ByteBuffer words = buffer.slice(buffer.position(), count * Integer.BYTES).order(buffer.order());
    buffer.position(buffer.position() + words.remaining());
    return words;
  }
}
