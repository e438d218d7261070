package dev.coppice.simulation;

import static dev.coppice.simulation.BackupCluster.DEFAULT;
import static dev.coppice.simulation.BackupCluster.DIMENSION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.BackupPruner;
import dev.coppice.client.PointBatch;
import dev.coppice.client.write.WriteCaller;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A full backup and a prune erase a deleted point, whatever other backups do meanwhile. */
final class BackupErasureTest {
  private static final long[] IDS = {7};
  private static final String ERASED_PAYLOAD = "{\"note\":\"to be erased\"}";

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final BackupCluster test = new BackupCluster(1, store);
  private final ManualCluster cluster = test.cluster;

  BackupErasureTest() {
    test.insertPoints(DEFAULT, 150);
  }

  @Test
  void fullBackupAndPruneEraseAPoint() {
    backUpAndDeletePoint();

    createFullBackup(store);
    new BackupPruner(test.repository).keepNewest(1);

    assertThat(hasErasedPayload()).isFalse();
  }

  @Test
  void fullBackupAndPruneEraseAPointDespiteAConcurrentIncrementalBackup() {
    backUpAndDeletePoint();
    InMemoryObjectStore commandStore = store.createView();
    commandStore.beforeOperation =
        _ -> {
          if (test.repository.listBackups().startedIds().size() == 2) {
            test.createBackup();
          }
        };

    createFullBackup(commandStore);
    assertThat(test.repository.listBackups().getCompleteIds()).hasSize(3);
    new BackupPruner(test.repository).keepNewest(1);

    assertThat(test.repository.listBackups().getCompleteIds()).hasSize(1);
    assertThat(hasErasedPayload()).isFalse();
  }

  @Test
  void fullBackupErasesAPointAtEachOperationOfAnIncrementalOne() {
    checkErasureAtEachOperation(test::createBackup, () -> createFullBackup(store));
  }

  @Test
  void fullBackupErasesAPointDespiteIncrementalOnesAtEachOfItsOperations() {
    checkErasureAtEachOperation(
        this::createFullBackup,
        () -> {
          test.createBackup();
          test.createBackup();
        });
  }

  @Test
  void backupThatIsPrunedBeforeItsUploadsLeavesNoObject() {
    var keysBeforeFailure = new TreeSet<String>();
    InMemoryObjectStore commandStore = store.createView();
    commandStore.beforeOperation =
        key -> {
          if (key.startsWith("data/") && keysBeforeFailure.isEmpty()) {
            keysBeforeFailure.addAll(test.repository.listData().keySet());
            test.repository.deleteStart(test.repository.listBackups().startedIds().last());
          }
        };

    assertThatThrownBy(() -> test.createBackup(commandStore)).hasMessageContaining("was pruned");

    assertThat(keysBeforeFailure).isNotEmpty();
    assertThat(store.objects).isEmpty();
  }

  /** Otherwise backups that overlap would all stay full ones. */
  @Test
  void backupBesideAFullOneDoesNotKeepTheNextFromBeingIncremental() {
    long fullId = test.createBackup().start().id();
    Map<String, byte[]> fullObjects = Map.copyOf(store.objects);
    removeCompletion(fullId);
    removeCompletion(test.createBackup().start().id());
    store.objects.putAll(fullObjects);

    assertThat(test.createBackup().getUploadedBytes()).isZero();
  }

  private void removeCompletion(long backupId) {
    test.repository.deleteMarker(backupId);
    test.repository.deleteManifest(backupId);
  }

  private void checkErasureAtEachOperation(Consumer<InMemoryObjectStore> command, Runnable action) {
    backUpAndDeletePoint();
    Map<String, byte[]> initialObjects = Map.copyOf(store.objects);
    InMemoryObjectStore commandStore = store.createView();
    var operationCount = new AtomicInteger(Integer.MAX_VALUE);
    for (int index = 0; index < operationCount.get(); index++) {
      store.objects.clear();
      store.objects.putAll(initialObjects);
      operationCount.set(0);
      int actionIndex = index;
      commandStore.beforeOperation =
          _ -> {
            if (operationCount.getAndIncrement() == actionIndex) {
              action.run();
            }
          };
      command.accept(commandStore);
      if (actionIndex < operationCount.get()) {
        new BackupPruner(test.repository).keepNewest(1);
        assertThat(hasErasedPayload()).as("operation %d", index).isFalse();
        assertThat(test.checkBackups()).hasSize(1);
      }
    }
  }

  private void backUpAndDeletePoint() {
    var point = PointBatch.create(IDS, new float[DIMENSION], List.of(ERASED_PAYLOAD));
    cluster.await(() -> test.client.upsert(point, null, WriteCaller.WAITING));
    createFullBackup(store);
    assertThat(hasErasedPayload()).isTrue();
    cluster.await(() -> test.client.delete(IDS, null));
  }

  private boolean hasErasedPayload() {
    return store.objects.values().stream()
        .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(ERASED_PAYLOAD));
  }

  private void createFullBackup(InMemoryObjectStore commandStore) {
    test.createBackup(commandStore, /* isFull= */ true);
  }
}
