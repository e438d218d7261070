package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DivergedStoresTest {
  @Test
  void periodicPurgeDeletesAnEvictedStoreButNoDamagedOne(@TempDir Path directory) {
    try (var disk = new FileDisk(directory)) {
      disk.quarantine();
      disk.markQuarantineObsolete();
      new DiskSegmentStorage(disk).completeDeletions(false);
      assertThat(directory.resolve("store.quarantined")).doesNotExist();

      disk.quarantine();
      disk.markQuarantineObsolete();
      disk.quarantine();
      new DiskSegmentStorage(disk).completeDeletions(false);
      assertThat(directory.resolve("store.quarantined")).exists();
    }
  }

  @Test
  void periodicPurgeDeletesAnEvictedStoreAfterARestart(@TempDir Path directory) {
    try (var disk = new FileDisk(directory)) {
      disk.quarantine();
      disk.markQuarantineObsolete();
    }
    try (var disk = new FileDisk(directory)) {
      new DiskSegmentStorage(disk).completeDeletions(false);
    }

    assertThat(directory.resolve("store.quarantined")).doesNotExist();
  }

  @Test
  void periodicPurgeKeepsADamagedStoreThatWasOnceEvicted(@TempDir Path directory)
      throws IOException {
    try (var disk = new FileDisk(directory)) {
      disk.quarantine();
      disk.markQuarantineObsolete();
      Files.delete(directory.resolve("store"));
      Files.move(directory.resolve("store.quarantined"), directory.resolve("store"));
      disk.quarantine();
      new DiskSegmentStorage(disk).completeDeletions(false);
    }

    assertThat(directory.resolve("store.quarantined")).exists();
  }

  @Test
  void purgeTimeOutlastsARestartButNoEviction(@TempDir Path directory) {
    try (var disk = new FileDisk(directory)) {
      assertThat(disk.findPurgeTimeMillis()).isPresent();
      disk.storePurgeTime(1_000_000);
    }
    try (var disk = new FileDisk(directory)) {
      assertThat(disk.findPurgeTimeMillis()).hasValue(1_000_000);
      disk.quarantine();
      disk.markQuarantineObsolete();
      assertThat(disk.findPurgeTimeMillis().orElseThrow()).isGreaterThan(1_000_000);
    }
  }

  @Test
  void keptStoresOutlastLaterEvictionsAndPurges(@TempDir Path directory) throws IOException {
    var stores = new DivergedStores(directory);
    try (var disk = new FileDisk(directory)) {
      assertThat(stores.hasStore()).isFalse();
      for (int index = 1; index <= 2; index++) {
        disk.create("file").close();
        stores.keepStore();
        disk.quarantine();
        disk.deleteQuarantine();
        assertThat(disk.list()).isEmpty();
      }
    }

    for (int index = 1; index <= 2; index++) {
      assertThat(stores.hasStore()).isTrue();
      Path keptStore = directory.resolve(DivergedStores.NAME_PREFIX + index);
      Files.delete(keptStore.resolve("file"));
      Files.delete(keptStore);
    }
    assertThat(stores.hasStore()).isFalse();
  }
}
