package dev.coppice.server.query;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** What a query knows of one cell. */
final class CellRead {
  long[] leafIds = LongArrays.EMPTY_ARRAY;

  /** The scan that returned {@link #leafIds}. Scans are numbered from 1. */
  int scanNumber;

  /** The scan that has not returned yet, or 0. */
  int inFlightScanNumber;

  /** When the cell first turned out to be retired, or 0. */
  long firstRedirectNanos;

  boolean isSynced;
  @Nullable String address;
  @Nullable ErrorReply failure;
}
