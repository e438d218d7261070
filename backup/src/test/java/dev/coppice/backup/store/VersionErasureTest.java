package dev.coppice.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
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
  void lockedUploadOfAFailedBackupFailsAPruneOnlyIfItMayPrecedeAllKeptBackups() throws IOException {
    try (var bucket = new VersionedBucket();
        ObjectStore store = bucket.openStore()) {
      var pruner = new BackupPruner(new Repository(store));
      writeBackup(store, FIRST_ID);
      bucket.lockedKey = "data/000002-ffffffff/0000000000000001";
      store.putObject(bucket.lockedKey, new byte[1], 1);
      store.deleteObject(bucket.lockedKey);
      writeBackup(store, "000002-00000000");

      pruner.keepNewest(2);

      assertThatThrownBy(() -> pruner.keepNewest(1)).hasMessageContaining(bucket.lockedKey);
    }
  }

  private static void writeBackup(ObjectStore store, String id) {
    var repository = new Repository(store);
    var start = new BackupStart(BackupIds.parseId(id), 1, 0, BackupIds.NONE);
    repository.writeStart(start);
    repository.writeManifest(new Manifest(start, List.of()));
    repository.writeMarker(start);
  }
}
