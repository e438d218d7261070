package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.LONG;

import dev.coppice.index.part.CodeLayout;
import dev.coppice.index.part.CodeStage;
import dev.coppice.index.part.Codebook;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Everything in which format versions 2 to 4 differ from the current one.
 *
 * <ul>
 *   <li>Up to version 4 a file has no section table. The vectors, keys, id table and id filter come
 *       in that order. The rest of the file has the model, boxes and codes of each part in turn.
 *   <li>Up to version 3 a part of identical vectors is not sorted by id.
 *   <li>In version 2 keys have no checksum, and codes have one stage.
 * </ul>
 */
final class LegacyFormat {
  private static final int MAX_VERSION = 4;

  private static final int MIN_VERSION = 2;

  private LegacyFormat() {}

  static boolean isLegacy(int formatVersion) {
    return formatVersion >= MIN_VERSION && formatVersion <= MAX_VERSION;
  }

  static boolean sortsIdenticalRows(int formatVersion) {
    return formatVersion > 3;
  }

  /** Returns the sections that the header implies. All data of the parts is in one of them. */
  static SectionTable divideFile(
      MemorySegment file, int formatVersion, int dimension, int rowCount) {
    Map<SectionType, Long> sizes =
        new EnumMap<>(SegmentWriter.getRowSectionSizes(dimension, rowCount));
    if (formatVersion == 2) {
      sizes.put(SectionType.KEYS, (long) rowCount * KeySection.KEY_BYTES);
    }
    sizes.put(SectionType.PART_MODELS, file.byteSize() - SectionTable.getEndOffset(sizes));
    return SectionTable.divideFile(file, sizes);
  }

  /** Opens the parts of a file that {@link #divideFile} divided. */
  static PartSections openParts(SectionTable table) {
    var cursor = new PartSections.Cursor(table.getSection(SectionType.PART_MODELS));
    return new PartSections(cursor, cursor, cursor);
  }

  /** Returns a copy in memory of the keys of an intact file of version 2, with checksums. */
  static KeySection readVersion2Keys(SectionTable table, VectorSection vectors, int rowCount) {
    MemorySegment stored = table.getSection(SectionType.KEYS);
    var keys = new KeySection(Arena.ofAuto().allocate(KeySection.getByteCount(rowCount)), vectors);
    var checksum = new RowChecksum();
    for (int row = 0; row < rowCount; row++) {
      keys.writeKey(
          row, stored.getAtIndex(LONG, 2L * row), stored.getAtIndex(LONG, 2L * row + 1), checksum);
    }
    return keys;
  }

  /** The steps and zero codes of the only stage are in feature order. */
  static Codebook readVersion2Codebook(ByteBuffer buffer) {
    CodeLayout layout = PartModelCodec.readLayout(buffer);
    float[] stepsByFeature = PartModelCodec.readFloats(buffer);
    int[] zeroCodesByFeature = PartModelCodec.readInts(buffer);
    float[] steps = new float[stepsByFeature.length];
    int[] zeroCodes = new int[steps.length];
    for (int field = 0; field < steps.length; field++) {
      steps[field] = stepsByFeature[layout.features()[field]];
      zeroCodes[field] = zeroCodesByFeature[layout.features()[field]];
    }
    double minSquaredNorm = buffer.getDouble();
    double normStep = buffer.getDouble();
    double errorStep = buffer.getDouble();
    double maxDecodedNorm = buffer.getDouble();
    double maxCodeNorm = buffer.getDouble();
    double meanError = buffer.getDouble();
    var stage =
        new CodeStage(layout, steps, zeroCodes, minSquaredNorm, errorStep, maxCodeNorm, meanError);
    return new Codebook(new CodeStage[] {stage}, normStep, maxDecodedNorm);
  }

  /** The boxes cover the first features of the only stage, and only their number is stored. */
  static int[] readVersion2BoxFeatures(Codebook codebook, ByteBuffer buffer) {
    return Arrays.copyOf(codebook.stages()[0].layout().features(), buffer.getInt());
  }
}
