package dev.coppice.index;

/** A flush, merge or compaction. Pass it to {@link PointStore#finishMaintenance} after it ran. */
public final class MaintenanceTask implements Runnable {
  MaintenanceTask() {}

  /** Builds and writes a segment, on any thread. Throws what the storage throws. */
  @Override
  public void run() {}
}
