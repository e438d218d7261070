package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.ThreadWorkers;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  @TempDir Path directory;

  @AfterEach
  void deleteCommitPositions() throws IOException {
    FileDisk.deleteCommitPositions(directory, "");
  }

  @Test
  void foundingPermissionIsInNoFileOfTheDataDirectory(@TempDir Path otherDirectory)
      throws IOException {
    Path link = Files.createSymbolicLink(otherDirectory.resolve("link"), directory);

    FileDisk.permitFounding(link);
    FileDisk.permitFounding(link);

    assertThat(directory).isEmptyDirectory();
    try (var disk = new FileDisk(directory)) {
      assertThat(disk.isFoundingPermitted()).isTrue();
      disk.revokeFoundingPermission();
      assertThat(disk.isFoundingPermitted()).isFalse();
    }
  }

  @Test
  void foundingPermissionCountsOnlyInTmpfs() throws IOException {
    assumeFalse(Linux.isTmpfs(directory));
    var permission = new FoundingPermissionFile(/* memoryDirectory= */ directory, directory);

    assertThatThrownBy(permission::grantPermission).hasMessageContaining("init --seeds");
    Files.createDirectory(permission.getPath().getParent());
    Files.createFile(permission.getPath());
    assertThat(permission.isGranted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void storesTheLogThroughWorkerThreads(int coreCount) throws Exception {
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    try (var disk = new FileDisk(directory);
        var loop = new EventLoop("test", events::add);
        var workers = new ThreadWorkers(loop, coreCount)) {
      var log = WriteAheadLog.open(disk, loop, workers, 1 << 20, events::add);
      loop.execute(
          () ->
              workers.submit(
                  Workers.Lane.BACKGROUND,
                  () -> 5 << 20,
                  size ->
                      workers.submit(
                          Workers.Lane.SCAN,
                          () -> new byte[size],
                          payload ->
                              log.whenDurable(log.append(payload), () -> events.add("durable")))));
      assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo("durable");
      assertThat(WriteAheadLog.open(disk, loop, workers, 1 << 20, events::add).getLastSequence())
          .isEqualTo(1);
    }
  }

  @Test
  void replaysLogFilesThatEndInPadding() {
    List<Integer> expectedLengths = new ArrayList<>();
    try (var disk = new FileDisk(directory)) {
      // Each run starts a file, and its batches end inside and beyond the padding.
      for (int run = 0; run < 3; run++) {
        List<Integer> lengths = new ArrayList<>();
        var recovered = LogReplay.replayLog(disk, record -> lengths.add(record.payload().length));
        assertThat(lengths).isEqualTo(expectedLengths);
        var writer = new LogWriter(disk, recovered.range());
        var format = new LogFormat(recovered.lastSequence() + 1, run);
        for (int length : new int[] {10, 60_000, 500_000, 20, 30}) {
          expectedLengths.add(length);
          assertThat(writer.writeBatch(format, expectedLengths.size(), List.of(new byte[length])))
              .isEmpty();
        }
        assertThat(disk.getSize(LogFormat.getFileName(format.firstSequence())))
            .isGreaterThan(1_000_000);
      }
    }
  }

  @Test
  void keepsFilesAcrossRestartsUntilQuarantined() {
    var contents = new byte[5_000_000];
    new Random(1).nextBytes(contents);
    try (var disk = new FileDisk(directory)) {
      assertThatThrownBy(() -> new FileDisk(directory)).hasMessageContaining("in use");
      disk.create("marker").close();
      var incoming = new DiskSegmentStorage(disk).createIncoming();
      for (int offset = 0; offset < contents.length; offset += 500_000) {
        incoming.append(Arrays.copyOfRange(contents, offset, offset + 500_000));
      }
      incoming.finish();
    }
    try (var disk = new FileDisk(directory)) {
      var storage = new DiskSegmentStorage(disk);
      assertThat(storage.map(storage.listFileIds()[0]).toArray(ValueLayout.JAVA_BYTE))
          .isEqualTo(contents);
      assertThat(disk.list()).contains("marker");
      disk.quarantine();
      disk.quarantine();
      assertThat(disk.list()).isEmpty();
    }
  }
}
