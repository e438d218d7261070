package dev.coppice.server.idshard;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The admitted requests of one client in one ID shard, in increasing order of sequence. A node can
 * have millions of sessions, so one with a single request consists of two small objects.
 */
public final class ClientSession {
  /** This object, its array's header, and its slots in a half-full table. */
  private static final int OVERHEAD_BYTES = 88;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long[] EMPTY = {};

  public long minOpenSequence;
  long lastUseMillis;

  /** The interned client id, which the node's shards share. */
  String sharedClientId = "";

  /** This session is the one that is charged for {@link #sharedClientId}. */
  boolean ownsClientId;

  /** The sequence and the content hash of each request. */
  private long[] requests = EMPTY;

  /** The refused ids of each request, or null if none has any. */
  private long @Nullable [][] refusedIds;

  int getRequestCount() {
    return requests.length / 2;
  }

  /** Returns the index of a request, as {@link Arrays#binarySearch} does. */
  public int findRequest(long sequence) {
    int index = getRequestCount() - 1;
    while (index >= 0 && getSequence(index) > sequence) {
      index--;
    }
    return index >= 0 && getSequence(index) == sequence ? index : -index - 2;
  }

  public long getSequence(int index) {
    return requests[2 * index];
  }

  public long getContentHash(int index) {
    return requests[2 * index + 1];
  }

  public long[] getRefusedIds(int index) {
    return refusedIds == null ? EMPTY : refusedIds[index];
  }

  /** Adds a request, or replaces the one with {@code sequence}. */
  public void putRequest(long sequence, long contentHash, long[] newRefusedIds) {
    int found = findRequest(sequence);
    int index = found >= 0 ? found : -found - 1;
    int addedCount = found >= 0 ? 0 : 1;
    if (refusedIds != null || newRefusedIds.length > 0) {
      var lists = new long[getRequestCount() + addedCount][];
      for (int other = 0; other < getRequestCount(); other++) {
        lists[other < index ? other : other + addedCount] = getRefusedIds(other);
      }
      lists[index] = newRefusedIds.length == 0 ? EMPTY : newRefusedIds;
      setRefusedIds(lists);
    }
    if (found < 0) {
      requests = Arrays.copyOf(requests, requests.length + 2);
      System.arraycopy(
          requests, 2 * index, requests, 2 * index + 2, requests.length - 2 * index - 2);
    }
    requests[2 * index] = sequence;
    requests[2 * index + 1] = contentHash;
  }

  /** Keeps only the last {@code keptCount} of the requests below {@code minOpenSequence}. */
  public void removeClosedRequests(int keptCount) {
    int found = findRequest(minOpenSequence);
    int removedCount = (found >= 0 ? found : -found - 1) - keptCount;
    if (removedCount > 0) {
      requests = Arrays.copyOfRange(requests, 2 * removedCount, requests.length);
      if (refusedIds != null) {
        setRefusedIds(Arrays.copyOfRange(refusedIds, removedCount, refusedIds.length));
      }
    }
  }

  /** Returns whether a request below {@code endSequence} has refused ids. */
  boolean hasRefusedIdsBefore(long endSequence) {
    return refusedIds != null
        && streamIndexes().anyMatch(index -> isPartialRequestBefore(index, endSequence));
  }

  /**
   * Removes the requests below {@code minOpenSequence} that have refused ids. No caller waits for
   * them, and a late duplicate is abandoned.
   */
  void removeClosedPartialRequests() {
    if (hasRefusedIdsBefore(minOpenSequence)) {
      int[] keptIndexes =
          streamIndexes()
              .filter(index -> !isPartialRequestBefore(index, minOpenSequence))
              .toArray();
      long[] keptRequests =
          Arrays.stream(keptIndexes)
              .boxed()
              .flatMapToLong(index -> LongStream.of(getSequence(index), getContentHash(index)))
              .toArray();
      setRefusedIds(
          Arrays.stream(keptIndexes).mapToObj(this::getRefusedIds).toArray(long[][]::new));
      requests = keptRequests;
    }
  }

  private boolean isPartialRequestBefore(int index, long endSequence) {
    return getSequence(index) < endSequence && getRefusedIds(index).length > 0;
  }

  public IntStream streamIndexes() {
    return IntStream.range(0, getRequestCount());
  }

  long estimateHeapBytes(String clientId) {
    long byteCount = OVERHEAD_BYTES + (long) Long.BYTES * requests.length;
    if (ownsClientId) {
      byteCount += 3 * ARRAY_HEADER_BYTES + (long) Character.BYTES * clientId.length();
    }
    if (refusedIds != null) {
      for (long[] ids : refusedIds) {
        byteCount += 2 * ARRAY_HEADER_BYTES + (long) Long.BYTES * ids.length;
      }
    }
    return byteCount;
  }

  private void setRefusedIds(long[][] lists) {
    refusedIds = Arrays.stream(lists).allMatch(ids -> ids.length == 0) ? null : lists;
  }
}
