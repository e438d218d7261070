package dev.coppice.backup.store;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Named byte strings. A key consists of segments that {@code /} separates, and is written at most
 * once. Every call reflects all writes and deletes that any process has completed before it.
 *
 * <p>All methods are thread-safe, block, and throw {@link java.io.UncheckedIOException} on failure.
 */
public interface ObjectStore extends AutoCloseable {
  /** Opens the store of a target, or throws {@link IllegalArgumentException}. */
  interface Opener {
    ObjectStore openStore(String target);

    /**
     * Opens a store whose blocked calls fail once {@code isCancelled} returns true. The default
     * suits only stores that never block.
     */
    default ObjectStore openStore(String target, BooleanSupplier isCancelled) {
      return openStore(target);
    }
  }

  /** The old versions and the delete markers that the store has kept of an absent key. */
  record DeletedObject(String key, List<String> versionIds, List<String> deleteMarkerIds) {}

  /** Stores the first {@code byteCount} of {@code bytes}, atomically and durably. */
  void putObject(String key, byte[] bytes, int byteCount);

  /** Returns up to {@code maxByteCount} bytes from {@code offset} on, or null for an absent key. */
  byte @Nullable [] readObject(String key, int offset, int maxByteCount);

  /**
   * Returns the size of each object whose key starts with {@code prefix}, which ends in a slash.
   */
  Map<String, Long> listObjects(String prefix);

  /** Deletes the object durably, if it exists. */
  void deleteObject(String key);

  /** Returns the deleted objects whose keys start with {@code prefix}, whoever has deleted them. */
  default List<DeletedObject> listDeletedObjects(String prefix) {
    return List.of();
  }

  /** Erases all versions of {@code object}, or returns the store's refusal. */
  default Optional<String> tryEraseObject(DeletedObject object) {
    return Optional.empty();
  }

  @Override
  default void close() {}
}
