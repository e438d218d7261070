package dev.coppice.server.persistence;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.replica.ManualScheduler;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.FileDisk;
import dev.coppice.server.storage.InMemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node tells its own files from a copy. */
class NodeStoreTest {
  /** Exceeds the resolution of file timestamps, and the skew that recovery allows. */
  private static final long CLOCK_STEP_MILLIS = 50;

  @TempDir Path directory;

  private final ManualScheduler scheduler = new ManualScheduler();

  @Test
  void restartAndRenameOfTheDirectoryAreNotCopies() throws Exception {
    for (int count = 0; count < 3; count++) {
      assertThat(runNode("data")).isFalse();
    }
    Files.move(directory.resolve("data"), directory.resolve("renamed"));
    assertThat(runNode("renamed")).isFalse();
  }

  @Test
  void detectsACopiedDirectoryOnce() throws Exception {
    runNode("data");
    Path copy = Files.createDirectories(directory.resolve("copy/store"));
    for (Path file : listFiles("")) {
      Files.copy(file, copy.resolve(file.getFileName()), COPY_ATTRIBUTES);
    }
    assertThat(runNode("copy")).isTrue();
    assertThat(runNode("copy")).isFalse();
  }

  @Test
  void detectsFilesThatWereOverwrittenInPlace() throws Exception {
    runNode("data");
    for (Path file : listFiles("")) {
      Files.write(file, Files.readAllBytes(file));
    }
    assertThat(runNode("data")).isTrue();
  }

  @Test
  void detectsARestoreOfTheWalAlone() throws Exception {
    runNode("data");
    Path walFile = listFiles(".log").getLast();
    Path copy = Files.copy(walFile, directory.resolve("copy"), COPY_ATTRIBUTES);
    Files.copy(copy, walFile, COPY_ATTRIBUTES, REPLACE_EXISTING);
    assertThat(runNode("data")).isTrue();
  }

  @Test
  void crashBeforeAnyDiskOperationIsNotTakenForACopy() {
    var disk = new InMemoryDisk();
    List<InMemoryDisk> crashedDisks = recordCrashes(disk);
    for (int count = 0; count < 3; count++) {
      completeCheck(openStore(disk));
    }
    assertThat(crashedDisks).isNotEmpty().noneMatch(crashed -> openStore(crashed).isCopy());
  }

  @Test
  void copyAndItsPositionAreRememberedUntilTheCheckPasses() {
    var disk = new InMemoryDisk();
    NodeStore original = openStore(disk);
    completeCheck(original);
    long sequence = original.getPosition().durableSequence();
    disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::markCopied);
    List<InMemoryDisk> crashedDisks = recordCrashes(disk);
    for (int count = 0; count < 3; count++) {
      openStore(disk);
    }
    assertThat(crashedDisks.stream().map(this::openStore))
        .isNotEmpty()
        .allMatch(store -> store.isCopy() && store.getPosition().bootSequence() == sequence);
    assertThat(disk.list()).filteredOn(name -> name.startsWith("boot-")).hasSize(1);
  }

  /** Returns a list that receives the result of a power loss before each later disk operation. */
  private static List<InMemoryDisk> recordCrashes(InMemoryDisk disk) {
    var random = new Random(1);
    var crashedDisks = new ArrayList<InMemoryDisk>();
    disk.setOperationListener(
        () -> {
          for (int count = 0; count < 4; count++) {
            crashedDisks.add(disk.copy());
            crashedDisks.getLast().crash(random);
          }
        });
    return crashedDisks;
  }

  /** Starts and stops a node on real files, and returns whether it took them for a copy. */
  private boolean runNode(String name) throws InterruptedException {
    try (var disk = new FileDisk(directory.resolve(name))) {
      NodeStore store = openStore(disk);
      completeCheck(store);
      Thread.sleep(CLOCK_STEP_MILLIS);
      return store.isCopy();
    }
  }

  private NodeStore openStore(Disk disk) {
    var store = new NodeStore(disk, scheduler, scheduler, NodeTuning.createDefault());
    scheduler.advanceMillis(1);
    return store;
  }

  private void completeCheck(NodeStore store) {
    store.completeRollbackCheck(() -> {});
    scheduler.advanceMillis(1);
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data/store"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
