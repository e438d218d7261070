package dev.coppice.index;

/** A segment file is truncated, fails its checksum or does not match the store that names it. */
public final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long fileId;

  /** Creates an exception for the given file. */
  public CorruptSegmentException(long fileId, String reason) {
    super("fileId=%d is corrupt: %s".formatted(fileId, reason));
    this.fileId = fileId;
  }

  /** Creates an exception whose reason is the message of {@code cause}. */
  public CorruptSegmentException(long fileId, RuntimeException cause) {
    super("fileId=%d is corrupt: %s".formatted(fileId, cause.getMessage()), cause);
    this.fileId = fileId;
  }

  /** Returns the id of the corrupt file. */
  public long getFileId() {
    return fileId;
  }
}
