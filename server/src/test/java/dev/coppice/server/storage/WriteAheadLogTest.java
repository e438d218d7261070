package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.runtime.Workers;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WriteAheadLogTest {
  /** Runs tasks one by one, in order; a timer is just a later task. */
  private static final class ManualRuntime implements Scheduler, Workers {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final Random random = new Random(0);

    void runTasks(int maxCount) {
      for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
        tasks.remove().run();
      }
    }

    @Override
    public long nanoTime() {
      return 1;
    }

    @Override
    public long currentTimeMillis() {
      return 1;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public void defer(Runnable task) {
      tasks.add(task);
    }

    @Override
    public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
      tasks.add(
          () -> {
            T result = work.get();
            tasks.add(() -> onDone.accept(result));
          });
    }

    @Override
    public int getParallelism(Lane lane) {
      return 1;
    }

    @Override
    public int getCoreCount() {
      return 1;
    }

    @Override
    public long getProcessCpuNanos() {
      return 0;
    }

    @Override
    public long readWorkClockNanos(long vectorCount) {
      return 0;
    }
  }

  private final ManualRuntime runtime = new ManualRuntime();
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
            runtime,
            runtime,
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
    var random = new Random(seed);
    var disk = new InMemoryDisk();
    List<InMemoryDisk> snapshots = new ArrayList<>();
    for (int boot = 0; boot < 6; boot++) {
      WriteAheadLog log = recover(disk);
      acknowledgedSequence = log.getDurableSequence();
      payloads.subList((int) acknowledgedSequence, payloads.size()).clear();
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
          case 0 -> log.roll();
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
          case 3, 4, 5, 6 -> append(log, random);
          default -> runtime.runTasks(random.nextInt(6));
        }
      }
      runtime.tasks.clear();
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
      runtime.runTasks(100);
    }
    for (String name : disk.list()) {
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

  @Test
  void stallsUntilSpaceIsFreed() {
    var disk = new InMemoryDisk();
    WriteAheadLog log = recover(disk);
    disk.setCapacityBytes(50);
    append(log, new Random(1));
    runtime.runTasks(100);
    assertThat(log.isStalled()).isTrue();
    assertThat(acknowledgedSequence).isZero();
    disk.setCapacityBytes(5000);
    runtime.runTasks(100);
    assertThat(acknowledgedSequence).isEqualTo(1);
    assertThat(recover(disk).getTotalBytes()).isEqualTo(log.getTotalBytes());
  }

  @Test
  void ignoresRecordsThatAFailedSyncLeftInThePageCache() {
    var pageCache = new InMemoryDisk();
    WriteAheadLog log = recover(pageCache);
    payloads.addAll(List.of(new byte[] {1}, new byte[] {2}));
    log.append(payloads.get(0));
    runtime.runTasks(100);
    InMemoryDisk device = pageCache.copy();
    log.append(payloads.get(1));
    runtime.runTasks(100);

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
}
