package dev.coppice.cli.chaos;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a stopped node. Its layout is in {@code docs/formats.md}. */
final class DiskDamage {
  private static final int MAX_TORN_BYTES = 4096;

  private DiskDamage() {}

  /** Replaces the end of the newest WAL file, synced or not, with a shorter run of random bytes. */
  static void tearWal(Path dataDirectory, RandomGenerator random) throws IOException {
    Path path = listStoreFiles(dataDirectory, ".log").getLast();
    byte[] contents = Files.readAllBytes(path);
    int length = contents.length;
    while (length > 0 && contents[length - 1] == 0) {
      length--;
    }
    int lostBytes = Math.min(length, random.nextInt(1, MAX_TORN_BYTES));
    var garbage = new byte[random.nextInt(lostBytes + 1)];
    random.nextBytes(garbage);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length - lostBytes);
      file.seek(file.length());
      file.write(garbage);
    }
  }

  /** Inverts one bit of a random segment file, if the node has any. */
  static void corruptSegment(Path dataDirectory, RandomGenerator random) throws IOException {
    List<Path> paths = listStoreFiles(dataDirectory, ".seg");
    if (!paths.isEmpty()) {
      invertBit(paths.get(random.nextInt(paths.size())), random);
    }
  }

  static void invertBit(Path path, RandomGenerator random) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
    }
  }

  /** Returns the files whose name ends with {@code suffix}, except empty ones, sorted by name. */
  static List<Path> listStoreFiles(Path dataDirectory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.list(dataDirectory.resolve("store"))) {
      return paths
          .filter(path -> path.toString().endsWith(suffix) && path.toFile().length() > 0)
          .sorted()
          .toList();
    }
  }
}
