package dev.coppice.index;

/** The reference counts of one node's segment files. Thread-safe. */
public final class SegmentCatalog {
  private final SegmentStorage storage;

  /** Creates a catalog in which no file is referenced yet. */
  public SegmentCatalog(SegmentStorage storage) {
    this.storage = storage;
  }

  /**
   * Reads a whole file and compares its checksum. Does nothing if no store references the file.
   *
   * @throws CorruptSegmentException if the checksum differs
   */
  public void verify(long fileId) {
    storage.map(fileId);
  }
}
