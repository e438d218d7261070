package dev.coppice.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The former stores of a data directory that may hold acknowledged writes which the cluster lacks.
 * Only an operator deletes them.
 */
public final class DivergedStores {
  public static final String NAME_PREFIX = "store.diverged-";

  private final Path dataDirectory;

  /** Avoids a listing at each report of a node that has none. */
  private boolean mayExist = true;

  public DivergedStores(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  /**
   * Replaces the store of a stopped node by an empty one, and returns its new path. The {@link
   * Disk#quarantine} that must follow makes this durable.
   */
  public synchronized Path keepStore() {
    int index = 1;
    while (Files.exists(dataDirectory.resolve(NAME_PREFIX + index))) {
      index++;
    }
    Path store = dataDirectory.resolve("store");
    try {
      Path keptStore = Files.move(store, dataDirectory.resolve(NAME_PREFIX + index));
      mayExist = true;
      Files.createDirectory(store);
      return keptStore;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set %s aside".formatted(store), e);
    }
  }

  /** Returns whether the data directory has such a store. Thread-safe. */
  public synchronized boolean hasStore() {
    if (mayExist) {
      try (Stream<Path> paths = Files.list(dataDirectory)) {
        mayExist = paths.anyMatch(path -> path.getFileName().toString().startsWith(NAME_PREFIX));
      } catch (IOException _) {
        // The last result stands: a lack of file descriptors must not stop the node.
      }
    }
    return mayExist;
  }
}
