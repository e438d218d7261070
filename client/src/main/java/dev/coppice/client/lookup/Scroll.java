package dev.coppice.client.lookup;

import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Projection;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of the points that match a filter, in the order of their unsigned ids.
 *
 * @param filter null for all points
 * @param limit a page also ends at 16 MiB
 * @param cursor that of the previous page, or null for the first
 */
public record Scroll(
    @Nullable Filter filter, int limit, @Nullable String cursor, Projection projection) {
  public static final int DEFAULT_LIMIT = 100;

  private static final HexFormat HEX = HexFormat.of();

  public Scroll {
    if (limit < 1 || limit > Limits.MAX_SCROLL_LIMIT) {
      throw Limits.createInvalidArgument(
          "limit=%d is outside the range 1 to %d".formatted(limit, Limits.MAX_SCROLL_LIMIT));
    }
  }

  /** Asks for the first page, with vectors and payloads. */
  public static Scroll create(@Nullable Filter filter, int limit) {
    return new Scroll(filter, limit, null, Projection.ALL);
  }

  public Scroll withCursor(@Nullable String newCursor) {
    return new Scroll(filter, limit, newCursor, projection);
  }

  public Scroll withProjection(Projection newProjection) {
    return new Scroll(filter, limit, cursor, newProjection);
  }

  /** Returns the cursor of the page that starts at {@code firstId}. */
  public static String formatCursor(int collectionId, long firstId) {
    return HEX.toHexDigits(collectionId) + HEX.toHexDigits(firstId);
  }

  /** Returns the lowest id of the page, or throws if the cursor is not one of that collection. */
  public long findFirstId(int collectionId) {
    if (cursor == null) {
      return 0;
    }
    if (!cursor.matches("[0-9a-f]{24}")) {
      throw Limits.createInvalidArgument("cursor is not the next_cursor of a scroll");
    }
    long firstId = HexFormat.fromHexDigitsToLong(cursor.substring(2 * Integer.BYTES));
    if (!cursor.equals(formatCursor(collectionId, firstId))) {
      throw Limits.createInvalidArgument(
          "cursor belongs to another collection; start again without it");
    }
    return firstId;
  }
}
