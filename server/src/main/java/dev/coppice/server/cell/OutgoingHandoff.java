package dev.coppice.server.cell;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.schema.Added;
import dev.coppice.server.message.LeafTransfer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A handoff as its donor records it.
 *
 * @param movedLeafIds sorted
 * @param transfer what the recipient gets with the points; null until the handoff is sealed
 * @param isFrozen the donor takes no more writes to the leaves, and can no longer abort
 * @param oldRegion see {@link CellCommand.Begin}; empty once the handoff is sealed
 */
public record OutgoingHandoff(
    long handoffId,
    Placement recipient,
    long[] movedLeafIds,
    @Nullable LeafTransfer transfer,
    boolean isFrozen,
    @Added List<TreeNode> oldRegion) {
  /** A handoff that 0.3.0 has sealed was never frozen. */
  public boolean canAbort() {
    return !isFrozen && !isSealed();
  }

  public boolean isSealed() {
    return transfer != null;
  }

  public boolean movesLeaf(long leafId) {
    return Arrays.binarySearch(movedLeafIds, leafId) >= 0;
  }
}
