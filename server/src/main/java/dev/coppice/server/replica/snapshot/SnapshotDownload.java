package dev.coppice.server.replica.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.message.SnapshotMessage.ChunkReply;
import dev.coppice.server.message.SnapshotMessage.ChunkRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.IncomingSegment;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of one snapshot offer to a local storage. Several chunks are requested ahead, so
 * that neither the round trips to a busy source nor the local syncs leave the link idle.
 */
final class SnapshotDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);

  /** The download fails if its source sends no chunk, of any download, for this long. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** A write that takes longer has hung, and no longer keeps the source's files pinned. */
  private static final long MAX_WRITE_NANOS = MINUTES.toNanos(5);

  /** Lets a call wait for a source that is overloaded and answers late. */
  static final int ASSUMED_FAILURE_COUNT = 4;

  /** On a slow link, nothing else arrives from the source during the transfer of a chunk. */
  private static final int CHUNK_FAILURE_COUNT = 6;

  /** The chunks that are requested or received, and not yet passed to the disk. */
  private static final int MAX_PENDING_CHUNK_COUNT = 24;

  /**
   * A paced download takes this much per queueing delay of the busier end: 10 MB/s at 1 ms. At full
   * speed, the repair after a failure would saturate every node.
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
    final IncomingSegment file;
    final long sourceFileId;
    final boolean isLast;
    byte @Nullable [] bytes;

    Chunk(IncomingSegment file, long sourceFileId, boolean isLast) {
      this.file = file;
      this.sourceFileId = sourceFileId;
      this.isLast = isLast;
    }
  }

  private final NodeContext context;
  private final LongFunction<IncomingSegment> createSegment;
  private final SnapshotBudget budget;
  private final String source;
  private final SnapshotOffer offer;
  private final boolean isPaced;
  private final BooleanSupplier isCancelled;
  private final Listener listener;
  private final long[] sourceFileIds;
  private final List<IncomingSegment> files = new ArrayList<>();
  private final Deque<Chunk> pendingChunks = new ArrayDeque<>();

  /** Only the running write task touches it, or the owner thread while there is none. */
  private final Long2LongMap localFileIds = new Long2LongLinkedOpenHashMap();

  private int nextFileIndex;
  private long nextOffset;
  private boolean hasProgressed = true;
  private long checkedArrivalCount;
  private long writeStartNanos;
  private Scheduler.@Nullable Timer stallTimer;
  private boolean isPausing;
  private boolean isWriting;
  private @Nullable String failure;
  private boolean isEnded;

  SnapshotDownload(
      NodeContext context,
      LongFunction<IncomingSegment> createSegment,
      SnapshotBudget budget,
      String source,
      SnapshotOffer offer,
      boolean isPaced,
      BooleanSupplier isCancelled,
      Listener listener) {
    this.context = context;
    this.createSegment = createSegment;
    this.budget = budget;
    this.source = source;
    this.offer = offer;
    this.isPaced = isPaced;
    this.isCancelled = isCancelled;
    this.listener = listener;
    sourceFileIds = offer.image().getFileIds();
  }

  void start() {
    checkProgress();
    scheduleRenewal();
  }

  /**
   * Keeps the source's session open while the disk or the link delays the next request. A request
   * for the end of a file does that, and transfers no bytes.
   */
  private void scheduleRenewal() {
    if (isEnded) {
      return;
    }
    context
        .scheduler()
        .schedule(
            SnapshotServer.IDLE_TIMEOUT_NANOS / 4,
            () -> {
              boolean isHung = isWriting && context.nanoTime() - writeStartNanos > MAX_WRITE_NANOS;
              if (!isEnded && failure == null && !isHung) {
                var renewal =
                    new ChunkRequest(offer.sessionId(), sourceFileIds[0], offer.fileSizes()[0]);
                context.rpc().send(source, renewal);
              }
              scheduleRenewal();
            });
  }

  private void checkProgress() {
    long arrivalCount = budget.getArrivalCount(source);
    if (!hasProgressed && !isWriting && arrivalCount == checkedArrivalCount) {
      failure = "no chunk has arrived for %d ms".formatted(STALL_TIMEOUT_NANOS / 1_000_000);
    }
    hasProgressed = false;
    checkedArrivalCount = arrivalCount;
    advanceDownload();
    if (!isEnded) {
      stallTimer = context.scheduler().schedule(STALL_TIMEOUT_NANOS, this::checkProgress);
    }
  }

  /** Starts every request and write that is possible now, or ends the download. */
  private void advanceDownload() {
    if (isEnded) {
      return;
    }
    if (isCancelled.getAsBoolean()) {
      failure = "the copy is no longer needed";
    }
    if (failure == null) {
      writeReceivedChunks();
      while (!isPausing
          && pendingChunks.size() < MAX_PENDING_CHUNK_COUNT
          && nextFileIndex < sourceFileIds.length
          && (pendingChunks.isEmpty() || budget.canRequestAhead())) {
        requestNextChunk();
      }
    }
    if (!isWriting
        && (failure != null
            || (pendingChunks.isEmpty() && nextFileIndex == sourceFileIds.length))) {
      isEnded = true;
      if (stallTimer != null) {
        stallTimer.cancel();
      }
      files.forEach(IncomingSegment::abort); // A finished file is not affected.
      budget.releaseChunks(
          pendingChunks.size(),
          (int) pendingChunks.stream().filter(chunk -> chunk.bytes == null).count());
      pendingChunks.clear();
      if (failure != null) {
        LOGGER.info("A snapshot download from {} has failed: {}", source, failure);
      }
      listener.onEnd(localFileIds, failure == null);
    }
  }

  private void requestNextChunk() {
    if (nextOffset == 0) {
      files.add(createSegment.apply(offer.fileSizes()[nextFileIndex]));
    }
    long remainingBytes = offer.fileSizes()[nextFileIndex] - nextOffset;
    int byteCount = (int) Math.min(context.tuning().chunkBytes(), remainingBytes);
    var chunk =
        new Chunk(files.getLast(), sourceFileIds[nextFileIndex], byteCount == remainingBytes);
    long offset = nextOffset;
    pendingChunks.add(chunk);
    budget.recordRequest();
    context
        .rpc()
        .call(
            source,
            new ChunkRequest(offer.sessionId(), chunk.sourceFileId, offset),
            MAX_PENDING_CHUNK_COUNT * STALL_TIMEOUT_NANOS,
            CHUNK_FAILURE_COUNT,
            reply -> {
              if (isEnded) {
                return;
              }
              if (reply instanceof ChunkReply(byte[] bytes) && bytes.length == byteCount) {
                chunk.bytes = bytes;
                budget.recordArrival(source);
                hasProgressed = true;
                listener.onChunk(chunk.sourceFileId, offset, bytes);
              } else {
                failure = reply instanceof ErrorReply error ? error.message() : "no valid reply";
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
    writeStartNanos = context.nanoTime();
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> tryWrite(chunks),
            isWritten -> {
              isWriting = false;
              hasProgressed = true;
              budget.releaseChunks(chunks.size(), 0);
              if (!isWritten) {
                failure = "a write has failed";
              }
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
