package dev.coppice.protocol.codec;

/** The input has an enum constant or a record that only a later release knows. */
final class UnknownTagException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  UnknownTagException(int tag, String typeName) {
    super("tag=0x%08x is not a %s that this release knows".formatted(tag, typeName));
  }
}
