package dev.coppice.server.replica.snapshot;

import dev.coppice.index.StoreManifest;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that one download has received, kept in memory so that its children in the {@link
 * SnapshotTree} can copy them while the download runs. A request for a chunk waits until that has
 * arrived. The whole snapshot is charged to the node's budget until the last reference is released.
 */
final class SnapshotRelay {
  /** Larger snapshots are not relayed. A cell of the default size and dimension has 45 MB. */
  private static final long MAX_BYTES = 96 << 20;

  private record Position(long fileId, long offset) {}

  final SnapshotOffer offer;

  private final Map<Position, byte[]> chunks = new HashMap<>();
  private final Map<Position, List<Consumer<byte @Nullable []>>> waiters = new LinkedHashMap<>();
  private final MemoryBudget budget;
  private final long chargedBytes;
  private int referenceCount = 1;
  private boolean isEnded;

  private SnapshotRelay(SnapshotOffer offer, MemoryBudget budget, long chargedBytes) {
    this.offer = offer;
    this.budget = budget;
    this.chargedBytes = chargedBytes;
  }

  /** Returns a relay with one reference, or null if the snapshot does not fit in {@code budget}. */
  static @Nullable SnapshotRelay tryCreate(SnapshotOffer offer, MemoryBudget budget) {
    long fileBytes = Arrays.stream(offer.fileSizes()).sum();
    long byteCount = fileBytes + offer.image().metadata().length;
    for (StoreManifest store : offer.image().stores()) {
      byteCount += store.getBufferedContentBytes();
    }
    return fileBytes <= MAX_BYTES && budget.tryAcquire(byteCount)
        ? new SnapshotRelay(offer, budget, byteCount)
        : null;
  }

  /** Adds a reference. The caller must already hold one. */
  void retain() {
    referenceCount++;
  }

  void release() {
    if (--referenceCount == 0) {
      endRelay();
      chunks.clear();
      budget.release(chargedBytes);
    }
  }

  long getFileSize(long fileId) {
    return offer.fileSizes()[LongArrayList.wrap(offer.image().getFileIds()).indexOf(fileId)];
  }

  /** Passes a chunk to {@code onChunk}, or null if the download ends without it. */
  void readChunk(long fileId, long offset, Consumer<byte @Nullable []> onChunk) {
    var position = new Position(fileId, offset);
    byte[] bytes = chunks.get(position);
    if (bytes != null || isEnded) {
      onChunk.accept(bytes);
    } else {
      waiters.computeIfAbsent(position, _ -> new ArrayList<>()).add(onChunk);
    }
  }

  void addChunk(long fileId, long offset, byte[] bytes) {
    if (isEnded) {
      return;
    }
    var position = new Position(fileId, offset);
    chunks.put(position, bytes);
    waiters.getOrDefault(position, List.of()).forEach(waiter -> waiter.accept(bytes));
    waiters.remove(position);
  }

  /** Notes that no more chunks will arrive. */
  void endRelay() {
    isEnded = true;
    waiters.values().forEach(list -> list.forEach(waiter -> waiter.accept(null)));
    waiters.clear();
  }
}
