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
  private final long startNanos;
  private final int restartCount;
  private boolean hasGap;

  public QueryWindow(NodeContext context, PeerCursors peerCursors, long nowNanos) {
    this(context, peerCursors, nowNanos, 0);
  }

  private QueryWindow(
      NodeContext context, PeerCursors peerCursors, long nowNanos, int restartCount) {
    this.context = context;
    this.peerCursors = peerCursors;
    this.restartCount = restartCount;
    startNanos = nowNanos;
    startReceivedCount = peerCursors.getReceivedCount();
    DepartureCounter counter = context.caches().departureCounter();
    localCursor = counter.getCursor();
    directoryCursor = counter.getDirectoryCursor();
  }

  /**
   * Returns the window of the query's next attempt, which has the cursors of this one's replies.
   */
  public QueryWindow createNextWindow(long nowNanos) {
    return new QueryWindow(context, peerCursors, nowNanos, restartCount + 1);
  }

  /** Returns the cursors for a scan on the node at {@code address}. */
  public DepartureWindow getCursors(String address) {
    return new DepartureWindow(
        context.rpc().isLocal(address)
            ? localCursor
            : peerCursors.findCursor(address, startReceivedCount),
        directoryCursor);
  }

  /** Returns what a node of release 0.6.0 reads instead of the cursors. */
  public long computeLookbackNanos(boolean isWide, long nowNanos) {
    return TimedDepartureWindow.computeLookbackNanos(nowNanos - startNanos, restartCount, isWide);
  }

  /** Keeps the cursor of a remote node's {@code reply} for later queries and attempts. */
  public void recordCursor(String address, ScanReply reply) {
    DepartureCursor cursor = reply.cursor();
    if (cursor != null) {
      peerCursors.addCursor(address, cursor);
    }
  }

  /** Checks the departures of a reply whose leaves the query counts as read. */
  public void checkReply(ScanReply reply, long nowNanos) {
    hasGap |=
        reply.cursor() == null
            ? !TimedDepartureWindow.coversQuery(context.map(), reply, nowNanos - startNanos)
            : !reply.hasAllDepartures();
  }

  /** Returns whether a checked reply may lack a departure since the attempt's start. */
  public boolean hasGap() {
    return hasGap;
  }
}
