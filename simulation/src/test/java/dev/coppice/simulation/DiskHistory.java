package dev.coppice.simulation;

import dev.coppice.server.storage.InMemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Block-level snapshots of a machine's disks, taken between any two operations since its first
 * start: a uniform sample of all of them, and a recent one.
 */
final class DiskHistory {
  private static final int SAMPLE_SIZE = 3;
  private static final int MAX_EARLY_OPERATION_COUNT = 24;
  private static final int MEAN_OPERATIONS_PER_RECENT_SNAPSHOT = 100;

  private final RandomGenerator random;

  /** The first element is the recent snapshot. */
  private final List<InMemoryDisk> snapshots = new ArrayList<>();

  /** The operations until the early snapshot. A disk without a log file has no node id yet. */
  private long earlyOperationCount;

  private InMemoryDisk earlySnapshot = new InMemoryDisk();
  private long operationCount;

  DiskHistory(RandomGenerator random) {
    this.random = random;
    earlyOperationCount = random.nextLong(1, MAX_EARLY_OPERATION_COUNT);
  }

  void recordOperation(InMemoryDisk disk) {
    long index = random.nextLong(++operationCount);
    if (earlyOperationCount > 0
        && disk.list().stream().anyMatch(name -> name.endsWith(".log"))
        && --earlyOperationCount == 0) {
      earlySnapshot = disk.copy();
    }
    if (snapshots.size() <= SAMPLE_SIZE) {
      snapshots.add(disk.copy());
    } else if (index < SAMPLE_SIZE) {
      snapshots.set((int) index + 1, disk.copy());
    } else if (random.nextInt(MEAN_OPERATIONS_PER_RECENT_SNAPSHOT) == 0) {
      snapshots.set(0, disk.copy());
    }
  }

  /** Returns a state from about the time at which the node first joined. */
  InMemoryDisk getEarlySnapshot() {
    return earlySnapshot.copy();
  }

  InMemoryDisk chooseSnapshot() {
    return snapshots.get(random.nextBoolean() ? 0 : random.nextInt(snapshots.size())).copy();
  }
}
