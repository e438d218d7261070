package dev.coppice.server.departure;

import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.runtime.CursorHistory;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cursors that one event loop has received in scan replies, in the order of their arrival. */
public final class PeerCursors {
  private final Map<String, CursorHistory> historiesByAddress = new HashMap<>();
  private long receivedCount;

  long getReceivedCount() {
    return receivedCount;
  }

  void addCursor(String address, DepartureCursor cursor) {
    historiesByAddress
        .computeIfAbsent(address, _ -> new CursorHistory())
        .addCursor(++receivedCount, cursor);
  }

  /** Returns a cursor of {@code address} from among the first {@code maxReceivedCount} cursors. */
  @Nullable DepartureCursor findCursor(String address, long maxReceivedCount) {
    CursorHistory history = historiesByAddress.get(address);
    return history == null ? null : history.findCursor(maxReceivedCount);
  }
}
