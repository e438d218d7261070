package dev.coppice.server.replica;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Verifies the checksums of segment files, one file per interval, and drops a replica that has a
 * corrupt one.
 */
public final class Scrubber {
  private final ReplicaSet replicas;
  private final NodeContext context;
  private final LongArrayList remainingFileIds = new LongArrayList();

  Scrubber(ReplicaSet replicas) {
    this.replicas = replicas;
    this.context = replicas.context;
    context
        .scheduler()
        .scheduleRepeating(context.tuning().scrubIntervalNanos(), this::verifyNextFile);
  }

  void verifyFiles(long[] fileIds) {
    for (long fileId : fileIds) {
      context
          .workers()
          .submit(
              Workers.Lane.BACKGROUND,
              () -> isIntact(fileId),
              isIntact -> {
                if (!isIntact) {
                  removeUsers(fileId);
                }
              });
    }
  }

  private void verifyNextFile() {
    if (remainingFileIds.isEmpty()) {
      for (Replica replica : replicas.getAll()) {
        remainingFileIds.addAll(
            LongArrayList.wrap(replicas.store.getCheckpointFileIds(replica.getGroupId())));
      }
    }
    if (!remainingFileIds.isEmpty()) {
      verifyFiles(new long[] {remainingFileIds.popLong()});
    }
  }

  private boolean isIntact(long fileId) {
    try {
      context.catalog().verify(fileId);
      return true;
    } catch (CorruptSegmentException _) {
      return false;
    }
  }

  /**
   * Drops the replicas that use a file which is known to be corrupt, so that peers replace them.
   */
  public void removeUsers(long fileId) {
    for (Replica replica : replicas.getAll()) {
      boolean usesFile;
      try (var pinned = new PinnedImage(replica.getMachine())) {
        usesFile = LongArrayList.wrap(pinned.getImage().getFileIds()).contains(fileId);
      }
      if (usesFile) {
        replicas.checkRepairable(replica.getGroupId(), replica.getRaft().getConfiguration());
        replicas.remove(replica);
      }
    }
  }
}
