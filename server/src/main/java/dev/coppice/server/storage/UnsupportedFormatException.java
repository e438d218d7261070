package dev.coppice.server.storage;

/** A file is intact, but has a format version that this release cannot read. It must be kept. */
public final class UnsupportedFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedFormatException(String name, int version, int supportedVersion) {
    super(
        "the file %s has format version %d, but this release reads versions up to %d; run the release that wrote it"
            .formatted(name, version, supportedVersion));
  }
}
