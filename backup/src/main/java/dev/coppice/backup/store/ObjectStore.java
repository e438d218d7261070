package dev.coppice.backup.store;

import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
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

  /**
   * Erases the copies that the store has kept of deleted objects, or throws and describes those
   * that remain. It affects only keys that start with {@code prefix} and match {@code keyPattern}.
   */
  default void eraseDeletedObjects(String prefix, Pattern keyPattern) {}

  @Override
  default void close() {}
}
