package dev.coppice.formats.input;

import dev.coppice.formats.npy.NpyArray;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.io.FilenameUtils;

/** Opens input files, and decompresses those whose name ends in ".gz". */
public final class InputFiles {
  private InputFiles() {}

  public static boolean isGzip(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  public static Path removeGzipExtension(Path path) {
    return isGzip(path) ? Path.of(FilenameUtils.removeExtension(path.toString())) : path;
  }

  static InputStream openStream(Path path) throws IOException {
    InputStream input = Files.newInputStream(path);
    return isGzip(path) ? new GzipMembers(input) : input;
  }

  /** Parses the content of a .npy file, which must end with its last element. */
  public static NpyArray parseNpy(MemorySegment content) throws IOException {
    NpyArray array = NpyArray.parse(content);
    if (array.getTrailingByteCount() > 0) {
      throw new IllegalArgumentException(
          ("%d bytes follow the array's %d rows: the file is a damaged export, or holds several"
                  + " arrays, which numpy.concatenate can join")
              .formatted(array.getTrailingByteCount(), array.getRowCount()));
    }
    return array;
  }

  /** Maps the content into memory. The garbage collector releases the mapping. */
  public static MemorySegment mapContent(Path path) throws IOException {
    if (isGzip(path)) {
      try (InputStream input = openStream(path)) {
        return SpoolFile.copyAndMap(input);
      }
    }
    return mapFile(path);
  }

  /** Like {@link #mapContent}, without decompression. */
  public static MemorySegment mapFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }
}
