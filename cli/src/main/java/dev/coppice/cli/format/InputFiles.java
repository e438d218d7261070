package dev.coppice.cli.format;

import dev.coppice.bench.npy.NpyArray;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.input.ProxyInputStream;

/** Opens input files, and decompresses those whose name ends in ".gz". */
final class InputFiles {
  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  /** Reports each failure of the decoder as invalid input. */
  private static final class GzipStream extends ProxyInputStream {
    GzipStream(InputStream decoder) {
      super(decoder);
    }

    @Override
    protected void handleIOException(IOException cause) throws IOException {
      throw createGzipError(cause);
    }
  }

  private InputFiles() {}

  static boolean isGzip(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  static Path removeGzipExtension(Path path) {
    return isGzip(path) ? Path.of(FilenameUtils.removeExtension(path.toString())) : path;
  }

  static InputStream openStream(Path path) throws IOException {
    InputStream input = Files.newInputStream(path);
    if (!isGzip(path)) {
      return input;
    }
    try {
      // The JDK's decoder takes a damaged header of a later member for the end of the file.
      return new GzipStream(
          GzipCompressorInputStream.builder()
              .setInputStream(new BufferedInputStream(input, GZIP_BUFFER_BYTES))
              .setDecompressConcatenated(true)
              .get());
    } catch (IOException e) {
      input.close();
      throw createGzipError(e);
    }
  }

  private static ZipException createGzipError(IOException cause) {
    return new ZipException(TextValues.describeRootCause(cause));
  }

  /** Parses the content of a .npy file, which must end with its last element. */
  static NpyArray parseNpy(MemorySegment content) throws IOException {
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
  static MemorySegment mapContent(Path path) throws IOException {
    if (isGzip(path)) {
      try (InputStream input = openStream(path)) {
        return SpoolFile.copyAndMap(input);
      }
    }
    return mapFile(path);
  }

  /** Like {@link #mapContent}, without decompression. */
  static MemorySegment mapFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }
}
