package dev.coppice.server.message;

import dev.coppice.protocol.message.CellProfile;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.Extensible;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.server.message.ReplicationMessage.BatchStamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans that a query's coordinator sends to other nodes. */
public sealed interface ScanMessage extends NodeMessage {
  /**
   * Asks a node for the nearest points of some of its cells within a closed ball.
   *
   * @param lowerBounds for each cell, the radius below which the sender does not need it
   * @param lookbackNanos unused
   * @param timeoutNanos how long after its arrival a scan is still worth starting
   * @param costClass selects the queue; 0 is that of the cheapest queries
   * @param demandCount the queries that this one represents, including those waiting at its client
   * @param isRetry the sender has no better replica, so a scan waits for one that lags
   * @param isLeaseForbidden unused
   * @param window precedes the departures that the query needs
   * @param options null for {@link SearchOptions#NONE}
   * @param leafDigests for each cell, {@code LeafSet.getDigest} of the leaves that the sender
   *     expects it to own
   */
  record ScanRequest(
      long[] labels,
      double[] lowerBounds,
      float[] query,
      int k,
      double squaredRadius,
      long lookbackNanos,
      long timeoutNanos,
      int costClass,
      int demandCount,
      boolean isRetry,
      @Added boolean isLeaseForbidden,
      @Added @Nullable DepartureWindow window,
      @Added @Nullable SearchOptions options,
      @Added long[] leafDigests)
      implements ScanMessage, Extensible {
    @Override
    public boolean isExtended() {
      return options != null;
    }

    public SearchOptions getOptions() {
      return options == null ? SearchOptions.NONE : options;
    }
  }

  /**
   * The linearizable read of one whole cell, or the redirect or error that prevented it.
   *
   * @param leafIds the leaves that the cell owned in the state that was read, sorted
   */
  record CellOutcome(long label, long[] leafIds, @Nullable ClientMessage failure) {}

  /**
   * The merged result of a {@link ScanRequest}.
   *
   * @param cells omits the matching cells, and those that the other cells' neighbors have excluded
   * @param departures the recent departures whose two vectors both lie in the ball
   * @param coveredNanos unused
   * @param scanNanos the request's share of the time of its passes
   * @param delayNanos the node's queueing delay for the request's cost class
   * @param cursor for the windows of later queries
   * @param hasAllDepartures {@code departures} reaches back to a cursor of the request's window
   * @param payloads one for each neighbor, or none if they are not selected or too large
   * @param matchingCellIndexes the request's cells that were read and owned the expected leaves
   * @param prunedCellCount the cells whose bounds have saved a pass
   */
  record ScanReply(
      List<CellOutcome> cells,
      long[] ids,
      double[] squaredDistances,
      List<Departure> departures,
      long coveredNanos,
      long vectorsScanned,
      long scanNanos,
      long delayNanos,
      @Added @Nullable DepartureCursor cursor,
      @Added boolean hasAllDepartures,
      @Added List<byte[]> payloads,
      @Added List<CellProfile> profiles,
      @Added int[] matchingCellIndexes,
      @Added int prunedCellCount)
      implements ScanMessage {
    public int getCellCount() {
      return cells.size() + matchingCellIndexes.length;
    }
  }

  /** Asks a node for the state of its voters of some cells. */
  @Added
  record ReadProbe(long[] labels, BatchStamp stamp) implements ScanMessage {}

  /** One answer for each label of a {@link ReadProbe}, in the same order. */
  @Added
  record ReadProbeReply(List<ProbeAnswer> answers, BatchStamp stamp) implements ScanMessage {}

  /** A scan for a query that has named its collection; see {@link RoutedMessage}. */
  @Added
  record RoutedScan(int collectionId, long routeVersion, ScanRequest request)
      implements ScanMessage, RoutedMessage {}
}
