package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.INT;
import static dev.coppice.index.segment.FileLayouts.LONG;
import static dev.coppice.index.segment.FileLayouts.alignToLine;
import static dev.coppice.index.segment.FileLayouts.checkField;

import java.lang.foreign.MemorySegment;
import java.util.EnumMap;
import java.util.Map;

/**
 * The sections of a segment file. They follow the header without gaps, each padded to a multiple of
 * 64 bytes. The table ends the file, with one entry per section, in the same order:
 *
 * <pre>
 * int32 {@link SectionType#code} | int32 flags (1: required) | int64 size without padding
 * </pre>
 */
final class SectionTable {
  private static final int ENTRY_BYTES = 16;
  private static final int FLAGS_OFFSET = 4;
  private static final int SIZE_OFFSET = 8;
  private static final int REQUIRED_FLAG = 1;

  private final MemorySegment file;
  private final Map<SectionType, MemorySegment> sections = new EnumMap<>(SectionType.class);
  private long endOffset = SegmentHeader.BYTES;

  private SectionTable(MemorySegment file) {
    this.file = file;
  }

  /** Returns the offset at which sections of these sizes end. */
  static long getEndOffset(Map<SectionType, Long> sizes) {
    return SegmentHeader.BYTES + sizes.values().stream().mapToLong(FileLayouts::alignToLine).sum();
  }

  /** Returns the size of a file with these sections and their table. */
  static long getFileBytes(Map<SectionType, Long> sizes) {
    return getEndOffset(sizes) + (long) sizes.size() * ENTRY_BYTES;
  }

  /** Divides {@code file} into sections in the order of their types. Does not read or write it. */
  static SectionTable divideFile(MemorySegment file, Map<SectionType, Long> sizes) {
    var table = new SectionTable(file);
    new EnumMap<>(sizes).forEach((type, size) -> table.sections.put(type, table.takeSection(size)));
    return table;
  }

  /**
   * Reads the table of a file.
   *
   * @throws IllegalArgumentException if the file has a required section of an unknown type
   */
  static SectionTable read(MemorySegment file, int sectionCount) {
    var table = new SectionTable(file);
    long tableOffset = file.byteSize() - (long) sectionCount * ENTRY_BYTES;
    for (long offset = tableOffset; offset < file.byteSize(); offset += ENTRY_BYTES) {
      table.addSection(
          file.get(INT, offset),
          (file.get(INT, offset + FLAGS_OFFSET) & REQUIRED_FLAG) != 0,
          file.get(LONG, offset + SIZE_OFFSET));
    }
    checkField("the end of the sections", table.endOffset, tableOffset);
    return table;
  }

  private void addSection(int code, boolean isRequired, long size) {
    MemorySegment section = takeSection(size);
    for (SectionType type : SectionType.values()) {
      if (type.code == code) {
        if (sections.put(type, section) != null) {
          throw new IllegalArgumentException("section=%s occurs twice".formatted(type));
        }
        return;
      }
    }
    if (isRequired) {
      throw new IllegalArgumentException(
          "the required section with code=%d is unknown to this release".formatted(code));
    }
  }

  private MemorySegment takeSection(long size) {
    MemorySegment section = file.asSlice(endOffset, size);
    endOffset += alignToLine(size);
    return section;
  }

  /** Writes the table of a file that {@link #divideFile} divided; returns the number of entries. */
  int write() {
    long offset = endOffset;
    for (Map.Entry<SectionType, MemorySegment> entry : sections.entrySet()) {
      file.set(INT, offset, entry.getKey().code);
      file.set(INT, offset + FLAGS_OFFSET, entry.getKey().isRequired ? REQUIRED_FLAG : 0);
      file.set(LONG, offset + SIZE_OFFSET, entry.getValue().byteSize());
      offset += ENTRY_BYTES;
    }
    return sections.size();
  }

  boolean hasSection(SectionType type) {
    return sections.containsKey(type);
  }

  /** Returns a section that must exist. */
  MemorySegment getSection(SectionType type) {
    MemorySegment section = sections.get(type);
    if (section == null) {
      throw new IllegalArgumentException("section=%s is missing".formatted(type));
    }
    return section;
  }

  /** Returns a section that must exist and have this size. */
  MemorySegment getSection(SectionType type, long expectedBytes) {
    MemorySegment section = getSection(type);
    checkField("the size of " + type, section.byteSize(), expectedBytes);
    return section;
  }
}
