package dev.coppice.formats.reader;

import dev.coppice.formats.export.ExportManifest;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Finds the files that a directory or a glob stands for. */
final class InputPaths {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{]");

  private InputPaths() {}

  static boolean isGlob(Path path) {
    return hasGlobCharacter(path) && !Files.exists(path);
  }

  /** Returns the deepest directory of {@code glob} whose path has no wildcard. */
  static Path findGlobRoot(Path glob) {
    Path root = glob;
    while (hasGlobCharacter(root)) {
      root = getDirectory(root);
    }
    return root;
  }

  /** Returns the sorted files that match {@code glob}, of which there is at least one. */
  static List<Path> expandGlob(Path glob) throws IOException {
    PathMatcher matcher = glob.getFileSystem().getPathMatcher("glob:" + glob);
    Path root = findGlobRoot(glob);
    int maxDepth =
        glob.toString().contains("**") ? Integer.MAX_VALUE : root.relativize(glob).getNameCount();
    List<Path> files = listFiles(root, maxDepth).stream().filter(matcher::matches).toList();
    if (files.isEmpty()) {
      throw new NoSuchFileException(glob.toString());
    }
    return files;
  }

  /** Returns the sorted files of a directory of tables, and none for any other directory. */
  static List<Path> listTables(Path directory, ReadOptions options) throws IOException {
    if (Files.exists(directory.resolve(ExportManifest.FILE_NAME))) {
      return List.of();
    }
    List<Path> files = listFiles(directory, Integer.MAX_VALUE);
    List<Path> otherFiles = files.stream().filter(file -> !isTable(file, options)).toList();
    if (otherFiles.size() == files.size()) {
      return List.of();
    }
    if (!otherFiles.isEmpty()) {
      throw new IllegalArgumentException(
          otherFiles.getFirst()
              + " is not a CSV, JSON Lines or Parquet file; move it out of the directory");
    }
    return files;
  }

  static Path findCommonDirectory(List<Path> files) {
    Path directory = getDirectory(files.getFirst().toAbsolutePath().normalize());
    for (Path file : files) {
      while (!file.toAbsolutePath().normalize().startsWith(directory)) {
        directory = getDirectory(directory);
      }
    }
    return directory;
  }

  static Stream<String> streamNames(Path path) {
    return StreamSupport.stream(path.spliterator(), false).map(Path::toString);
  }

  /** Leaves out the files under a name that starts with a dot or an underscore. */
  private static List<Path> listFiles(Path directory, int maxDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, maxDepth, FileVisitOption.FOLLOW_LINKS)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(
              path ->
                  streamNames(directory.relativize(path))
                      .noneMatch(name -> name.matches("\\..*|_[^=]*")))
          .sorted()
          .toList();
    }
  }

  private static boolean isTable(Path path, ReadOptions options) {
    FileFormat format =
        options.format() == null ? FileFormat.findByExtension(path).orElse(null) : options.format();
    return format != null && format.hasColumns();
  }

  private static Path getDirectory(Path path) {
    return path.resolveSibling("");
  }

  private static boolean hasGlobCharacter(Path path) {
    return GLOB_CHARACTER.matcher(path.toString()).find();
  }
}
