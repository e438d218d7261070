package dev.coppice.formats.reader;

import static java.util.function.Predicate.not;

import dev.coppice.formats.export.ExportManifest;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Finds the files that a directory or a glob stands for. */
final class InputPaths {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{]");

  /** Hidden names, and those that Hadoop, Spark and Dask write beside the files of a table. */
  private static final Pattern SKIPPED_IN_GLOB =
      Pattern.compile("\\..*|_(SUCCESS|temporary|(common_)?metadata|(started|committed)_[^.]*)");

  /** Arrow and Spark skip the same names. */
  private static final Pattern SKIPPED_IN_DIRECTORY = Pattern.compile("\\..*|_[^=]*");

  /** The logs of Delta Lake, Hudi and Spark's streaming sink. */
  private static final List<String> TABLE_LOGS =
      List.of("_delta_log", ".hoodie", "_spark_metadata");

  /** The sorted files to read, and the data files that their names exclude. */
  record Selection(List<Path> files, List<Path> skippedFiles) {}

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
  static Selection expandGlob(Path glob, ReadOptions options) throws IOException {
    PathMatcher matcher = glob.getFileSystem().getPathMatcher("glob:" + glob);
    Path root = findGlobRoot(glob);
    int maxDepth =
        glob.toString().contains("**") ? Integer.MAX_VALUE : root.relativize(glob).getNameCount();
    Selection selection = selectFiles(root, maxDepth, matcher, SKIPPED_IN_GLOB, options);
    if (selection.files().isEmpty()) {
      throw new NoSuchFileException(glob.toString());
    }
    return selection;
  }

  /** Returns the sorted files of a directory of tables, and none for any other directory. */
  static Selection listTables(Path directory, ReadOptions options) throws IOException {
    if (Files.exists(directory.resolve(ExportManifest.FILE_NAME))) {
      return new Selection(List.of(), List.of());
    }
    Selection selection =
        selectFiles(directory, Integer.MAX_VALUE, _ -> true, SKIPPED_IN_DIRECTORY, options);
    List<Path> files = selection.files();
    List<Path> otherFiles = files.stream().filter(file -> !isTable(file, options)).toList();
    if (otherFiles.size() == files.size()) {
      return new Selection(List.of(), List.of());
    }
    if (!otherFiles.isEmpty()) {
      throw new IllegalArgumentException(
          otherFiles.getFirst()
              + " is not a CSV, JSON Lines or Parquet file; move it out of the directory");
    }
    return selection;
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

  /** A broken link counts as a file, so that opening it fails. */
  private static Selection selectFiles(
      Path root, int maxDepth, PathMatcher matcher, Pattern skippedName, ReadOptions options)
      throws IOException {
    var selection = new Selection(new ArrayList<>(), new ArrayList<>());
    try (Stream<Path> paths = Files.walk(root, maxDepth, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path :
          paths.filter(matcher::matches).filter(not(Files::isDirectory)).sorted().toList()) {
        if (streamNames(root.relativize(path)).noneMatch(skippedName.asMatchPredicate())) {
          selection.files().add(path);
        } else if (options.format() != null || FileFormat.findByExtension(path).isPresent()) {
          selection.skippedFiles().add(path);
        }
      }
    }
    var directories = new HashSet<Path>();
    for (Path file : selection.files()) {
      Path directory = file.toAbsolutePath().normalize().getParent();
      for (; directory != null && directories.add(directory); directory = directory.getParent()) {
        checkNoTableLog(root, directory);
      }
    }
    return selection;
  }

  /**
   * Such a table keeps the files of its earlier versions, and only its log lists the current ones.
   */
  private static void checkNoTableLog(Path root, Path directory) throws IOException {
    Path log =
        TABLE_LOGS.stream()
            .map(directory::resolve)
            .filter(Files::isDirectory)
            .findAny()
            .orElse(null);
    Path icebergLog = directory.resolve("metadata");
    if (log == null && Files.isDirectory(icebergLog) && Files.isReadable(icebergLog)) {
      try (DirectoryStream<Path> versions =
          Files.newDirectoryStream(icebergLog, "*.metadata.json")) {
        log = versions.iterator().hasNext() ? icebergLog : null;
      }
    }
    if (log != null) {
      throw new IllegalArgumentException(
          ("%s: %s is the log of a table, whose files may include deleted and replaced rows; write"
                  + " the table's current rows to plain Parquet files, and import those")
              .formatted(root, log));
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
