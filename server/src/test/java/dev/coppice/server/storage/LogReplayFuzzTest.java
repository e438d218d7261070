package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.fuzz.ByteMutator;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Recovers logs with one damaged file. Recovery reports the damage, or replays a prefix of the
 * records. That prefix is shorter than the log only if the damage reached the last sync marker, and
 * a power loss has also undone the {@link SyncedSequence}.
 */
class LogReplayFuzzTest {
  @Test
  void damageIsReportedOrLeavesAPrefix() {
    int corruptCount = 0;
    int tornCount = 0;
    for (int seed = 0; seed < 5 * ByteMutator.SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var disk = new InMemoryDisk();
      List<byte[]> payloads = writeLog(disk, random);
      List<String> names =
          disk.list().stream().filter(name -> name.endsWith(".log")).sorted().toList();
      String name = names.get(random.nextInt(names.size()));
      byte[] original = disk.read(name);
      byte[] damaged =
          ByteMutator.mutateBytes(
              random.nextInt(20) == 0 ? disk.read(names.getFirst()) : original, random);
      try (Disk.Writer writer = disk.create(name)) {
        writer.append(List.of(MemorySegment.ofArray(damaged)));
      }
      try {
        assertThat(LogReplay.replayLog(disk.copy(), _ -> {}).lastSequence())
            .as("seed %d", seed)
            .isEqualTo(payloads.size());
      } catch (CorruptLogException _) {
        // The damage is reported.
      }
      disk.delete("synced-" + payloads.size());
      var replayed = new ArrayList<byte[]>();
      try {
        LogReplay.replayLog(disk, record -> replayed.add(record.payload()));
        if (replayed.size() < payloads.size()) {
          assertThat(name.equals(names.getLast()) && !hasLastMarker(original, damaged))
              .as("records were lost without an error, seed %d", seed)
              .isTrue();
          tornCount++;
        }
      } catch (CorruptLogException _) {
        corruptCount++;
      }
      assertThat(replayed)
          .as("seed %d", seed)
          .containsExactlyElementsOf(payloads.subList(0, replayed.size()));
    }
    assertThat(corruptCount).isGreaterThan(ByteMutator.SEED_COUNT);
    assertThat(tornCount).isGreaterThan(ByteMutator.SEED_COUNT / 10);
  }

  private static List<byte[]> writeLog(Disk disk, SplittableRandom random) {
    var writer = new LogWriter(disk, LogReplay.replayLog(disk, _ -> {}).range());
    var payloads = new ArrayList<byte[]>();
    var format = new LogFormat(1, random.nextLong());
    for (int batchCount = random.nextInt(8); batchCount >= 0; batchCount--) {
      int firstIndex = payloads.size();
      for (int count = random.nextInt(3); count >= 0; count--) {
        var payload = new byte[random.nextInt(100)];
        random.nextBytes(payload);
        payloads.add(payload);
      }
      List<byte[]> batch = List.copyOf(payloads.subList(firstIndex, payloads.size()));
      assertThat(writer.writeBatch(format, firstIndex + 1, batch)).isEmpty();
      if (random.nextInt(3) == 0) {
        format = new LogFormat(payloads.size() + 1, random.nextLong());
      }
    }
    writer.advanceBound();
    return payloads;
  }

  private static boolean hasLastMarker(byte[] original, byte[] damaged) {
    int end = original.length;
    int start = end - LogFormat.ENTRY_HEADER_BYTES;
    return damaged.length >= end && Arrays.equals(original, start, end, damaged, start, end);
  }
}
