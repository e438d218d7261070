package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.SHORT;
import static dev.coppice.index.segment.FileLayouts.alignToLine;
import static dev.coppice.index.segment.FileLayouts.checkField;

import dev.coppice.index.part.PartEncoder.EncodedPart;
import dev.coppice.index.part.PartModel;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads or writes the parts of a segment, once. Parts own consecutive rows. Each of the three
 * sections has one range per part, padded to a multiple of 64 bytes: its model ({@link
 * PartModelCodec}), its boxes, or its codes.
 */
record PartSections(Cursor models, Cursor boxes, Cursor codes) {
  /** Hands out consecutive ranges of a section. */
  static final class Cursor {
    private MemorySegment remainder;

    Cursor(MemorySegment section) {
      remainder = section;
    }

    private ByteBuffer peekRemainder() {
      return remainder.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    private MemorySegment takeRange(long byteCount) {
      MemorySegment range = remainder.asSlice(0, byteCount);
      remainder = remainder.asSlice(alignToLine(byteCount));
      return range;
    }

    private void writeWords(short[] words) {
      MemorySegment.copy(
          words, 0, takeRange((long) words.length * Short.BYTES), SHORT, 0, words.length);
    }
  }

  static PartSections open(SectionTable table) {
    return new PartSections(
        new Cursor(table.getSection(SectionType.PART_MODELS)),
        new Cursor(table.getSection(SectionType.BOXES)),
        new Cursor(table.getSection(SectionType.CODES)));
  }

  /** Returns the sizes of the sections that hold {@code parts}. */
  static Map<SectionType, Long> getSizes(List<EncodedPart> parts) {
    List<PartModel> models = parts.stream().map(EncodedPart::model).toList();
    return Map.of(
        SectionType.PART_MODELS,
        models.stream().mapToLong(model -> alignToLine(PartModelCodec.getByteCount(model))).sum(),
        SectionType.BOXES,
        models.stream().mapToLong(PartModel::getBoxBytes).sum(),
        SectionType.CODES,
        models.stream().mapToLong(PartModel::getCodeBytes).sum());
  }

  void writeParts(List<EncodedPart> parts) {
    for (EncodedPart part : parts) {
      ByteBuffer buffer = models.peekRemainder();
      PartModelCodec.writeModel(part.model(), buffer);
      models.takeRange(buffer.position());
      boxes.writeWords(part.boxes());
      codes.writeWords(part.codes());
    }
  }

  /** Reads the parts from intact sections. */
  List<Part> readParts(SegmentHeader header) {
    List<Part> parts = new ArrayList<>();
    int firstRow = 0;
    for (int index = 0; index < header.partCount(); index++) {
      ByteBuffer buffer = models.peekRemainder();
      PartModel model = PartModelCodec.readModel(header.formatVersion(), buffer);
      models.takeRange(buffer.position());
      checkField(
          "the dimension of a part", model.featureMap().centroid().length, header.dimension());
      parts.add(
          Part.create(
              model,
              firstRow,
              LegacyFormat.sortsIdenticalRows(header.formatVersion()) && model.hasIdenticalRows(),
              boxes.takeRange(model.getBoxBytes()),
              codes.takeRange(model.getCodeBytes())));
      firstRow += model.rowCount();
    }
    if (!parts.isEmpty()) {
      checkField("the row count of the parts", firstRow, header.rowCount());
    }
    return parts;
  }
}
