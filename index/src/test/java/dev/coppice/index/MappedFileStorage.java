package dev.coppice.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Maps real files, so that the benchmark sees the page cache as a node does. Never syncs. */
public final class MappedFileStorage implements SegmentStorage {
  private final Path directory;
  private long nextFileId;

  public MappedFileStorage(Path directory) {
    this.directory = directory;
  }

  @Override
  public synchronized long write(MemorySegment contents) {
    try (FileChannel channel = FileChannel.open(getPath(nextFileId), CREATE_NEW, WRITE)) {
      for (ByteBuffer buffer = contents.asByteBuffer(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      return nextFileId++;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public MemorySegment map(long fileId) {
    try (FileChannel channel = FileChannel.open(getPath(fileId))) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void delete(long fileId) {
    try {
      Files.delete(getPath(fileId));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getPath(long fileId) {
    return directory.resolve(fileId + ".segment");
  }
}
