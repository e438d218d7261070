package dev.coppice.formats.input;

import dev.coppice.formats.npy.NpyArray;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Reads points from the ZIP archives of .npy files that numpy.savez writes. */
public final class NpzFiles {
  private static final String EXTENSION = ".npy";

  private NpzFiles() {}

  public static FileContent openContent(Path path, Columns columns) throws IOException {
    try (var archive = new ZipFile(path.toFile())) {
      List<String> names =
          archive.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.endsWith(EXTENSION))
              .map(name -> name.substring(0, name.length() - EXTENSION.length()))
              .toList();
      if (Set.copyOf(names).size() < names.size()) {
        throw new IllegalArgumentException("the archive repeats the name of an array: " + names);
      }
      String vectorName = columns.findDataset(names);
      List<String> others = names.stream().filter(name -> !name.equals(vectorName)).toList();
      int idIndex = columns.selectDeclaredId(others, "ids");
      var unusedNames = new ArrayList<>(others);
      if (idIndex != Columns.NONE) {
        unusedNames.remove(idIndex);
      }
      columns.ignoreDatasets(unusedNames, vectorName);
      Matrix vectors =
          BinaryMatrices.openNpy(extractArray(archive, vectorName), columns.getOptions());
      return new FileContent(
          vectors,
          idIndex == Columns.NONE
              ? null
              : IdFiles.openArray(extractArray(archive, others.get(idIndex)), vectors.rowCount()));
    }
  }

  private static NpyArray extractArray(ZipFile archive, String name) throws IOException {
    ZipEntry entry = archive.getEntry(name + EXTENSION);
    // ZipFile does not verify checksums.
    try (var input = new CheckedInputStream(archive.getInputStream(entry), new CRC32())) {
      MemorySegment content = SpoolFile.copyAndMap(input);
      if (input.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException("the checksum of %s does not match".formatted(entry.getName()));
      }
      return InputFiles.parseNpy(content);
    }
  }
}
