package dev.coppice.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.ShardIndex;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which old versions a prune erases in a bucket with versioning. */
final class VersionErasureTest {
  private static final String FIRST_ID = "000001-00000000";

  @Test
  void pruneKeepsTheVersionsOfADeletedBackupUntilItExpiresOrIsNamed() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      var pruner = new BackupPruner(new Repository(store));
      writeBackup(store, FIRST_ID);
      List<String> keys = bucket.getKeys();
      keys.forEach(store::deleteObject);

      assertThatThrownBy(() -> pruner.keepNewest(1)).hasMessageContaining("--backup " + FIRST_ID);
      writeBackup(store, "000002-00000000");
      assertThatThrownBy(() -> pruner.keepNewest(2)).hasMessageContaining("--backup " + FIRST_ID);
      assertThat(bucket.getKeys()).containsAll(keys);

      pruner.keepNewest(1);
      assertThat(bucket.getKeys()).doesNotContainAnyElementsOf(keys).isNotEmpty();

      bucket.getKeys().forEach(store::deleteObject);
      pruner.deleteBackups(Set.of(BackupIds.parseId("000002-00000000")));
      assertThat(bucket.getKeys()).isEmpty();
    }
  }

  @Test
  void pruneKeepsTheVersionsOfAnUnexpiredBackupWhoseStartRemains() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      writeBackup(store, FIRST_ID);
      writeBackup(store, "000002-00000000");
      List<String> keys = bucket.getKeys();
      store.deleteObject("backups/" + FIRST_ID + ".complete");
      store.deleteObject("backups/" + FIRST_ID + ".manifest");

      Throwable failure =
          catchThrowable(() -> new BackupPruner(new Repository(store)).keepNewest(7));

      assertThat(bucket.getKeys()).containsAll(keys);
      assertThat(failure).hasMessageContaining("erase them with --backup " + FIRST_ID);
    }
  }

  @Test
  void pruneKeepsTheVersionsOfKeptDataThatIsDeletedConcurrently() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      var repository = new Repository(store);
      writeBackup(store, FIRST_ID);
      StoredObject index =
          repository.writeIndex(BackupIds.parseId(FIRST_ID), 1, new ShardIndex(List.of(), 0));
      var spec = new CollectionSpec(0, 4, CollectionSpec.Metric.EUCLIDEAN, 1, null);
      var shards = List.of(new ShardBackup(index, 0, 0, 0));
      writeBackup(
          store,
          "000002-00000000",
          new CollectionBackup("default", spec, Fields.NONE, List.of(), shards));
      String key = Repository.getDataKey(index);
      bucket.concurrentlyDeletedKey = key;

      Throwable failure = catchThrowable(() -> new BackupPruner(repository).keepNewest(1));

      assertThat(bucket.getKeys()).contains(key);
      assertThat(failure).hasMessageContaining(key + " is missing");
    }
  }

  @Test
  void lockedUploadFailsAPruneAfterALaterBackupHasReusedALowerSequence() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      bucket.lockedKey = "data/000002-ffffffff/0000000000000001";
      store.putObject(bucket.lockedKey, new byte[1], 1);
      store.deleteObject(bucket.lockedKey);
      writeBackup(store, FIRST_ID);

      assertThatThrownBy(() -> new BackupPruner(new Repository(store)).keepNewest(1))
          .hasMessageContaining(bucket.lockedKey);
    }
  }

  @Test
  void knownIssueLockedUploadOfAFailedBackupFailsEveryPrune() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      var pruner = new BackupPruner(new Repository(store));
      writeBackup(store, FIRST_ID);
      bucket.lockedKey = "data/000002-ffffffff/0000000000000001";
      store.putObject(bucket.lockedKey, new byte[1], 1);
      store.deleteObject(bucket.lockedKey);
      writeBackup(store, "000002-00000000");

      // Expected failure: this should succeed, because a kept backup precedes the failed one.
      assertThatThrownBy(() -> pruner.keepNewest(2), "the known issue no longer shows")
          .hasMessageContaining(bucket.lockedKey);

      assertThatThrownBy(() -> pruner.keepNewest(1)).hasMessageContaining(bucket.lockedKey);
    }
  }

  private static void writeBackup(ObjectStore store, String id, CollectionBackup... collections) {
    var repository = new Repository(store);
    var start = new BackupStart(BackupIds.parseId(id), 1, 0, BackupIds.NONE);
    repository.writeStart(start);
    repository.writeManifest(new Manifest(start, List.of(collections)));
    repository.writeMarker(start);
  }
}
