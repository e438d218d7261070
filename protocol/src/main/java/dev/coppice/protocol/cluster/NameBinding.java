package dev.coppice.protocol.cluster;

/**
 * What the name of a collection or an alias stands for. Of two bindings of a name, the one with the
 * higher version holds.
 *
 * @param collectionId {@link #NO_COLLECTION} once the name is deleted
 */
public record NameBinding(String name, long version, int collectionId) {
  public static final int NO_COLLECTION = -1;

  /** Returns the binding of a name that was never used. */
  public static NameBinding createUnused(String name) {
    return new NameBinding(name, 0, NO_COLLECTION);
  }

  public boolean isBound() {
    return collectionId != NO_COLLECTION;
  }
}
