package dev.coppice.index.column;

/** Bytes that a filter has read fail their checksum. The caller knows of which file. */
public final class DamagedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedDataException(String subject) {
    super(subject + " fails its checksum");
  }
}
