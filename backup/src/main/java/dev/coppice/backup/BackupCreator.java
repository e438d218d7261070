package dev.coppice.backup;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.backup.CatalogEntry;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates one backup. The nodes upload the points, and this class the first and last objects. */
public final class BackupCreator {
  /** Runs requests on the client's thread, and waits for their result. */
  public interface Caller {
    <T> T callCluster(Function<BackupSender, CompletableFuture<T>> start);
  }

  /** Receives the progress, on the client's thread. */
  public interface Listener {
    void recordProgress(int doneShardCount, int shardCount);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupCreator.class);
  private static final int MAX_PASS_COUNT = 10;

  private final Repository repository;
  private final String target;
  private final long clusterId;
  private final Caller caller;
  private final RandomGenerator random;

  /** {@code target} is how the nodes find {@code repository}. */
  public BackupCreator(
      Repository repository, String target, long clusterId, Caller caller, RandomGenerator random) {
    this.repository = repository;
    this.target = target;
    this.clusterId = clusterId;
    this.caller = caller;
    this.random = random;
  }

  /** With {@code isFull}, the backup shares no object with an earlier one. */
  public Manifest createBackup(boolean isFull, long startMillis, Listener listener) {
    List<CatalogEntry> catalog = caller.callCluster(BackupSender::readCatalog);
    Repository.Listing listing = repository.listBackups();
    BackupInfo base = isFull ? null : findBase(listing);
    Manifest baseManifest = base == null ? null : base.manifest();
    long lastId = listing.getAllIds().isEmpty() ? BackupIds.NONE : listing.getAllIds().last();
    var start =
        new BackupStart(
            BackupIds.createNextId(lastId, random),
            clusterId,
            startMillis,
            base == null ? BackupIds.NONE : base.id());
    Manifest manifest;
    try {
      repository.writeStart(start);
      if (isOutdated(start)) {
        repository.deleteStart(start.id());
        return createBackup(isFull, startMillis, listener);
      }
      manifest =
          new Manifest(
              start,
              uploadCollections(
                  start.id(),
                  catalog,
                  baseManifest == null ? List.of() : baseManifest.collections(),
                  listener));
      checkUploadsAreVisible(manifest);
    } catch (RuntimeException failure) {
      try {
        repository.deleteStart(start.id());
        // The prune that has ended this backup may have run before the uploads.
        var _ =
            Requests.runAll(
                repository.listData(start.id()).keySet(),
                key -> {
                  repository.deleteData(key);
                  return true;
                });
      } catch (UncheckedIOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
    // A failure now leaves the start, because a prune may already have kept only this backup.
    repository.writeManifest(manifest);
    checkNotPruned(start.id());
    repository.writeMarker(start);
    try {
      checkNotPruned(start.id());
    } catch (CoppiceException e) {
      repository.deleteMarker(start.id());
      throw e;
    }
    return manifest;
  }

  /**
   * Returns this cluster's newest backup that is complete and readable, or is an unfinished full
   * one. It passes no backup that may be a full one, whose purpose may be to erase older objects.
   */
  private @Nullable BackupInfo findBase(Repository.Listing listing) {
    for (long id : listing.startedIds().descendingSet()) {
      BackupInfo backup = BackupInfo.read(repository, id);
      BackupStart start = backup == null ? null : backup.start();
      if (backup == null || (start != null && start.clusterId() != clusterId)) {
        continue;
      }
      boolean mayBeFull = start == null || start.baseId() == BackupIds.NONE;
      UncheckedIOException failure = backup.failure();
      if (failure != null) {
        LOGGER.warn("Ignoring backup {}: {}", BackupIds.formatId(id), failure.getMessage());
        if (mayBeFull) {
          return null;
        }
      } else if (mayBeFull || backup.manifest() != null) {
        return backup;
      }
    }
    return null;
  }

  /**
   * Returns whether another command has invalidated the listing from which {@code start} was
   * chosen. Call it after {@code start} is written. From then on a prune keeps the base's objects,
   * and of two backups that start concurrently, at least one sees the other.
   */
  private boolean isOutdated(BackupStart start) {
    NavigableSet<Long> ids = repository.listBackups().startedIds();
    boolean isFull = start.baseId() == BackupIds.NONE;
    if (!isFull && !ids.contains(start.baseId())) {
      return true;
    }
    return (isFull
            ? ids.tailSet(start.id(), false)
            : ids.subSet(start.baseId(), false, start.id(), false))
        .stream()
            .map(id -> BackupInfo.read(repository, id))
            .map(backup -> backup == null ? null : backup.start())
            .anyMatch(
                other ->
                    other != null
                        && (start.skipsFullBackup(other) || other.skipsFullBackup(start)));
  }

  /**
   * Omits a collection that is deleted meanwhile. If that had an alias, the alias may now stand for
   * a collection that was unfinished at its snapshot, so another pass uploads what has changed.
   */
  private List<CollectionBackup> uploadCollections(
      long backupId,
      List<CatalogEntry> firstCatalog,
      List<CollectionBackup> firstBases,
      Listener listener) {
    List<CatalogEntry> catalog = firstCatalog;
    List<CollectionBackup> bases = firstBases;
    for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
      Map<Integer, ShardBackup> results = uploadShards(backupId, catalog, bases, listener);
      var collections = new ArrayList<CollectionBackup>();
      boolean lacksAlias = false;
      for (CatalogEntry entry : catalog) {
        CollectionRecord record = entry.record();
        if (record.spec().streamShardIndexes().allMatch(results::containsKey)) {
          collections.add(
              new CollectionBackup(
                  record.name(),
                  record.spec(),
                  record.fields().declared(),
                  entry.aliases(),
                  record.spec().streamShardIndexes().mapToObj(results::get).toList()));
        } else {
          lacksAlias |= !entry.aliases().isEmpty();
        }
      }
      if (!lacksAlias) {
        return collections;
      }
      catalog = caller.callCluster(BackupSender::readCatalog);
      bases = collections;
    }
    throw new CoppiceException(
        ErrorCode.CONFLICT,
        "the target of an alias was deleted during each of %d attempts".formatted(MAX_PASS_COUNT));
  }

  private Map<Integer, ShardBackup> uploadShards(
      long backupId, List<CatalogEntry> catalog, List<CollectionBackup> bases, Listener listener) {
    var basesByName = new HashMap<String, CollectionBackup>();
    bases.forEach(base -> basesByName.put(base.name(), base));
    var requests = new ArrayList<BackupRequest>();
    for (CatalogEntry entry : catalog) {
      CollectionSpec spec = entry.record().spec();
      CollectionBackup base = basesByName.get(entry.record().name());
      for (int shard = 0; shard < spec.shardCount(); shard++) {
        StoredObject baseIndex =
            base != null
                    && base.spec().dimension() == spec.dimension()
                    && base.spec().shardCount() == spec.shardCount()
                ? base.shards().get(shard).index()
                : null;
        requests.add(
            new BackupRequest(spec.getFirstShardIndex() + shard, target, backupId, baseIndex, 0));
      }
    }
    var doneCount = new AtomicInteger();
    try {
      return caller.callCluster(
          sender ->
              sender.uploadShards(
                  requests,
                  () -> listener.recordProgress(doneCount.incrementAndGet(), requests.size())));
    } catch (CoppiceException e) {
      checkNotPruned(backupId);
      throw e;
    }
  }

  /**
   * A node can see the start and yet write elsewhere, as into the upper layer of an overlay, or
   * below a mount point while that is unmounted.
   */
  private void checkUploadsAreVisible(Manifest manifest) {
    long backupId = manifest.start().id();
    Map<String, Long> sizesByKey = repository.listData(backupId);
    checkNotPruned(backupId);
    List<StoredObject> indexes =
        manifest
            .streamShards()
            .map(ShardBackup::index)
            .filter(index -> index != null && index.backupId() == backupId)
            .toList();
    Consumer<StoredObject> checkListed =
        object -> {
          if (object.backupId() == backupId && !Repository.isListed(object, sizesByKey)) {
            throw new IllegalArgumentException(
                "target=%s lacks %s, which a node has written; the command and all nodes must share the target"
                    .formatted(target, Repository.getDataKey(object)));
          }
        };
    indexes.forEach(checkListed);
    try {
      var _ =
          Requests.runAll(
              indexes,
              index -> {
                repository.readIndex(index).streamObjects().forEach(checkListed);
                return true;
              });
    } catch (DamagedBackupException e) {
      checkNotPruned(backupId);
      throw e;
    }
  }

  private void checkNotPruned(long backupId) {
    if (!repository.hasStart(backupId)) {
      throw new CoppiceException(
          ErrorCode.CONFLICT,
          "backup %s was pruned while it was running".formatted(BackupIds.formatId(backupId)));
    }
  }
}
