package dev.coppice.simulation;

import static dev.coppice.simulation.BackupCluster.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs or interrupts one command before each operation of another on the target. */
final class BackupPruneTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final BackupCluster cluster = new BackupCluster(1, store);
  private final Set<Long> initialIds;
  private Map<String, byte[]> initialObjects;

  BackupPruneTest() {
    cluster.insertPoints(DEFAULT, 150);
    for (int round = 0; round < 2; round++) {
      cluster.createBackup();
      cluster.changePoints(DEFAULT, 12);
    }
    initialObjects = Map.copyOf(store.objects);
    initialIds = Set.copyOf(cluster.checkBackups());
  }

  /** Deleting the base also stands for a prune beside which another backup has completed. */
  @Test
  void backupSurvivesTheDeletionOfItsBase() {
    forEachOperation(
        store,
        () -> createPruner().deleteBackups(initialIds),
        () -> {
          long id = cluster.createBackup().start().id();
          assertThat(cluster.checkBackups()).contains(id);
        });
  }

  @Test
  void backupThatIsPrunedWhileItRunsFails() {
    var failureCount = new AtomicInteger();
    forEachOperation(
        store,
        () -> {
          var ids = new HashSet<>(cluster.repository.listBackups().startedIds());
          ids.removeAll(initialIds);
          createPruner().deleteBackups(ids);
        },
        () -> {
          try {
            long id = cluster.createBackup().start().id();
            assertThat(cluster.checkBackups()).contains(id);
          } catch (CoppiceException e) {
            assertThat(e).hasMessageContaining("was pruned");
            assertThat(cluster.checkBackups()).hasSameElementsAs(initialIds);
            failureCount.incrementAndGet();
            cluster.cluster.runSeconds(1);
          }
        });
    assertThat(failureCount.get()).isGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pruneKeepsTheObjectsOfABackupThatRunsMeanwhile(boolean isOtherPruneRunning) {
    InMemoryObjectStore commandStore = store.createView();
    var newIds = new ArrayList<Long>();
    forEachOperation(
        commandStore,
        () -> {
          newIds.add(cluster.createBackup().start().id());
          if (isOtherPruneRunning) {
            createPruner().keepNewest(1);
          }
        },
        () -> {
          newIds.clear();
          new BackupPruner(new Repository(commandStore)).keepNewest(1);
          assertThat(cluster.checkBackups()).isNotEmpty().containsAll(newIds);
        });
  }

  /** The other prune deletes the base's manifest, which the paused one may have yet to read. */
  @Test
  void pausedPruneKeepsTheObjectsOfABackupThatCompletesMeanwhile() {
    Manifest manifest = cluster.createBackup();
    long id = manifest.start().id();
    cluster.repository.deleteMarker(id);
    cluster.repository.deleteManifest(id);
    initialObjects = Map.copyOf(store.objects);
    InMemoryObjectStore commandStore = store.createView();
    Runnable completeAndPrune =
        () -> {
          cluster.repository.writeManifest(manifest);
          createPruner().keepNewest(1);
        };
    forEachOperation(
        commandStore,
        completeAndPrune,
        () -> {
          try {
            new BackupPruner(new Repository(commandStore)).deleteBackups(initialIds);
          } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageStartingWith("the target has no backup");
          }
          if (cluster.repository.readManifest(id) == null) {
            cluster.repository.writeManifest(manifest);
          }
          assertThat(cluster.checkBackups()).containsExactly(id);
        });
  }

  /** A prune relies on a backup as soon as its manifest exists. */
  @Test
  void backupThatFailsAfterItsManifestLeavesACompleteOne() {
    InMemoryObjectStore commandStore = store.createView();
    forEachOperation(
        commandStore,
        () -> {
          createPruner().keepNewest(1);
          throw new UncheckedIOException(new InterruptedIOException());
        },
        () -> {
          runUntilInterrupted(() -> cluster.createBackup(commandStore));
          assertThat(cluster.repository.listBackups().getCompleteIds()).isNotEmpty();
          cluster.checkBackups();
        });
  }

  @Test
  void interruptedBackupHarmsNoOtherAndIsPrunedLater() {
    InMemoryObjectStore commandStore = store.createView();
    forEachOperation(
        commandStore,
        () -> failAllOperations(commandStore),
        () -> {
          runUntilInterrupted(() -> cluster.createBackup(commandStore));
          assertThat(cluster.checkBackups()).containsAll(initialIds);
          long id = cluster.createBackup().start().id();
          createPruner().keepNewest(1);
          assertThat(cluster.checkBackups()).containsExactly(id);
          checkNoGarbage(id);
        });
  }

  @Test
  void interruptedPruneHarmsNoBackupAndCanBeRepeated() {
    InMemoryObjectStore commandStore = store.createView();
    long newestId = Collections.max(initialIds);
    forEachOperation(
        commandStore,
        () -> failAllOperations(commandStore),
        () -> {
          runUntilInterrupted(() -> new BackupPruner(new Repository(commandStore)).keepNewest(1));
          assertThat(cluster.checkBackups()).contains(newestId);
          createPruner().keepNewest(1);
          checkNoGarbage(newestId);
        });
  }

  @Test
  void pruneKeepsOlderBackupsIfTheNewestLacksAnObject() {
    long newestId = Collections.max(initialIds);
    store.objects.remove(cluster.repository.listData(newestId).keySet().iterator().next());
    store.objects.put("data/notes.txt", new byte[1]);
    var keys = List.copyOf(store.objects.keySet());

    assertThatThrownBy(() -> createPruner().keepNewest(1))
        .hasMessageEndingWith("--backup " + BackupIds.formatId(newestId));
    assertThat(store.objects.keySet()).containsExactlyElementsOf(keys);

    createPruner().deleteBackups(Set.of(newestId));
    assertThat(cluster.checkBackups()).containsExactly(Collections.min(initialIds));
    assertThat(store.objects).containsKey("data/notes.txt");
  }

  @Test
  void readErrorInAnOldManifestBlocksNoOtherBackup() {
    long oldId = Collections.min(initialIds);
    InMemoryObjectStore commandStore = store.createView();
    var repository = new Repository(commandStore);
    var failureCount = new AtomicInteger();
    commandStore.beforeOperation =
        key -> {
          if (key.endsWith(BackupIds.formatId(oldId) + ".manifest")
              && cluster.repository.hasStart(oldId)) {
            failureCount.incrementAndGet();
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
        };

    assertThat(BackupInfo.selectManifest(repository, BackupIds.NONE).start().id())
        .isEqualTo(Collections.max(initialIds));
    assertThat(new BackupPruner(repository).keepNewest(1).deletedIds()).containsExactly(oldId);
    assertThat(failureCount.get()).isPositive();
  }

  @Test
  void archivedBackupBlocksNoOtherAndCanBeDeleted() {
    long oldId = Collections.max(initialIds);
    long id = cluster.createBackup(store, /* isFull= */ true).start().id();
    failReads(BackupIds.formatId(oldId));
    var repository = new Repository(store);

    assertThat(BackupInfo.readAll(repository, repository.listBackups())).hasSize(3);
    assertThat(BackupInfo.selectManifest(repository, BackupIds.NONE).start().id()).isEqualTo(id);
    new BackupPruner(repository).deleteBackups(initialIds);
    checkNoGarbage(id);
  }

  @Test
  void readErrorIsNotReportedAsDamage() {
    failReads(Repository.getManifestKey(Collections.max(initialIds)));
    var repository = new Repository(store);

    for (Runnable command :
        List.<Runnable>of(
            () -> new BackupPruner(repository).keepNewest(1),
            () -> BackupInfo.selectManifest(repository, BackupIds.NONE))) {
      assertThatThrownBy(command::run)
          .isNotInstanceOf(DamagedBackupException.class)
          .hasMessageContainingAll("Input/output error", "try again");
    }
    assertThat(store.objects).isEqualTo(initialObjects);
  }

  @Test
  void backupSurvivesAReadErrorInAnyEarlierObject() {
    for (String key : new TreeSet<>(initialObjects.keySet())) {
      store.objects.clear();
      store.objects.putAll(initialObjects);
      failReads(key);

      Manifest manifest = cluster.createBackup();

      // The new backup must not depend on the unreadable object.
      store.objects.remove(key);
      assertThat(cluster.readPoints(manifest)).as(key).isEqualTo(cluster.pointsByName);
    }
  }

  /** That release deletes the start, the manifest and the data, but knows no marker. */
  @Test
  void markerThatAPruneOfRelease070LeavesIsNoBackup() {
    long olderId = Collections.min(initialIds);
    String prunedId = BackupIds.formatId(Collections.max(initialIds));
    store.objects.keySet().removeIf(key -> key.contains(prunedId) && !key.endsWith(".complete"));

    assertThat(BackupInfo.selectManifest(cluster.repository, BackupIds.NONE).start().id())
        .isEqualTo(olderId);
    assertThat(createPruner().keepNewest(1).deletedIds()).isEmpty();
    checkNoGarbage(olderId);
  }

  /**
   * Without a marker, the objects are exactly those that an interrupted prune or backup leaves,
   * which must not block a restore.
   */
  @ParameterizedTest
  @ValueSource(strings = {".start", ".manifest"})
  void backupOfRelease070ThatLosesAnObjectIsDamage(String suffix) {
    store.objects.keySet().removeIf(key -> key.endsWith(".complete"));
    store.objects.remove("backups/" + BackupIds.formatId(Collections.max(initialIds)) + suffix);
    long selectedId;
    try {
      selectedId = BackupInfo.selectManifest(cluster.repository, BackupIds.NONE).start().id();
    } catch (DamagedBackupException _) {
      selectedId = BackupIds.NONE;
    }
    boolean selectsOlderBackup = selectedId == Collections.min(initialIds);

    KnownIssue.expectFailure(() -> assertThat(selectsOlderBackup).isFalse());
  }

  private void failReads(String keyPart) {
    store.beforeRead =
        key -> {
          if (key.contains(keyPart)) {
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
        };
  }

  private BackupPruner createPruner() {
    return new BackupPruner(cluster.repository);
  }

  /**
   * Runs {@code command} from the initial objects, with {@code action} at each operation in turn.
   */
  private void forEachOperation(
      InMemoryObjectStore hookedStore, Runnable action, Runnable command) {
    var operationCount = new AtomicInteger(Integer.MAX_VALUE);
    for (int index = 0; index <= operationCount.get(); index++) {
      store.objects.clear();
      store.objects.putAll(initialObjects);
      operationCount.set(0);
      int actionIndex = index;
      hookedStore.beforeOperation =
          _ -> {
            if (operationCount.getAndIncrement() == actionIndex) {
              action.run();
            }
          };
      command.run();
    }
  }

  private static void failAllOperations(InMemoryObjectStore commandStore) {
    commandStore.beforeOperation =
        _ -> {
          throw new UncheckedIOException(new InterruptedIOException());
        };
    commandStore.beforeOperation.accept("");
  }

  private static void runUntilInterrupted(Runnable command) {
    try {
      command.run();
    } catch (UncheckedIOException e) {
      assertThat(e).hasCauseInstanceOf(InterruptedIOException.class);
    }
  }

  private void checkNoGarbage(long id) {
    List<StoredObject> objects =
        cluster
            .repository
            .readManifest(id)
            .streamShards()
            .map(ShardBackup::index)
            .flatMap(
                index ->
                    Stream.concat(
                        Stream.of(index), cluster.repository.readIndex(index).streamObjects()))
            .toList();
    assertThat(store.objects).hasSize(objects.size() + 3);
  }
}
