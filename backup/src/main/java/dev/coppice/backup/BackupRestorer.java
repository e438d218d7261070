package dev.coppice.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.PointHasher;
import dev.coppice.backup.format.Repository;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.backup.CatalogEntry;
import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores collections of a backup. A collection must be absent or empty, or else have exactly the
 * backup's points, as it does after an earlier run. So a restore can always be repeated, and never
 * changes a point.
 */
public final class BackupRestorer {
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final CoppiceClient client;
  private final Repository repository;
  private final long backupId;
  private final Duration resumeTimeout;
  private final LongConsumer onStored;

  /** {@code onStored} receives point counts, on several threads. */
  public BackupRestorer(
      CoppiceClient client,
      Repository repository,
      long backupId,
      Duration resumeTimeout,
      LongConsumer onStored) {
    this.client = client;
    this.repository = repository;
    this.backupId = backupId;
    this.resumeTimeout = resumeTimeout;
    this.onStored = onStored;
  }

  /**
   * Checks all of {@code collections} against the cluster, and then restores one after the other.
   * Returns the names of those that already had the backup's points.
   */
  public List<String> restoreCollections(List<CollectionBackup> collections) {
    var recordsByName = new HashMap<String, CollectionRecord>();
    for (CatalogEntry entry : client.callBackupSender(BackupSender::readCatalog)) {
      recordsByName.put(entry.record().name(), entry.record());
      entry.aliases().forEach(alias -> recordsByName.put(alias, entry.record()));
    }
    var presentNames = new ArrayList<String>();
    for (CollectionBackup collection : collections) {
      checkNames(collection, recordsByName);
      CollectionRecord existing = recordsByName.get(collection.name());
      if (existing != null) {
        checkSettings(collection, existing);
        if (!isImporting(collection, existing) && checkPoints(collection)) {
          presentNames.add(collection.name());
        } else if (collection.getPointCount() > 0) {
          waitForRebuild(collection, existing.getId());
        }
        checkFurtherFields(collection, existing.fields().getEnforced());
      }
    }
    var restoredNames = new ArrayList<String>();
    for (CollectionBackup collection : collections) {
      try {
        restoreCollection(
            collection,
            recordsByName.get(collection.name()),
            presentNames.contains(collection.name()));
      } catch (CoppiceException e) {
        String message = describeFailure(collection, e, restoredNames);
        // An invalid argument would mean that nothing has changed.
        throw new CoppiceException(
            e.getCode() == ErrorCode.INVALID_ARGUMENT ? ErrorCode.CONFLICT : e.getCode(), message);
      } catch (UncheckedIOException e) {
        throw new UncheckedIOException(
            describeFailure(collection, e, restoredNames), new IOException(e));
      }
      restoredNames.add(collection.name());
    }
    return presentNames;
  }

  private void restoreCollection(
      CollectionBackup collection, @Nullable CollectionRecord existing, boolean hasPoints) {
    CoppiceClient destination = prepareCollection(collection, existing);
    if (hasPoints) {
      onStored.accept(collection.getPointCount());
    } else if (collection.getPointCount() > 0) {
      importPoints(collection, destination);
    }
    collection.aliases().forEach(alias -> client.setAlias(alias, collection.name()));
  }

  private static String describeFailure(
      CollectionBackup collection, RuntimeException failure, List<String> restoredNames) {
    return "%s; the restore has stopped at collection %s%s"
        .formatted(
            failure.getMessage(),
            collection.name(),
            restoredNames.isEmpty()
                ? ""
                : ", after it has restored " + String.join(", ", restoredNames));
  }

  /** Fields that only the cluster declares can refuse the backup's fields or its payloads. */
  private void checkFurtherFields(CollectionBackup collection, Fields clusterFields) {
    List<Field> furtherFields =
        clusterFields.list().stream()
            .filter(field -> !field.equals(collection.fields().find(field.key())))
            .toList();
    int fieldCount = collection.fields().list().size() + furtherFields.size();
    if (fieldCount > Fields.MAX_COUNT) {
      throw createConflict(
          collection,
          "it would have %d fields; the limit is %d".formatted(fieldCount, Fields.MAX_COUNT));
    }
    if (furtherFields.isEmpty()) {
      return;
    }
    var fields = new Fields(furtherFields);
    try {
      new BackupReader(repository, collection)
          .readPoints(
              collection.shards(),
              0,
              points -> Limits.checkFieldTypes(points.ids(), points.payloads(), fields, null));
    } catch (CoppiceException e) {
      throw createConflict(collection, "a field of the cluster refuses " + e.getMessage());
    }
  }

  private static void checkNames(
      CollectionBackup collection, Map<String, CollectionRecord> recordsByName) {
    for (String name :
        Stream.concat(Stream.of(collection.name()), collection.aliases().stream()).toList()) {
      CollectionRecord record = recordsByName.get(name);
      if (record != null && !record.name().equals(collection.name())) {
        throw createConflict(
            collection,
            "the name %s stands for the cluster's collection %s".formatted(name, record.name()));
      }
    }
  }

  /** An unused {@code default} may differ, since no cluster can delete it. */
  private static void checkSettings(CollectionBackup collection, CollectionRecord existing) {
    String expected = describeSettings(collection.spec());
    String actual = describeSettings(existing.spec());
    if (!actual.equals(expected)
        && (existing.getId() != CollectionSpec.DEFAULT_ID || collection.getPointCount() > 0)) {
      throw createConflict(
          collection, "it has %s in the backup, but %s in the cluster".formatted(expected, actual));
    }
    for (Field field : collection.fields().list()) {
      Field declared = existing.fields().declared().find(field.key());
      if (declared != null && !declared.equals(field)) {
        throw createConflict(
            collection,
            "its field %s has type=%s in the backup, but type=%s in the cluster"
                .formatted(field.key(), field.type(), declared.type()));
      }
    }
  }

  private static String describeSettings(CollectionSpec spec) {
    return "dimension=%d, metric=%s and partition_key=%s"
        .formatted(spec.dimension(), spec.metric(), spec.getPartitionKeyName());
  }

  /** Returns whether an earlier run has left its import running, and throws for another import. */
  private boolean isImporting(CollectionBackup collection, CollectionRecord existing) {
    BulkImport state = existing.getImport();
    if (state.isRunning() && !state.isAborted() && state.key() != getImportKey(collection)) {
      throw createConflict(
          collection,
          "another import or restore is filling it, or was interrupted less than %d s ago"
              .formatted(MILLISECONDS.toSeconds(state.timeoutMillis())));
    }
    return state.isRunning() && !state.isAborted();
  }

  /** Returns false for an empty collection, true for one with the backup's points, or throws. */
  private boolean checkPoints(CollectionBackup collection) {
    CoppiceClient destination = client.getCollection(collection.name()).fixCollection();
    long pointCount = destination.countPoints(null);
    if (pointCount > 0
        && (pointCount != collection.getPointCount()
            || computeDigest(destination) != collection.getDigest())) {
      throw createConflict(
          collection,
          "it is not empty (%,d points), and differs from the backup".formatted(pointCount));
    }
    return pointCount > 0;
  }

  private static long computeDigest(CoppiceClient destination) {
    CollectionSpec spec = destination.getSpec();
    return Requests.runAll(
            IntStream.range(0, spec.shardCount()).boxed().toList(),
            shardIndex -> {
              var hasher = new PointHasher(spec.dimension());
              var digest = new AtomicLong();
              destination.exportShard(
                  shardIndex, points -> digest.addAndGet(hasher.computeDigest(points)));
              return digest.get();
            })
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private CoppiceClient prepareCollection(
      CollectionBackup collection, @Nullable CollectionRecord existing) {
    CollectionSpec spec = collection.spec();
    Fields declared;
    if (existing == null) {
      // An application's request to create the collection must list every initial field, but a
      // backup does not tell those from the ones that were declared later.
      Field partitionKey = spec.partitionKey();
      declared = partitionKey == null ? Fields.of() : Fields.of(partitionKey);
      var _ =
          client.createCollection(
              collection.name(),
              new CollectionOptions(
                  spec.dimension(),
                  spec.metric(),
                  declared,
                  spec.shardCount(),
                  spec.getPartitionKeyName()));
    } else {
      declared = existing.fields().declared();
    }
    CoppiceClient destination = client.getCollection(collection.name()).fixCollection();
    for (Field field : collection.fields().list()) {
      if (declared.find(field.key()) == null) {
        destination.declareField(field.key(), field.type());
      }
    }
    return destination;
  }

  private void importPoints(CollectionBackup collection, CoppiceClient destination) {
    long startNanos = System.nanoTime();
    try {
      // The import of an earlier run may have ended since the first check.
      while (!new CollectionImport(destination, repository, collection, onStored)
              .tryImportPoints(getImportKey(collection), resumeTimeout)
          && !checkPoints(collection)) {
        if (System.nanoTime() - startNanos >= REBUILD_TIMEOUT.toNanos()) {
          throw createConflict(
              collection,
              "writes, a repair or a rebuild of its routing tree keep its import from beginning");
        }
        waitForRebuild(collection, destination.getSpec().id());
        // A cell ends its part of a rebuild after the map does, and refuses imports until then.
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CoppiceException(ErrorCode.UNAVAILABLE, "the restore was interrupted");
    } catch (DamagedBackupException e) {
      throw new DamagedBackupException(
          "collection %s is not restored: %s".formatted(collection.name(), e.getMessage()));
    }
  }

  /** The directory aborts every import into a collection whose routing tree is being rebuilt. */
  private void waitForRebuild(CollectionBackup collection, int collectionId) {
    if (!client.callBackupSender(sender -> sender.waitForRebuild(collectionId, REBUILD_TIMEOUT))) {
      throw createConflict(
          collection,
          "the rebuild of its routing tree has not ended in %d minutes; restore again when it has"
              .formatted(REBUILD_TIMEOUT.toMinutes()));
    }
  }

  private long getImportKey(CollectionBackup collection) {
    return new SplittableRandom(backupId).nextLong() + collection.spec().id();
  }

  private static CoppiceException createConflict(CollectionBackup collection, String reason) {
    return new CoppiceException(
        ErrorCode.CONFLICT,
        "cannot restore collection %s: %s. --collection selects one collection, and --as restores it under another name"
            .formatted(collection.name(), reason));
  }
}
