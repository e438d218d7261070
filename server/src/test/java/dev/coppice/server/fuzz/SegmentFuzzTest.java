package dev.coppice.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.StoreManifest;
import dev.coppice.index.StoreManifest.SegmentEntry;
import dev.coppice.index.StoreOptions;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Opens damaged segment files. */
class SegmentFuzzTest {
  private static final int DIMENSION = 6;
  private static final int ROW_COUNT = 200;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int CHECKED_BYTES_OFFSET = 8;

  private final byte[] original = createSegment();

  @Test
  void checksumRejectsEveryMutation() {
    for (int seed = 0; seed < ByteMutator.SEED_COUNT; seed++) {
      byte[] damaged = ByteMutator.mutateBytes(original, new SplittableRandom(seed));
      if (!Arrays.equals(damaged, original)) {
        assertThatExceptionOfType(CorruptSegmentException.class)
            .as("seed %d", seed)
            .isThrownBy(() -> openStore(damaged, computeChecksum(original)));
      }
    }
  }

  /** Correcting the checksum lets the damage reach the parser behind it. */
  @Test
  void parserFailsOnlyWithCorruptSegmentException() {
    int corruptCount = 0;
    for (int seed = 0; seed < 10 * ByteMutator.SEED_COUNT; seed++) {
      byte[] damaged = ByteMutator.mutateBytes(original, new SplittableRandom(seed));
      if (damaged.length < CHECKED_BYTES_OFFSET) {
        continue;
      }
      int checksum = computeChecksum(damaged);
      ByteBuffer.wrap(damaged).order(ByteOrder.LITTLE_ENDIAN).putInt(CHECKSUM_OFFSET, checksum);
      try {
        openStore(damaged, checksum);
      } catch (CorruptSegmentException _) {
        corruptCount++;
      } catch (RuntimeException | OutOfMemoryError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(corruptCount).isStrictlyBetween(ByteMutator.SEED_COUNT, 9 * ByteMutator.SEED_COUNT);
  }

  private static byte[] createSegment() {
    var storage = new InMemorySegmentStorage();
    var store = new PointStore(DIMENSION, true, new SegmentCatalog(storage));
    var random = new SplittableRandom(1);
    for (int id = 0; id < ROW_COUNT; id++) {
      var vector = new float[DIMENSION];
      for (int index = 0; index < DIMENSION; index++) {
        vector[index] = random.nextFloat();
      }
      store.insert(id, 1, vector, 0);
    }
    for (MaintenanceTask task; (task = store.startMaintenance(true)) != null; ) {
      task.run();
      store.finishMaintenance(task);
    }
    long fileId = store.acquireSnapshot().createManifest().getFileIds()[0];
    return storage.map(fileId).toArray(ValueLayout.JAVA_BYTE);
  }

  private static void openStore(byte[] file, int checksum) {
    var storage = new InMemorySegmentStorage();
    var entry = new SegmentEntry(storage.write(MemorySegment.ofArray(file)), checksum, new long[0]);
    var manifest =
        new StoreManifest(List.of(entry), new long[0], new long[0], new float[0], List.of());
    PointStore.open(DIMENSION, true, new SegmentCatalog(storage), StoreOptions.DEFAULT, manifest)
        .close();
  }

  private static int computeChecksum(byte[] file) {
    var checksum = new CRC32C();
    checksum.update(file, CHECKED_BYTES_OFFSET, file.length - CHECKED_BYTES_OFFSET);
    return (int) checksum.getValue();
  }
}
