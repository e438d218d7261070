package dev.coppice.server.persistence;

import dev.coppice.server.storage.Disk;
import java.util.HexFormat;

/**
 * An empty file that each run of a node creates, and whose ctime it records in the WAL. No program
 * can set a ctime, so a marker that was copied or restored no longer matches its record. A
 * block-level snapshot does match.
 */
public record BootMarker(long bootId, long changedNanos) {
  private static final String PREFIX = "boot-";

  /** Creates the file durably. The previous marker must stay until the WAL holds this one. */
  static BootMarker create(Disk disk, long bootId) {
    String name = getFileName(bootId);
    disk.create(name).close();
    disk.sync(name);
    disk.syncDirectory();
    return new BootMarker(bootId, disk.getTimes(name).changedNanos());
  }

  /** Returns whether {@code disk} holds the very file that {@link #create} made. */
  boolean isOriginal(Disk disk) {
    String name = getFileName(bootId);
    return disk.list().contains(name) && disk.getTimes(name).changedNanos() == changedNanos;
  }

  void deleteOtherMarkers(Disk disk) {
    disk.list().stream()
        .filter(name -> name.startsWith(PREFIX) && !name.equals(getFileName(bootId)))
        .forEach(disk::delete);
  }

  private static String getFileName(long bootId) {
    return PREFIX + HexFormat.of().toHexDigits(bootId);
  }
}
