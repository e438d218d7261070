package dev.coppice.server.query.scan;

import dev.coppice.server.runtime.PayloadBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of a {@link NeighborMerger}, within a limit that has been reserved. Those of the
 * farthest neighbors give way, so the final result lacks one only if its own payloads exceed the
 * limit.
 */
public final class NeighborPayloads {
  private final PayloadBudget budget;
  private final int limitBytes;

  /** Null for a neighbor that has left the result, or whose payload has given way. */
  private final List<byte @Nullable []> payloads = new ArrayList<>();

  private boolean isReserved;

  public NeighborPayloads(PayloadBudget budget, long desiredBytes) {
    this.budget = budget;
    limitBytes = Math.clamp(desiredBytes, 0, budget.getMaxLimitBytes());
  }

  /** Reserves the limit unless that has happened. Until it succeeds, all payloads are dropped. */
  public boolean tryReserve() {
    isReserved = isReserved || budget.tryReserve(limitBytes);
    return isReserved;
  }

  public int getLimitBytes() {
    return limitBytes;
  }

  /**
   * Adds {@code count} neighbors, nearest first, and returns the index of the first. {@code source}
   * may lack the last payloads. Nothing changes if reading it throws.
   */
  int addAll(int count, List<byte[]> source) {
    var added = new byte[count][];
    long byteCount = 0;
    for (int index = 0; index < source.size() && isReserved; index++) {
      byte[] payload = source.get(index);
      byteCount += payload.length;
      if (byteCount > limitBytes) {
        break;
      }
      added[index] = payload;
    }
    Collections.addAll(payloads, added);
    return payloads.size() - count;
  }

  /**
   * Returns the payloads at {@code indexes}, up to the first that is missing or passes the limit.
   */
  List<byte[]> getPrefix(int[] indexes) {
    var prefix = new ArrayList<byte[]>(indexes.length);
    long byteCount = 0;
    for (int index : indexes) {
      byte[] payload = isReserved ? payloads.get(index) : null;
      if (payload == null || (byteCount += payload.length) > limitBytes) {
        break;
      }
      prefix.add(payload);
    }
    return prefix;
  }

  /** Drops all payloads but those of {@link #getPrefix}. */
  void retainPrefix(int[] indexes) {
    List<byte[]> prefix = getPrefix(indexes);
    Collections.fill(payloads, null);
    for (int rank = 0; rank < prefix.size(); rank++) {
      payloads.set(indexes[rank], prefix.get(rank));
    }
  }

  /** Prepares for a new merger. */
  void clear() {
    payloads.clear();
  }

  /** Ends the reservation, if there is one. Later payloads are dropped. */
  public void release() {
    if (isReserved) {
      isReserved = false;
      payloads.clear();
      budget.release(limitBytes);
    }
  }
}
