package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.coppice.raft.state.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
final class CommitPositionFileTest {
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final String BOOT_ID = "first-boot";
  private static final LogPosition POSITION = new LogPosition(3, 40);

  @TempDir Path memoryDirectory;

  @Test
  void keepsTheLastPositionOfEachMemberAndDirectory() {
    storePosition(1, new LogPosition(2, 9));
    storePosition(2, new LogPosition(5, 6));
    storePosition(1, POSITION);
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID);
        var otherFile = new CommitPositionFile(memoryDirectory, Path.of("/other"), BOOT_ID)) {
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
      assertThat(file.getPositions().findPosition(2, 7)).isEqualTo(new LogPosition(5, 6));
      assertThat(file.getPositions().findPosition(1, 8)).isEqualTo(LogPosition.NONE);
      assertThat(otherFile.getPositions().findPosition(1, 7)).isEqualTo(LogPosition.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({"/other, a:1, 40", "/data, b:1, 40", "/other, b:1, 0"})
  void positionFollowsThePathOrTheAddress(Path dataDirectory, String address, long expectedIndex) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.addAddressFile("a:1");
      file.getPositions().storeSyncPosition(new SyncPosition(5, 100));
      file.getPositions().storePosition(1, 7, POSITION, 40);
    }
    try (var file = new CommitPositionFile(memoryDirectory, dataDirectory, BOOT_ID)) {
      file.addAddressFile(address);
      assertThat(file.getPositions().findPosition(1, 7).index()).isEqualTo(expectedIndex);
      assertThat(file.getPositions().findPosition(1, 8)).isEqualTo(LogPosition.NONE);
      assertThat(file.getPositions().findIntactIndex(1, 7))
          .isEqualTo(dataDirectory.equals(DATA_DIRECTORY) ? 40 : 0);
    }
  }

  @Test
  void deletedGroupsLeaveNeitherSlotsNorMappings() throws IOException {
    int roundSize = 1000;
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      for (int groupId = 1; groupId <= 50 * roundSize; groupId++) {
        file.getPositions().storePosition(groupId, 7, POSITION, 0);
        if (groupId % roundSize == 0) {
          file.getPositions().releaseSlots(deletedId -> deletedId != 1);
        }
      }
      assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
          .filteredOn(line -> line.contains(memoryDirectory.toString()))
          .hasSizeLessThan(20);
    }
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID);
        var paths = Files.list(memoryDirectory)) {
      assertThat(Files.size(paths.findFirst().orElseThrow())).isLessThanOrEqualTo(512 << 10);
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
      assertThat(file.getPositions().findPosition(2, 7)).isEqualTo(LogPosition.NONE);
      assertThat(file.getPositions().findPosition(49L * roundSize, 7)).isEqualTo(POSITION);
    }
  }

  @Test
  void laterMemberOfAGroupKeepsThePositionOfAnEarlierOne() {
    storePosition(1, POSITION);
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.getPositions().storePosition(1, 8, new LogPosition(4, 50), 0);
    }
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
    }
  }

  /** Two containers with one tmpfs and equal paths overwrite each other's blocks of one file. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void sharedFileHidesNoOldDisk(boolean hasOtherSyncedLast) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID);
        var other = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.addAddressFile("a:1");
      other.addAddressFile("b:1");
      file.getPositions().storeSyncPosition(new SyncPosition(5, 99));
      file.getPositions().storePosition(1, 7, new LogPosition(3, 39), 39);
      for (var writer : hasOtherSyncedLast ? List.of(file, other) : List.of(other, file)) {
        writer.getPositions().storeSyncPosition(new SyncPosition(writer.equals(file) ? 5 : 6, 100));
        writer.getPositions().storePosition(1, writer.equals(file) ? 7 : 8, POSITION, 40);
      }
    }
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.addAddressFile("a:1");
      file.getPositions().verifyLog(List.of(new SyncPosition(5, 99)));
      assertThat(file.getPositions().findIntactIndex(1, 7)).isZero();
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 41"})
  void tornBlockIsMissingUnlessItHasNoChecksum(boolean clearsChecksum, long expectedIndex)
      throws IOException {
    storePosition(1, POSITION);
    storePosition(2, POSITION);
    try (var paths = Files.list(memoryDirectory)) {
      Path path = paths.findFirst().orElseThrow();
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
      int firstSlotOffset = 8 * Long.BYTES;
      bytes.putLong(firstSlotOffset + 3 * Long.BYTES, 41);
      if (clearsChecksum) {
        bytes.putLong(firstSlotOffset + 6 * Long.BYTES, 0);
      }
      Files.write(path, bytes.array());
    }
    storePosition(3, POSITION);

    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      assertThat(file.getPositions().findPosition(1, 7).index()).isEqualTo(expectedIndex);
      assertThat(file.getPositions().findPosition(2, 7)).isEqualTo(POSITION);
    }
  }

  @Test
  void deletesBothFilesOfANode() throws IOException {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.addAddressFile("a:1");
    }
    CommitPositionFile.deleteFiles(memoryDirectory, DATA_DIRECTORY, "a:1");
    assertThat(memoryDirectory).isEmptyDirectory();
  }

  @Test
  void followsNoLinkAndWorksWithoutAFile() throws IOException {
    storePosition(1, POSITION);
    Path path;
    try (var paths = Files.list(memoryDirectory)) {
      path = paths.findFirst().orElseThrow();
    }
    Path target = Files.move(path, memoryDirectory.resolve("target"));
    byte[] expected = Files.readAllBytes(target);
    Files.createSymbolicLink(path, target);

    storePosition(1, new LogPosition(4, 50));

    assertThat(target).hasBinaryContent(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "first-boot, 5, 100, 40",
    "first-boot, 5, 101, 40",
    "first-boot, 5, 99, 0",
    "first-boot, 6, 100, 0",
    "second-boot, 5, 100, 0"
  })
  void intactIndexNeedsTheSameBootAndTheLastSync(
      String bootId, long salt, long sequence, long expectedIndex) {
    storeIntactIndex(BOOT_ID);
    assertThat(restart(bootId, new SyncPosition(salt, sequence), 8)).isEqualTo(expectedIndex);
    // The second run has stored no slot, but its own sync position.
    assertThat(restart(bootId, new SyncPosition(8, 200), 9)).isEqualTo(expectedIndex);
  }

  @Test
  void intactIndexNeedsTmpfs() {
    String bootId = CommitPositionFile.findBootId(Path.of("/proc"));
    storeIntactIndex(bootId);
    assertThat(restart(bootId, new SyncPosition(5, 100), 8)).isZero();
  }

  @Test
  void tmpfsThatAnotherMountHidesGivesNoBootId() throws IOException, InterruptedException {
    assumeTrue(runInMountNamespace("mount -t tmpfs tmpfs \"$0\"") == 0, "mounts are not permitted");
    String probe = "mount -t tmpfs tmpfs \"$0\" && %s exec \"$@\" \"$0\"";

    assertThat(runInMountNamespace(probe.formatted(""))).isZero();
    assertThat(runInMountNamespace(probe.formatted("mount -t ramfs ramfs \"$0\" &&")))
        .isEqualTo(BootIdProbe.NO_BOOT_ID_STATUS);
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "1000, 40", "1001, 0", "-1001, 0"})
  void stepOfTheWallClockVoidsTheIntactIndex(long stepMillis, long expectedIndex) {
    try (var file = new CommitPositionFile(memoryDirectory, "/data", BOOT_ID, 5000)) {
      file.getPositions().storeSyncPosition(new SyncPosition(5, 100));
      file.getPositions().storePosition(1, 7, POSITION, POSITION.index());
    }
    try (var file = new CommitPositionFile(memoryDirectory, "/data", BOOT_ID, 5000 + stepMillis)) {
      assertThat(file.getPositions().findIntactIndex(1, 7)).isEqualTo(expectedIndex);
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
    }
  }

  /** Reports by its exit status whether the directory in its argument gives a boot id. */
  static final class BootIdProbe {
    static final int NO_BOOT_ID_STATUS = 3;

    private BootIdProbe() {}

    static void main(String[] arguments) {
      String bootId = CommitPositionFile.findBootId(Path.of(arguments[0]));
      System.exit(bootId.isEmpty() ? NO_BOOT_ID_STATUS : 0);
    }
  }

  /** In {@code script}, $0 is the memory directory, and $@ the command of {@link BootIdProbe}. */
  private int runInMountNamespace(String script) throws IOException, InterruptedException {
    return new ProcessBuilder(
            "env",
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            memoryDirectory.toString(),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            BootIdProbe.class.getName())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  private void storeIntactIndex(String bootId) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, bootId)) {
      file.getPositions().storeSyncPosition(new SyncPosition(5, 100));
      file.getPositions().storePosition(1, 7, POSITION, POSITION.index());
    }
  }

  /** Returns the intact index after a start on a log that ends at {@code logEnd}. */
  private long restart(String bootId, SyncPosition logEnd, long newSalt) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, bootId)) {
      file.getPositions().verifyLog(List.of(logEnd));
      file.getPositions().storeSyncPosition(new SyncPosition(newSalt, 200));
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
      return file.getPositions().findIntactIndex(1, 7);
    }
  }

  private void storePosition(long groupId, LogPosition position) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY, BOOT_ID)) {
      file.getPositions().storePosition(groupId, 7, position, 0);
    }
  }
}
