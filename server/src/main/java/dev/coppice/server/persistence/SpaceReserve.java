package dev.coppice.server.persistence;

import dev.coppice.server.storage.Disk;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file without contents that is deleted when the disk is full, so that the WAL still has room for
 * elections, restarts and deletes. See journal/write-backpressure.md.
 */
final class SpaceReserve {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReserve.class);
  private static final String FILE_NAME = "reserve";

  private final Disk disk;
  private final long reserveBytes;
  private boolean isAllocated;
  private volatile boolean isInUse;

  SpaceReserve(Disk disk, long reserveBytes) {
    this.disk = disk;
    this.reserveBytes = reserveBytes;
    // A copy of the directory has the file, but not its blocks.
    disk.delete(FILE_NAME);
    tryAllocate();
  }

  /** Returns whether the free space is needed for the WAL. Any thread may call it. */
  boolean isInUse() {
    return isInUse;
  }

  /** Frees the reserve, after a write of the WAL has failed. */
  void release() {
    if (isAllocated) {
      disk.delete(FILE_NAME);
      isAllocated = false;
      setInUse(disk.getFreeBytes() < 2 * reserveBytes);
    }
  }

  /** Allocates a missing reserve if that leaves as much space free. */
  void tryAllocate() {
    if (isAllocated) {
      return;
    }
    setInUse(disk.getFreeBytes() < 2 * reserveBytes);
    if (!isInUse) {
      try {
        disk.allocate(FILE_NAME, reserveBytes);
        isAllocated = true;
      } catch (UncheckedIOException failure) {
        LOGGER.debug("Cannot allocate the reserve", failure);
        disk.delete(FILE_NAME);
      }
    }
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
