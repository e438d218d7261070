package dev.coppice.protocol.codec;

/**
 * Moves the components of one record type to and from bytes. {@link AccessorGenerator} implements
 * it. {@code members} has one element per component.
 */
interface ComponentAccessor {
  void writeComponents(Object value, Member[] members, Output output, int depth);

  /** Reads the first {@code componentCount} components, and gives the others their defaults. */
  Object readRecord(int componentCount, Member[] members, Input input, int depth);
}
