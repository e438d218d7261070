package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.NodeMessage.ChunkReply;
import dev.coppice.server.message.NodeMessage.ChunkRequest;
import dev.coppice.server.message.NodeMessage.SnapshotOffer;
import dev.coppice.server.message.NodeMessage.SnapshotRelease;
import dev.coppice.server.message.NodeMessage.SnapshotRequest;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import dev.coppice.server.storage.DiskSegmentStorage;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls one snapshot from the least loaded replica that has it, file by file. The files are served
 * as they arrive; no index is rebuilt. On any failure the fetch ends, and Raft asks for another.
 */
final class SnapshotFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetch.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_ROUND_COUNT = 40;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Replica replica;
  private final long leaderNodeId;
  private final long minIndex;
  private int roundCount;

  SnapshotFetch(ReplicaSet replicas, Replica replica, long leaderNodeId, long minIndex) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.replica = replica;
    this.leaderNodeId = leaderNodeId;
    this.minIndex = minIndex;
  }

  void start() {
    if (replica.isClosed() || roundCount++ == MAX_ROUND_COUNT) {
      replica.abandonSnapshotFetch();
    } else {
      requestOffer(findSources().iterator());
    }
  }

  private List<String> findSources() {
    var nodeIds = new LongLinkedOpenHashSet(new long[] {leaderNodeId});
    Placement placement = context.map().getPlacement(replica.getGroupId());
    if (placement != null) {
      nodeIds.addAll(LongArrayList.wrap(placement.voterNodeIds()));
      nodeIds.addAll(LongArrayList.wrap(placement.learnerNodeIds()));
    }
    nodeIds.remove(context.nodeId());
    var addresses = new ArrayList<String>();
    nodeIds
        .longStream()
        .mapToObj(context.map()::getAddress)
        .filter(Objects::nonNull)
        .forEach(addresses::add);
    Collections.shuffle(addresses, context.scheduler().getRandom());
    long nowNanos = context.nanoTime();
    addresses.sort(
        Comparator.comparingDouble(
            address -> context.rpc().getPeer(address).estimateWaitMicros(nowNanos)));
    return addresses;
  }

  private void requestOffer(Iterator<String> sources) {
    if (!sources.hasNext()) {
      context.scheduler().schedule(RETRY_DELAY_NANOS, this::start);
      return;
    }
    String source = sources.next();
    context
        .rpc()
        .call(
            source,
            new SnapshotRequest(replica.getGroupId(), minIndex),
            CALL_TIMEOUT_NANOS,
            roundCount,
            reply -> {
              if (reply instanceof SnapshotOffer offer) {
                new Download(source, offer).fetchNextFile();
              } else {
                requestOffer(sources);
              }
            });
  }

  private final class Download {
    private final String source;
    private final SnapshotOffer offer;
    private final long[] sourceFileIds;
    private final Long2LongMap localFileIds = new Long2LongLinkedOpenHashMap();
    private final List<byte[]> chunks = new ArrayList<>();
    private long receivedBytes;

    Download(String source, SnapshotOffer offer) {
      this.source = source;
      this.offer = offer;
      sourceFileIds = offer.image().getFileIds();
    }

    void fetchNextFile() {
      if (localFileIds.size() == sourceFileIds.length) {
        openStores();
      } else {
        receivedBytes = 0;
        runFileOperation(
            replicas.store.getSegments()::createIncoming, this::fetchNextChunk, () -> {});
      }
    }

    private void fetchNextChunk(DiskSegmentStorage.Incoming file) {
      context
          .rpc()
          .call(
              source,
              new ChunkRequest(
                  offer.sessionId(), sourceFileIds[localFileIds.size()], receivedBytes),
              CALL_TIMEOUT_NANOS,
              4,
              reply -> {
                if (reply instanceof ChunkReply chunk && !replica.isClosed()) {
                  storeChunk(file, chunk.bytes());
                } else {
                  file.abort();
                  fail(false);
                }
              });
    }

    /** Writes several chunks per background task, because each task may queue behind a build. */
    private void storeChunk(DiskSegmentStorage.Incoming file, byte[] bytes) {
      chunks.add(bytes);
      receivedBytes += bytes.length;
      boolean isLast = receivedBytes == offer.fileSizes()[localFileIds.size()];
      if (!isLast && chunks.size() < 16) {
        fetchNextChunk(file);
        return;
      }
      List<byte[]> fullChunks = List.copyOf(chunks);
      chunks.clear();
      runFileOperation(
          () -> {
            fullChunks.forEach(file::append);
            return isLast ? file.finish() : 0;
          },
          (Long fileId) -> {
            if (isLast) {
              localFileIds.put(sourceFileIds[localFileIds.size()], fileId.longValue());
              fetchNextFile();
            } else {
              fetchNextChunk(file);
            }
          },
          file::abort);
    }

    private <T> void runFileOperation(
        Supplier<T> operation, Consumer<T> onSuccess, Runnable onFailure) {
      context
          .workers()
          .submit(
              Workers.Lane.COPY,
              () -> {
                try {
                  return Optional.of(operation.get());
                } catch (UncheckedIOException e) {
                  LOGGER.warn(
                      "Cannot store a snapshot of {}: {}",
                      Ids.formatGroup(replica.getGroupId()),
                      e.getMessage());
                  return Optional.<T>empty();
                }
              },
              result ->
                  result.ifPresentOrElse(
                      onSuccess,
                      () -> {
                        onFailure.run();
                        fail(false);
                      }));
    }

    private void openStores() {
      MachineImage image = offer.image().mapFileIds(localFileIds::get);
      replicas.openStores(
          replica.getGroupId(),
          image,
          stores -> {
            context.rpc().send(source, new SnapshotRelease(offer.sessionId(), false));
            replica.installSnapshot(offer.metadata(), image.metadata(), stores);
          },
          () -> fail(true));
    }

    private void fail(boolean isCorrupt) {
      context.rpc().send(source, new SnapshotRelease(offer.sessionId(), isCorrupt));
      localFileIds.values().forEach((long fileId) -> replicas.store.releaseFile(fileId));
      context.scheduler().schedule(10 * RETRY_DELAY_NANOS, replica::abandonSnapshotFetch);
    }
  }
}
