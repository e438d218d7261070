package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class CommitPositionFileTest {
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final LogPosition POSITION = new LogPosition(3, 40);

  @TempDir Path memoryDirectory;

  @Test
  void keepsTheLastPositionOfEachMemberAndDirectory() {
    storePosition(1, new LogPosition(2, 9));
    storePosition(2, new LogPosition(5, 6));
    storePosition(1, POSITION);
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY);
        var otherFile = new CommitPositionFile(memoryDirectory, Path.of("/other"))) {
      assertThat(file.getPositions().findPosition(1, 7)).isEqualTo(POSITION);
      assertThat(file.getPositions().findPosition(2, 7)).isEqualTo(new LogPosition(5, 6));
      assertThat(file.getPositions().findPosition(1, 8)).isEqualTo(LogPosition.NONE);
      assertThat(otherFile.getPositions().findPosition(1, 7)).isEqualTo(LogPosition.NONE);
    }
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

  private void storePosition(long groupId, LogPosition position) {
    try (var file = new CommitPositionFile(memoryDirectory, DATA_DIRECTORY)) {
      file.getPositions().storePosition(groupId, 7, position);
    }
  }
}
