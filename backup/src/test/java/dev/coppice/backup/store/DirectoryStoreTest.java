package dev.coppice.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryStoreTest {
  private static final byte[] BYTES = {1, 2, 3, 4, 5};

  @TempDir Path directory;

  @Test
  void storesListsAndDeletesObjects() {
    Path root = directory.resolve("new/target");
    try (ObjectStore store = Targets.openStore(root.toString())) {
      assertThat(store.listObjects("data/")).isEmpty();
      store.putObject("data/a/b", BYTES, 4);

      assertThat(store.listObjects("data/")).isEqualTo(Map.of("data/a/b", 4L));
      assertThat(store.readObject("data/a/b", 1, 2)).containsExactly(2, 3);
      assertThat(store.readObject("data/a/b", 2, 9)).containsExactly(3, 4);
      assertThat(store.readObject("data/a/b", 7, 9)).isEmpty();

      store.deleteObject("data/a/b");
      store.deleteObject("data/a/b");
      assertThat(store.readObject("data/a/b", 0, 9)).isNull();
      assertThat(root.resolve("data")).isEmptyDirectory();
    }
  }

  @Test
  void followsNoSymbolicLinkBelowTheRoot() throws IOException {
    Path outside = Files.createDirectory(directory.resolve("outside"));
    Files.write(outside.resolve("file"), BYTES);
    Path root = Files.createDirectory(directory.resolve("target"));
    Files.createSymbolicLink(root.resolve("data"), outside);
    Path rootLink = Files.createSymbolicLink(directory.resolve("link"), root);
    try (ObjectStore store = Targets.openStore(rootLink.toString())) {
      store.putObject("backups/a", BYTES, 1);
      for (Runnable operation :
          List.<Runnable>of(
              () -> store.putObject("data/other", BYTES, 1),
              () -> store.readObject("data/file", 0, 1),
              () -> store.deleteObject("data/file"))) {
        assertThatThrownBy(operation::run).hasMessageContaining("is a symbolic link");
      }
    }
    assertThat(outside.toFile().list()).containsExactly("file");
  }

  @Test
  void groupThatMayWriteTheRootMayDeleteEveryObject() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwx---"));
    try (ObjectStore store = Targets.openStore(directory.toString())) {
      store.putObject("data/a/b", BYTES, 1);
    }
    for (String name : List.of("data", "data/a", "data/a/b")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .contains(PosixFilePermission.GROUP_READ, PosixFilePermission.GROUP_WRITE);
    }
  }
}
