package dev.coppice.formats.reader;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Detects writes to input files, which would mix rows of two versions. Deleting a file or renaming
 * another over it does not change what an open reader sees.
 */
final class ChangeDetector {
  private final Map<Path, BasicFileAttributes> initialAttributes = new HashMap<>();

  /** Call this before the file is opened. */
  void addFile(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (attributes.isRegularFile()) {
      initialAttributes.put(path, attributes);
    }
  }

  void removeFile(Path path) {
    initialAttributes.remove(path);
  }

  /** Throws unless everything that has been read so far is from the files' initial versions. */
  void checkUnchanged() {
    initialAttributes.forEach(
        (path, initial) -> {
          if (hasChanged(path, initial)) {
            throw new IllegalArgumentException(
                "%s was modified while it was read; run the command again once it is complete"
                    .formatted(path.getFileName()));
          }
        });
  }

  private static boolean hasChanged(Path path, BasicFileAttributes initial) {
    try {
      BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
      return Objects.equals(current.fileKey(), initial.fileKey())
          && (current.size() != initial.size()
              || !current.lastModifiedTime().equals(initial.lastModifiedTime()));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
