package dev.coppice.server.persistence;

import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.WriteAheadLog;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocated files that give the WAL room for elections, restarts and deletes when the disk is full.
 * They are then deleted, unless the file system keeps freed blocks for root: in that case each
 * becomes a WAL file in turn.
 */
final class SpaceReserve implements WriteAheadLog.Reserve {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReserve.class);

  /**
   * The file whose deletion shows whether freed blocks are usable, and the prefix of the others.
   */
  private static final String FILE_NAME = "reserve";

  private static final int FILE_COUNT = 8;

  private final Disk disk;
  private final long reserveBytes;
  private final Deque<String> fileNames = new ArrayDeque<>();
  private boolean isAllocated;
  private volatile boolean isInUse;

  SpaceReserve(Disk disk, long reserveBytes) {
    this.disk = disk;
    this.reserveBytes = reserveBytes;
    // A copy of the directory has the files, but not their blocks.
    disk.list().stream().filter(name -> name.startsWith(FILE_NAME)).forEach(fileNames::add);
    release();
    tryAllocate();
  }

  /** Returns whether the free space is needed for the WAL. Any thread may call it. */
  boolean isInUse() {
    return isInUse;
  }

  @Override
  public void release() {
    if (fileNames.isEmpty()) {
      return;
    }
    if (fileNames.remove(FILE_NAME)) {
      disk.delete(FILE_NAME);
    }
    if (disk.getFreeBytes() >= getSpareFileBytes() / 2) {
      deleteFiles();
    }
    isAllocated = false;
    setInUse(disk.getFreeBytes() < 2 * reserveBytes);
  }

  @Override
  public long getSpareFileBytes() {
    return reserveBytes / FILE_COUNT;
  }

  @Override
  public Optional<String> takeSpareFile() {
    return Optional.ofNullable(fileNames.poll());
  }

  /** Returns the space that the WAL can fill with records of up to {@code maxRecordBytes}. */
  long getUsableBytes(long maxRecordBytes) {
    long spareBytes =
        maxRecordBytes < getSpareFileBytes() ? fileNames.size() * getSpareFileBytes() : 0;
    return Math.max(disk.getFreeBytes(), spareBytes);
  }

  /** Allocates a missing reserve if that leaves as much space free. */
  void tryAllocate() {
    if (isAllocated) {
      return;
    }
    setInUse(disk.getFreeBytes() < 2 * reserveBytes);
    if (!isInUse) {
      deleteFiles();
      try {
        for (int index = 0; index < FILE_COUNT; index++) {
          fileNames.add(index == 0 ? FILE_NAME : FILE_NAME + "-" + index);
          disk.allocate(fileNames.getLast(), getSpareFileBytes());
        }
        isAllocated = true;
      } catch (UncheckedIOException failure) {
        LOGGER.debug("Cannot allocate the reserve", failure);
        deleteFiles();
      }
    }
  }

  private void deleteFiles() {
    fileNames.forEach(disk::delete);
    fileNames.clear();
  }

  private void setInUse(boolean isNowInUse) {
    if (isNowInUse && !isInUse) {
      LOGGER.error(
          "The disk is full. The node takes no upserts until {} bytes are free.", 2 * reserveBytes);
    } else if (isInUse && !isNowInUse) {
      LOGGER.info("The disk has free space again");
    }
    isInUse = isNowInUse;
  }
}
