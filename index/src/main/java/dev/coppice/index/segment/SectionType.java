package dev.coppice.index.segment;

/**
 * The sections that this release knows. A new kind of data gets a new constant and a class that
 * reads and writes it, and needs no new format version. A code is never reused.
 */
enum SectionType {
  /** See {@link VectorSection}. */
  VECTORS(1, true),
  /** See {@link KeySection}. */
  KEYS(2, true),
  /** See {@link IdIndex}. */
  ID_TABLE(3, true),
  ID_FILTER(4, true),
  /** See {@link PartSections}. */
  PART_MODELS(5, true),
  BOXES(6, true),
  CODES(7, true),
  /** The int32 words of a {@link dev.coppice.index.part.SupportTable}. */
  SUPPORTS(8, false),
  /** See {@link LookupSection}. */
  LOOKUP_CODES(9, false),
  /** See {@link PayloadSection}. */
  PAYLOADS(16, true),
  /** See {@link SegmentColumns}. */
  COLUMNS(17, false);

  final int code;

  /**
   * Whether a release that does not know the section must refuse the file. Such a release skips any
   * other section, and omits it when it rewrites the rows, so that section must be recomputable.
   */
  final boolean isRequired;

  SectionType(int code, boolean isRequired) {
    this.code = code;
    this.isRequired = isRequired;
  }
}
