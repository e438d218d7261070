package dev.coppice.server.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.NodeMessage.ChunkReply;
import dev.coppice.server.message.NodeMessage.ChunkRequest;
import dev.coppice.server.message.NodeMessage.SnapshotOffer;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import dev.coppice.server.storage.DiskSegmentStorage;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of one snapshot offer to the local disk. Several chunks are requested ahead, so
 * that neither the round trips to a busy source nor the local syncs leave the link idle.
 */
final class SnapshotDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);

  /** The download fails if no chunk arrives for this long, however slowly they arrived before. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** Lets a call wait for a source that is overloaded and answers late. */
  static final int ASSUMED_FAILURE_COUNT = 4;

  /** The chunks that are requested or received, and not yet passed to the disk. */
  private static final int MAX_PENDING_CHUNK_COUNT = 24;

  /**
   * A paced download takes this much per queueing delay of the busier end: 10 MB/s at 1 ms. At full
   * speed, the repair after a failure would saturate every node (journal/failover.md).
   */
  private static final double PACED_BYTES_PER_DELAY = 10_000;

  /** Receives the chunks as they arrive, and the result once no write is running. */
  interface Listener {
    void onChunk(long sourceFileId, long offset, byte[] bytes);

    /** {@code localFileIds} maps the source's ids to the durable files, which the listener owns. */
    void onEnd(Long2LongMap localFileIds, boolean isComplete);
  }

  /** One range of a file. {@code bytes} is null until it has arrived. */
  private static final class Chunk {
    final DiskSegmentStorage.Incoming file;
    final long sourceFileId;
    final boolean isLast;
    byte @Nullable [] bytes;

    Chunk(DiskSegmentStorage.Incoming file, long sourceFileId, boolean isLast) {
      this.file = file;
      this.sourceFileId = sourceFileId;
      this.isLast = isLast;
    }
  }

  private final NodeContext context;
  private final DiskSegmentStorage segments;
  private final String source;
  private final SnapshotOffer offer;
  private final boolean isPaced;
  private final BooleanSupplier isCancelled;
  private final Listener listener;
  private final long[] sourceFileIds;
  private final List<DiskSegmentStorage.Incoming> files = new ArrayList<>();
  private final Deque<Chunk> pendingChunks = new ArrayDeque<>();

  /** Only the running write task touches it, or the owner thread while there is none. */
  private final Long2LongMap localFileIds = new Long2LongLinkedOpenHashMap();

  private int nextFileIndex;
  private long nextOffset;
  private boolean hasProgressed = true;
  private Scheduler.@Nullable Timer stallTimer;
  private boolean isPausing;
  private boolean isWriting;
  private boolean hasFailed;
  private boolean isEnded;

  SnapshotDownload(
      NodeContext context,
      DiskSegmentStorage segments,
      String source,
      SnapshotOffer offer,
      boolean isPaced,
      BooleanSupplier isCancelled,
      Listener listener) {
    this.context = context;
    this.segments = segments;
    this.source = source;
    this.offer = offer;
    this.isPaced = isPaced;
    this.isCancelled = isCancelled;
    this.listener = listener;
    sourceFileIds = offer.image().getFileIds();
  }

  void start() {
    checkProgress();
  }

  private void checkProgress() {
    hasFailed |= !hasProgressed && !isWriting;
    hasProgressed = false;
    advanceDownload();
    if (!isEnded) {
      stallTimer = context.scheduler().schedule(STALL_TIMEOUT_NANOS, this::checkProgress);
    }
  }

  /** Starts every request and write that is possible now, or ends the download. */
  private void advanceDownload() {
    hasFailed |= isCancelled.getAsBoolean();
    if (!hasFailed) {
      writeReceivedChunks();
      while (!isPausing
          && pendingChunks.size() < MAX_PENDING_CHUNK_COUNT
          && nextFileIndex < sourceFileIds.length) {
        requestNextChunk();
      }
    }
    if (!isEnded
        && !isWriting
        && (hasFailed || (pendingChunks.isEmpty() && nextFileIndex == sourceFileIds.length))) {
      isEnded = true;
      if (stallTimer != null) {
        stallTimer.cancel();
      }
      files.forEach(DiskSegmentStorage.Incoming::abort); // A finished file is not affected.
      listener.onEnd(localFileIds, !hasFailed);
    }
  }

  private void requestNextChunk() {
    if (nextOffset == 0) {
      files.add(segments.createIncoming());
    }
    long remainingBytes = offer.fileSizes()[nextFileIndex] - nextOffset;
    int byteCount = (int) Math.min(context.tuning().chunkBytes(), remainingBytes);
    var chunk =
        new Chunk(files.getLast(), sourceFileIds[nextFileIndex], byteCount == remainingBytes);
    long offset = nextOffset;
    pendingChunks.add(chunk);
    context
        .rpc()
        .call(
            source,
            new ChunkRequest(offer.sessionId(), chunk.sourceFileId, offset),
            MAX_PENDING_CHUNK_COUNT * STALL_TIMEOUT_NANOS,
            ASSUMED_FAILURE_COUNT,
            reply -> {
              if (reply instanceof ChunkReply(byte[] bytes) && bytes.length == byteCount) {
                chunk.bytes = bytes;
                hasProgressed = true;
                listener.onChunk(chunk.sourceFileId, offset, bytes);
              } else {
                hasFailed = true;
              }
              advanceDownload();
            });
    nextOffset = chunk.isLast ? 0 : nextOffset + byteCount;
    nextFileIndex += chunk.isLast ? 1 : 0;
    if (isPaced) {
      pauseAfterRequest(byteCount);
    }
  }

  /** The pause is bounded, so that a repair also ends during an overload. */
  private void pauseAfterRequest(int byteCount) {
    double delayMicros =
        Math.max(
            context.rpc().getLocalLoad(),
            context.rpc().getPeer(source).estimateWaitMicros(context.nanoTime()));
    isPausing = true;
    context
        .scheduler()
        .schedule(
            Math.min(
                (long) (1e3 * delayMicros * byteCount / PACED_BYTES_PER_DELAY),
                STALL_TIMEOUT_NANOS / 16),
            () -> {
              isPausing = false;
              advanceDownload();
            });
  }

  private void writeReceivedChunks() {
    var chunks = new ArrayList<Chunk>();
    while (!isWriting && !pendingChunks.isEmpty() && pendingChunks.getFirst().bytes != null) {
      chunks.add(pendingChunks.remove());
    }
    if (chunks.isEmpty()) {
      return;
    }
    isWriting = true;
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> tryWrite(chunks),
            isWritten -> {
              isWriting = false;
              hasProgressed = true;
              hasFailed |= !isWritten;
              advanceDownload();
            });
  }

  private boolean tryWrite(List<Chunk> chunks) {
    try {
      for (Chunk chunk : chunks) {
        chunk.file.append(requireNonNull(chunk.bytes));
        if (chunk.isLast) {
          localFileIds.put(chunk.sourceFileId, chunk.file.finish());
        }
      }
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot store a snapshot from {}: {}", source, e.getMessage());
      return false;
    }
  }
}
