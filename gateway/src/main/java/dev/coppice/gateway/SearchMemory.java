package dev.coppice.gateway;

import dev.coppice.client.SearchResult;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.Request;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import io.netty.buffer.ByteBufUtil;
import java.util.List;

/**
 * Reserves the memory of a request's searches: for the neighbors before they start, and for the
 * payloads, profiles and missing cells, whose size is unknown until then, as the results arrive.
 * Thread-safe.
 */
final class SearchMemory {
  /** The memory for one neighbor of a result: its object of 36 bytes, and up to 64 of JSON text. */
  private static final int BYTES_PER_NEIGHBOR = 128;

  /** One scan of a profile: its object, and its JSON text. */
  private static final int BYTES_PER_PROFILED_SCAN = 256;

  private static final int BYTES_PER_MISSING_CELL = 64;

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
  SearchResult reserveDetails(SearchResult result) {
    long detailBytes = estimateDetailBytes(result);
    if (detailBytes > 0) {
      reserveBytes(detailBytes);
    }
    return result;
  }

  /** Returns the memory of all but the neighbors, as objects and as the text of a response. */
  static long estimateDetailBytes(SearchResult result) {
    long detailBytes = (long) BYTES_PER_PROFILED_SCAN * result.profile().size();
    if (result instanceof SearchResult.Partial partial) {
      detailBytes += (long) BYTES_PER_MISSING_CELL * partial.missingCells().size();
    }
    for (String payload : result.payloads()) {
      detailBytes += (long) Character.BYTES * payload.length() + ByteBufUtil.utf8Bytes(payload);
    }
    return detailBytes;
  }

  private synchronized void reserveBytes(long addedBytes) {
    request.reserveMemory(byteCount + addedBytes);
    byteCount += addedBytes;
  }
}
