package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.runtime.ManualScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final int SPARE_FILE_BYTES = 500;

  private ManualScheduler scheduler = new ManualScheduler();
  private final List<byte[]> payloads = new ArrayList<>();
  private long acknowledgedSequence;
  private long retainedSequence = 1;

  static LongStream createSeeds() {
    return LongStream.range(0, 40);
  }

  /** Opens the log, and checks that it has every acknowledged record that was not deleted. */
  private WriteAheadLog recover(Disk disk) {
    List<Long> sequences = new ArrayList<>();
    var log =
        WriteAheadLog.open(
            disk,
            scheduler,
            scheduler,
            1000,
            record -> {
              assertThat(record.payload()).isEqualTo(payloads.get((int) record.sequence() - 1));
              sequences.add(record.sequence());
            });
    assertThat(log.getDurableSequence()).isGreaterThanOrEqualTo(acknowledgedSequence);
    assertThat(sequences)
        .containsAll(
            LongStream.rangeClosed(retainedSequence, log.getLastSequence()).boxed().toList());
    return log;
  }

  private void append(WriteAheadLog log, Random random) {
    var payload = new byte[random.nextInt(300)];
    random.nextBytes(payload);
    payloads.add(payload);
    long sequence = random.nextBoolean() ? log.append(payload) : log.appendLazily(payload);
    assertThat(sequence).isEqualTo(payloads.size());
    log.whenDurable(
        sequence,
        () -> {
          assertThat(sequence).isEqualTo(acknowledgedSequence + 1);
          acknowledgedSequence = sequence;
        });
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void survivesACrashBeforeEveryDiskOperation(long seed) {
    crashAtEveryOperation(seed, /* hasSpareFiles= */ false);
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void survivesACrashWhileItMovesToSpareFiles(long seed) {
    crashAtEveryOperation(seed, /* hasSpareFiles= */ true);
  }

  /** Returns a reserve of files that hold one or a few records. */
  private static WriteAheadLog.Reserve createReserve(InMemoryDisk disk) {
    disk.setCapacityBytes(Long.MAX_VALUE);
    var names = new ArrayDeque<>(List.of("spare-1", "spare-2", "spare-3", "spare-4"));
    names.forEach(name -> disk.allocate(name, SPARE_FILE_BYTES));
    disk.setCapacityBytes(0);
    return new WriteAheadLog.Reserve() {
      @Override
      public void release() {}

      @Override
      public long getSpareFileBytes() {
        return SPARE_FILE_BYTES;
      }

      @Override
      public Optional<String> takeSpareFile() {
        return Optional.ofNullable(names.poll());
      }
    };
  }

  private void crashAtEveryOperation(long seed, boolean hasSpareFiles) {
    var random = new Random(seed);
    var disk = new InMemoryDisk();
    List<InMemoryDisk> snapshots = new ArrayList<>();
    for (int boot = 0; boot < 6; boot++) {
      WriteAheadLog log = recover(disk);
      acknowledgedSequence = log.getDurableSequence();
      payloads.subList((int) acknowledgedSequence, payloads.size()).clear();
      if (hasSpareFiles) {
        log.setReserve(createReserve(disk));
      }
      InMemoryDisk liveDisk = disk;
      snapshots.clear();
      snapshots.add(disk.copy());
      disk.setOperationListener(
          () -> {
            InMemoryDisk crashed = liveDisk.copy();
            crashed.crash(random);
            recover(crashed);
            snapshots.set(0, liveDisk.copy());
          });
      for (int step = 0; step < 80; step++) {
        switch (random.nextInt(12)) {
          case 1 -> {
            retainedSequence =
                Math.max(retainedSequence, log.getRetentionBoundary(random.nextInt(3000)));
            log.deleteBefore(retainedSequence);
          }
          case 2 ->
              disk.setCapacityBytes(
                  random.nextInt(3) == 0
                      ? log.getTotalBytes() + random.nextInt(300)
                      : Long.MAX_VALUE);
          case 0, 3, 4, 5, 6 -> append(log, random);
          default -> scheduler.runTasks(random.nextInt(6));
        }
      }
      scheduler = new ManualScheduler();
      disk = snapshots.getFirst();
      if (random.nextBoolean()) {
        disk.crash(random);
      }
    }
  }

  @Test
  void detectsEveryDamagedByteAndMissingFile() {
    var disk = new InMemoryDisk();
    WriteAheadLog log = recover(disk);
    var random = new Random(1);
    for (int index = 0; index < 20; index++) {
      append(log, random);
      scheduler.runTasks(100);
    }
    for (String name : disk.list().stream().filter(name -> name.startsWith("wal-")).toList()) {
      InMemoryDisk incomplete = disk.copy();
      incomplete.delete(name);
      assertThatThrownBy(() -> recover(incomplete)).isInstanceOf(CorruptLogException.class);
      // The last entry of a file is a sync marker, which holds no data.
      for (int offset = 0; offset < disk.getSize(name) - LogFormat.ENTRY_HEADER_BYTES; offset++) {
        InMemoryDisk damaged = disk.copy();
        damaged.corruptByte(name, offset);
        assertThatThrownBy(() -> recover(damaged)).isInstanceOf(CorruptLogException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsLossOfTheLastBatchTogetherWithItsSyncMarker(boolean requiresDurableBound) {
    var disk = new InMemoryDisk();
    WriteAheadLog log = recover(disk);
    payloads.addAll(List.of(new byte[] {1}, new byte[] {2}));
    log.append(payloads.get(0));
    scheduler.runTasks(100);
    String name = LogFormat.getFileName(1);
    long batchOffset = disk.getSize(name);
    log.append(payloads.get(1));
    if (requiresDurableBound) {
      log.requireDurableBound();
    }
    scheduler.runTasks(100);
    if (!requiresDurableBound) {
      scheduler.advanceMillis(100);
      scheduler.runTasks(100);
    }

    try (Disk.Writer writer = disk.open(name, batchOffset)) {
      writer.append(List.of(MemorySegment.ofArray(new byte[512])));
    }
    assertThatThrownBy(() -> recover(disk))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("synced up to sequence=2");
  }

  @Test
  void refusesALaterFormatVersionWithoutReportingDamage() {
    var disk = new InMemoryDisk();
    try (Disk.Writer writer = disk.create(LogFormat.getFileName(1))) {
      writer.append(
          List.of(MemorySegment.ofArray(new FileHeader(0x4c575043, 4).allocate(20).array())));
    }
    assertThatThrownBy(() -> recover(disk))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("format version 4");
  }

  @Test
  void stallsUntilSpaceIsFreed() {
    var disk = new InMemoryDisk();
    WriteAheadLog log = recover(disk);
    disk.setCapacityBytes(50);
    append(log, new Random(1));
    scheduler.runTasks(100);
    assertThat(log.isStalled()).isTrue();
    assertThat(acknowledgedSequence).isZero();
    disk.setCapacityBytes(5000);
    scheduler.runTasks(100);
    assertThat(acknowledgedSequence).isEqualTo(1);
    assertThat(recover(disk).getTotalBytes()).isEqualTo(log.getTotalBytes());
  }

  @Test
  void ignoresRecordsThatAFailedSyncLeftInThePageCache() {
    var pageCache = new InMemoryDisk();
    WriteAheadLog log = recover(pageCache);
    payloads.addAll(List.of(new byte[] {1}, new byte[] {2}));
    log.append(payloads.get(0));
    scheduler.runTasks(100);
    InMemoryDisk device = pageCache.copy();
    appendUntilSync(log, pageCache, payloads.get(1));

    var readSource = new AtomicReference<>(pageCache);
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("evictFromCache")) {
                    readSource.set(device);
                  }
                  return method.invoke(readSource.get(), arguments);
                });
    assertThat(recover(disk).getDurableSequence()).isEqualTo(1);
  }

  @Test
  void persistsRecordsOfAFailedSyncThatThePageCacheDoesNotEvict() {
    var pageCache = new InMemoryDisk();
    WriteAheadLog log = recover(pageCache);
    payloads.addAll(List.of(new byte[] {1}, new byte[] {2}));
    log.append(payloads.get(0));
    scheduler.runTasks(100);
    InMemoryDisk device = pageCache.copy();
    appendUntilSync(log, pageCache, payloads.get(1));

    // The cached pages are clean, so only a new write reaches the device.
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                    method.invoke(method.getName().equals("open") ? device : pageCache, arguments));
    assertThat(recover(disk).getDurableSequence()).isEqualTo(2);
    device.crash(new Random(1));
    assertThat(recover(device).getDurableSequence()).isEqualTo(2);
  }

  /** Appends a record whose write succeeds and whose sync fails. */
  private void appendUntilSync(WriteAheadLog log, InMemoryDisk disk, byte[] payload) {
    var operationCount = new AtomicInteger();
    disk.setOperationListener(
        () -> {
          if (operationCount.incrementAndGet() == 2) {
            throw new UncheckedIOException(new IOException("the sync fails"));
          }
        });
    log.append(payload);
    assertThatThrownBy(() -> scheduler.runTasks(100)).hasMessageContaining("the sync fails");
  }
}
