package dev.coppice.server.departure;

import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureWindow;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.runtime.DepartureCounter;
import dev.coppice.server.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The cursors that a coordinator had at the start of one attempt of a query, and whether all
 * replies have covered the departures since then. Create it before the attempt's first scan.
 */
public final class QueryWindow {
  private final NodeContext context;
  private final PeerCursors peerCursors;
  private final long startReceivedCount;
  private final DepartureCursor localCursor;
  private final @Nullable DepartureCursor directoryCursor;

  private boolean hasGap;

  public QueryWindow(NodeContext context, PeerCursors peerCursors) {
    this.context = context;
    this.peerCursors = peerCursors;
    startReceivedCount = peerCursors.getReceivedCount();
    DepartureCounter counter = context.caches().departureCounter();
    localCursor = counter.getCursor();
    directoryCursor = counter.getDirectoryCursor();
  }

  /**
   * Returns the window of the query's next attempt, which has the cursors of this one's replies.
   */
  public QueryWindow createNextWindow() {
    return new QueryWindow(context, peerCursors);
  }

  /** Returns the cursors for a scan on the node at {@code address}. */
  public DepartureWindow getCursors(String address) {
    return new DepartureWindow(
        context.rpc().isLocal(address)
            ? localCursor
            : peerCursors.findCursor(address, startReceivedCount),
        directoryCursor);
  }

  /** Keeps the cursor of a remote node's {@code reply} for later queries and attempts. */
  public void recordCursor(String address, ScanReply reply) {
    DepartureCursor cursor = reply.cursor();
    if (cursor != null) {
      peerCursors.addCursor(address, cursor);
    }
  }

  /** Checks the departures of a reply whose leaves the query counts as read. */
  public void checkReply(ScanReply reply) {
    hasGap |= !reply.hasAllDepartures();
  }

  /** Returns whether a checked reply may lack a departure since the attempt's start. */
  public boolean hasGap() {
    return hasGap;
  }
}
