package dev.coppice.server.cell;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.message.LeafTransfer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A handoff as its donor records it.
 *
 * @param movedLeafIds sorted
 * @param transfer what the recipient gets with the points; null until the handoff is sealed
 */
public record OutgoingHandoff(
    long handoffId, Placement recipient, long[] movedLeafIds, @Nullable LeafTransfer transfer) {
  public boolean isSealed() {
    return transfer != null;
  }

  public boolean moves(long leafId) {
    return Arrays.binarySearch(movedLeafIds, leafId) >= 0;
  }
}
