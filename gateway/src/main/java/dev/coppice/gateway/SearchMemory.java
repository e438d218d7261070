package dev.coppice.gateway;

import dev.coppice.client.SearchResult;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.Request;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.List;

/**
 * Reserves the memory of a request's searches: for the neighbors before they start, and for the
 * payloads, whose size is unknown until then, as the results arrive. Thread-safe.
 */
final class SearchMemory {
  /** The memory for one neighbor of a result: its object of 36 bytes, and up to 64 of JSON text. */
  private static final int BYTES_PER_NEIGHBOR = 128;

  /** A payload is held as a string, and then as UTF-8 too. */
  private static final int BYTES_PER_PAYLOAD_CHARACTER = 3;

  private final Request request;
  private long byteCount;

  SearchMemory(Request request, List<Search> searches) {
    this.request = request;
    long neighborCount = 0;
    for (Search search : searches) {
      neighborCount += search.k();
      byteCount += (long) search.getComponentCount() * Float.BYTES;
    }
    if (neighborCount > HttpLimits.MAX_NEIGHBORS_PER_BATCH) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the values of k add up to %d; the limit for a batch is %d"
              .formatted(neighborCount, HttpLimits.MAX_NEIGHBORS_PER_BATCH));
    }
    byteCount += neighborCount * BYTES_PER_NEIGHBOR;
    request.reserveMemory(byteCount);
  }

  /** Returns {@code result}, or throws if the node lacks the memory for it. */
  SearchResult reservePayloads(SearchResult result) {
    if (!result.payloads().isEmpty()) {
      reserveBytes(
          BYTES_PER_PAYLOAD_CHARACTER * result.payloads().stream().mapToLong(String::length).sum());
    }
    return result;
  }

  private synchronized void reserveBytes(long addedBytes) {
    request.reserveMemory(byteCount + addedBytes);
    byteCount += addedBytes;
  }
}
