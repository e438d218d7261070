package dev.coppice.protocol.message;

import dev.coppice.geometry.NeighborPosition;
import dev.coppice.payload.Condition;
import dev.coppice.payload.PayloadSelection;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a search. Its scans have them too.
 *
 * @param after only the neighbors that follow this position qualify
 * @param payloadSelection null for a reply without payloads
 * @param isProfiled the reply has a {@link CellProfile} for each scan
 * @param maxCellCount the most cells that the query reads, or 0 for no limit
 * @param maxPayloadBytes a scan omits the payloads of its farthest neighbors to stay within this.
 *     The coordinator sets it.
 */
public record SearchOptions(
    @Nullable Condition filter,
    NeighborPosition after,
    @Nullable PayloadSelection payloadSelection,
    boolean isProfiled,
    int maxCellCount,
    int maxPayloadBytes) {
  /** A message has null in place of this value. */
  public static final SearchOptions NONE =
      new SearchOptions(null, NeighborPosition.START, null, false, 0, 0);

  public SearchOptions withMaxPayloadBytes(int newMaxPayloadBytes) {
    return new SearchOptions(
        filter, after, payloadSelection, isProfiled, maxCellCount, newMaxPayloadBytes);
  }
}
