package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.protocol.message.LookupMessage.CountReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.server.runtime.ThreadWorkers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardScanQueueTest {
  /** Charges {@code workMillis}, and then occupies its thread until {@code release} completes. */
  private static final class BlockingScan implements ShardScanQueue.Scan {
    final CompletableFuture<Boolean> started = new CompletableFuture<>();
    final CompletableFuture<Boolean> release = new CompletableFuture<>();
    final CompletableFuture<Boolean> hasReply = new CompletableFuture<>();
    private final long workMillis;

    BlockingScan(long workMillis) {
      this.workMillis = workMillis;
    }

    @Override
    public boolean tryReserveReply() {
      return true;
    }

    @Override
    public boolean tryPrepareRestart() {
      return true;
    }

    @Override
    public Message readRows(WorkMeter meter) {
      meter.charge(MILLISECONDS.toNanos(workMillis));
      started.complete(true);
      release.join();
      return new CountReply(0);
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void onEnd(@Nullable Message reply) {
      hasReply.complete(reply != null);
    }

    @Override
    public void onCorruption(CorruptSegmentException corruption) {
      hasReply.completeExceptionally(corruption);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 20, 200})
  void scanDoesNotWaitForAFarSlowerOne(long workMillis) {
    var slowScan = new BlockingScan(10_000);
    var cheapScan = new BlockingScan(workMillis);
    cheapScan.release.complete(true);
    try (var loop = new EventLoop("test", cheapScan.hasReply::completeExceptionally);
        var workers = new ThreadWorkers(loop, 1)) {
      var queue = new ShardScanQueue(workers);
      try {
        loop.execute(() -> queue.addScan(slowScan));
        assertThat(slowScan.started).succeedsWithin(20, SECONDS);

        loop.execute(() -> queue.addScan(cheapScan));

        assertThat(cheapScan.hasReply).succeedsWithin(20, SECONDS).isEqualTo(true);
      } finally {
        slowScan.release.complete(true);
      }
    }
  }
}
