package dev.coppice.formats.export;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.input.InputFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Locates the ids file of a .npy export. If the vectors' name is a symbolic link, the ids may be
 * beside the link or beside its target. During a commit they are in a pending file.
 */
public final class ExportIdFiles {
  public static final String PENDING_SUFFIX_PATTERN = "\\.\\p{XDigit}{8}\\.pending";

  private ExportIdFiles() {}

  /** Returns where an export to {@code vectorPath} writes its ids. */
  public static Path selectOutputPath(Path vectorPath) throws IOException {
    Path besideName = ExportTrailer.getIdPath(vectorPath);
    if (!Files.isSymbolicLink(vectorPath)) {
      return besideName;
    }
    Path besideTarget = ExportTrailer.getIdPath(AtomicFile.resolveLinks(vectorPath));
    if (!Files.exists(besideName, NOFOLLOW_LINKS)) {
      return besideTarget;
    }
    if (Files.exists(besideTarget)
        && !(Files.exists(besideName)
            && besideName.toRealPath().equals(besideTarget.toRealPath()))) {
      throw new IllegalArgumentException(
          "%s is a symbolic link, and both %s and %s could be its ids file; remove the first"
              .formatted(vectorPath, besideName, besideTarget));
    }
    return besideName;
  }

  /** The checksum in the name keeps a later export from replacing ids that are still needed. */
  public static Path getPendingPath(Path idPath, ExportTrailer trailer) throws IOException {
    return Path.of(
        "%s.%s.pending"
            .formatted(
                AtomicFile.resolveLinks(idPath), HexFormat.of().toHexDigits(trailer.idChecksum())));
  }

  /** Returns the possible ids files that exist. Either file may have been compressed since. */
  public static List<Path> findExistingPaths(Path vectorPath) throws IOException {
    return listIdPaths(vectorPath).stream()
        .<Path>mapMulti((path, sink) -> List.of(path, Path.of(path + ".gz")).forEach(sink))
        .filter(Files::exists)
        .toList();
  }

  /** Like {@link #findExistingPaths}, preceded by the pending file that {@code trailer} names. */
  public static List<Path> findCandidates(Path vectorPath, ExportTrailer trailer)
      throws IOException {
    var candidates = new ArrayList<Path>();
    for (Path idPath : listIdPaths(vectorPath)) {
      Path pendingPath = getPendingPath(idPath, trailer);
      if (Files.exists(pendingPath)) {
        candidates.add(pendingPath);
      }
    }
    candidates.addAll(findExistingPaths(vectorPath));
    return candidates;
  }

  private static List<Path> listIdPaths(Path vectorPath) throws IOException {
    List<Path> names =
        Files.isSymbolicLink(vectorPath)
            ? List.of(vectorPath, AtomicFile.resolveLinks(vectorPath))
            : List.of(vectorPath);
    return names.stream()
        .map(name -> ExportTrailer.getIdPath(InputFiles.removeGzipExtension(name)))
        .toList();
  }
}
