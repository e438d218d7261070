package dev.coppice.server.idshard;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The accepted requests of one client in one ID shard, in increasing order of sequence. A node can
 * have millions of sessions, so one with a single request consists of two small objects.
 */
public final class ClientSession {
  /** This object, its array's header, and its slots in a half-full table. */
  private static final int OVERHEAD_BYTES = 104;

  private static final int ARRAY_HEADER_BYTES = 16;

  /** A node of the tree, an array's header, and a share of the tree's own object. */
  private static final int REFUSAL_OVERHEAD_BYTES = 96;

  private static final long[] EMPTY = {};

  public long minOpenSequence;
  long lastUseMillis;

  /** The latest start of an accepted request, on its sender's clock. */
  long maxStartMillis;

  /** The {@code WritePrecondition.aliasHash} of the last accepted request. */
  int aliasHash;

  /** The interned client id, which the node's shards share. */
  String sharedClientId = "";

  /** This session is the one that is charged for {@link #sharedClientId}. */
  boolean ownsClientId;

  /** The sequence and the content hash of each request, and then unused capacity. */
  private long[] requests = EMPTY;

  private int requestCount;

  /** The refused ids of the requests that have any, by sequence, or null if none has. */
  private @Nullable Long2ObjectSortedMap<long[]> refusedIdsBySequence;

  int getRequestCount() {
    return requestCount;
  }

  /** Returns the index of a request, as {@link Arrays#binarySearch} does. */
  public int findRequest(long sequence) {
    int low = 0;
    for (int high = requestCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getSequence(middle) < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < requestCount && getSequence(low) == sequence ? low : -low - 1;
  }

  public long getSequence(int index) {
    return requests[2 * index];
  }

  public long getContentHash(int index) {
    return requests[2 * index + 1];
  }

  public long[] getRefusedIds(int index) {
    return refusedIdsBySequence == null
        ? EMPTY
        : refusedIdsBySequence.getOrDefault(getSequence(index), EMPTY);
  }

  /** Adds a request, or replaces the one with {@code sequence}. */
  public void putRequest(long sequence, long contentHash, long[] newRefusedIds) {
    int found = findRequest(sequence);
    int index = found >= 0 ? found : -found - 1;
    if (found < 0) {
      if (2 * requestCount == requests.length) {
        resizeRequests(requestCount + 1);
      }
      System.arraycopy(requests, 2 * index, requests, 2 * index + 2, 2 * (requestCount - index));
      requestCount++;
    }
    requests[2 * index] = sequence;
    requests[2 * index + 1] = contentHash;
    if (newRefusedIds.length > 0) {
      if (refusedIdsBySequence == null) {
        refusedIdsBySequence = new Long2ObjectAVLTreeMap<>();
      }
      refusedIdsBySequence.put(sequence, newRefusedIds);
    } else {
      removeRefusedIds(sequence);
    }
  }

  /** Keeps only the last {@code keptCount} of the requests below {@code minOpenSequence}. */
  public void removeClosedRequests(int keptCount) {
    int found = findRequest(minOpenSequence);
    int removedCount = (found >= 0 ? found : -found - 1) - keptCount;
    if (removedCount > 0) {
      removeRequests(0, removedCount);
    }
  }

  /** Returns whether a request below {@code endSequence} has refused ids. */
  boolean hasRefusedIdsBefore(long endSequence) {
    return refusedIdsBySequence != null && refusedIdsBySequence.firstLongKey() < endSequence;
  }

  /**
   * Removes the requests below {@code minOpenSequence} that have refused ids. No caller waits for
   * them, and a late duplicate is abandoned.
   */
  void removeClosedPartialRequests() {
    while (hasRefusedIdsBefore(minOpenSequence)) {
      int index = findRequest(requireNonNull(refusedIdsBySequence).firstLongKey());
      removeRequests(index, index + 1);
    }
  }

  public IntStream streamIndexes() {
    return IntStream.range(0, requestCount);
  }

  long estimateHeapBytes(String clientId) {
    long byteCount = OVERHEAD_BYTES + (long) Long.BYTES * requests.length;
    if (ownsClientId) {
      byteCount += 3 * ARRAY_HEADER_BYTES + (long) Character.BYTES * clientId.length();
    }
    if (refusedIdsBySequence != null) {
      for (long[] ids : refusedIdsBySequence.values()) {
        byteCount += REFUSAL_OVERHEAD_BYTES + (long) Long.BYTES * ids.length;
      }
    }
    return byteCount;
  }

  private void removeRequests(int startIndex, int endIndex) {
    for (int index = startIndex; refusedIdsBySequence != null && index < endIndex; index++) {
      removeRefusedIds(getSequence(index));
    }
    System.arraycopy(
        requests, 2 * endIndex, requests, 2 * startIndex, 2 * (requestCount - endIndex));
    requestCount -= endIndex - startIndex;
    if (requests.length > 3 * requestCount) {
      resizeRequests(requestCount);
    }
  }

  /** A client can have thousands of open requests, whose array must not be copied for each. */
  private void resizeRequests(int minCount) {
    requests = Arrays.copyOf(requests, 2 * (minCount + minCount / 16));
  }

  private void removeRefusedIds(long sequence) {
    if (refusedIdsBySequence != null) {
      refusedIdsBySequence.remove(sequence);
      refusedIdsBySequence = refusedIdsBySequence.isEmpty() ? null : refusedIdsBySequence;
    }
  }
}
