package dev.coppice.server.replica.maintenance;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of segment files, one file per interval, and drops a replica that has a
 * corrupt one.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long CONTACT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final LongArrayList remainingFileIds = new LongArrayList();

  public Scrubber(ReplicaSet replicas) {
    this.replicas = replicas;
    this.context = replicas.context;
    context
        .scheduler()
        .scheduleRepeating(context.tuning().scrubIntervalNanos(), this::verifyNextFile);
  }

  public void verifyFiles(long[] fileIds) {
    for (long fileId : fileIds) {
      context
          .workers()
          .submit(
              Workers.Lane.BACKGROUND,
              () -> isIntact(fileId),
              isIntact -> {
                if (!isIntact) {
                  removeUsers(fileId, replica -> !mayBeLastCopy(replica));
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
    removeUsers(fileId, _ -> true);
    replicas.getCacheRegistry().getCaches().stream()
        .filter(cache -> getFileIds(cache).anyMatch(id -> id == fileId))
        .forEach(GroupCopy::close);
  }

  private void removeUsers(long fileId, Predicate<Replica> isRemovable) {
    for (Replica replica : replicas.getAll()) {
      if (isRemovable.test(replica) && getFileIds(replica).anyMatch(id -> id == fileId)) {
        removeCorruptReplica(replica);
      }
    }
  }

  /** No peer restores a replica of a lost group, and a repair may need its other rows. */
  private boolean mayBeLastCopy(Replica replica) {
    return replica.isHalted()
        || replicas.getContacts().lacksResponsiveMajority(replica.getGroupId(), CONTACT_NANOS);
  }

  public void removeCorruptReplica(Replica replica) {
    if (!replica.isClosed()) {
      boolean isSoleVoter =
          isSoleVoter(replica.getRaft().getConfiguration(), replica.getRaft().getMemberId());
      reportCorruption(
          replica.getGroupId(),
          isSoleVoter || mayBeLastCopy(replica),
          getFileIds(replica).toArray());
      if (isSoleVoter) {
        replicas.remove(replica);
      } else {
        replicas.startEmptyReplica(replica.getGroupId(), replica.getRaft().getMemberId());
        replica.close();
      }
    }
  }

  /** Returns whether no peer can restore a member; {@code configuration} must be its latest. */
  public static boolean isSoleVoter(Configuration configuration, long memberId) {
    return configuration.voters().length == 1 && configuration.isVoter(memberId);
  }

  /** Logs that a replica is about to be dropped, and preserves its files if no voter has a copy. */
  public void reportCorruption(long groupId, boolean mayBeLastCopy, long[] fileIds) {
    context.counters().increment(Counter.CORRUPT_SEGMENTS);
    if (mayBeLastCopy) {
      replicas.store.getSegments().preserveFiles(fileIds);
      LOGGER.error(
          "A segment file of {} is corrupt, and no other voter can restore it. The replica is"
              + " dropped and its files are renamed to *.dropped. Run `coppice recover` to rebuild"
              + " it.",
          Ids.formatGroup(groupId));
    } else {
      LOGGER.error(
          "A segment file of {} is corrupt. The replica is emptied, and copied again from a peer.",
          Ids.formatGroup(groupId));
    }
  }

  private static LongStream getFileIds(GroupCopy copy) {
    return copy.getStores().stream().flatMapToLong(PointStore::getFileIds);
  }
}
