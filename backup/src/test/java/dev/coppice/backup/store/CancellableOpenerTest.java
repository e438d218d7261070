package dev.coppice.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CancellableOpenerTest {
  private static final String HUNG_TARGET = "hung";

  @Test
  void hungTargetHoldsNoCancelledCallerAndBoundedThreads(@TempDir Path directory) {
    var volume = new Semaphore(0);
    ObjectStore.Opener opener =
        new CancellableOpener(
            target -> {
              if (target.equals(HUNG_TARGET)) {
                volume.acquireUninterruptibly();
              }
              return Targets.openStore(directory.toString());
            });
    try {
      for (int count = 0; count < CancellableOpener.MAX_BLOCKED_CALL_COUNT; count++) {
        try (ObjectStore store = opener.openStore(HUNG_TARGET, () -> true)) {
          assertThatThrownBy(() -> store.readObject("a/b", 0, 1))
              .isInstanceOf(UncheckedIOException.class)
              .hasMessageContaining("cancelled");
        }
      }
      assertThatThrownBy(() -> opener.openStore(HUNG_TARGET, () -> false))
          .hasMessageContaining("the target hangs");

      try (ObjectStore store = opener.openStore("healthy", () -> false)) {
        store.putObject("a/b", new byte[] {7}, 1);
        assertThat(store.readObject("a/b", 0, 1)).containsExactly(7);
        assertThat(store.readObject("a/c", 0, 1)).isNull();
      }
    } finally {
      volume.release(CancellableOpener.MAX_BLOCKED_CALL_COUNT);
    }
  }

  @Test
  void failureOfTheStoreKeepsItsType() {
    try (ObjectStore store = new CancellableOpener(Targets::openStore).openStore("")) {
      assertThatThrownBy(() -> store.readObject("a/b", 0, 1))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
