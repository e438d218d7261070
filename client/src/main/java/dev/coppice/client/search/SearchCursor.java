package dev.coppice.client.search;

import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.geometry.NeighborPosition;
import dev.coppice.protocol.message.Limits;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page of a search starts. Its text is URL-safe Base64 of the version, the
 * components in their order, and nothing for a null {@code skippedId}.
 *
 * @param skippedId the point of a search by id, if an earlier page had it out of order
 */
public record SearchCursor(long collectionId, NeighborPosition after, @Nullable Long skippedId) {
  private static final byte VERSION = 1;
  private static final int MIN_BYTES = 1 + 3 * Long.BYTES;

  /** Returns the cursor of the first page if {@code text} is null. */
  static SearchCursor parse(@Nullable String text, long collectionId) {
    if (text == null) {
      return new SearchCursor(collectionId, NeighborPosition.START, null);
    }
    ByteBuffer bytes = decode(text);
    if ((bytes.remaining() != MIN_BYTES && bytes.remaining() != MIN_BYTES + Long.BYTES)
        || bytes.get() != VERSION
        || !Double.isFinite(bytes.getDouble(1 + Long.BYTES))) {
      throw Limits.createInvalidArgument("cursor is not the next_cursor of a search");
    }
    if (bytes.getLong() != collectionId) {
      throw Limits.createInvalidArgument("cursor is from a search of another collection");
    }
    var after = new NeighborPosition(bytes.getDouble(), bytes.getLong());
    return new SearchCursor(collectionId, after, bytes.hasRemaining() ? bytes.getLong() : null);
  }

  private static ByteBuffer decode(String text) {
    try {
      return ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      return ByteBuffer.allocate(0);
    }
  }

  /** Returns the cursor that follows a page that started at this one. */
  SearchCursor advance(List<Neighbor> page) {
    if (page.isEmpty()) {
      return this;
    }
    var last = new NeighborPosition(page.getLast().squaredDistance(), page.getLast().id());
    return new SearchCursor(collectionId, last, skippedId);
  }

  public String toText() {
    var bytes = ByteBuffer.allocate(MIN_BYTES + (skippedId == null ? 0 : Long.BYTES));
    bytes.put(VERSION).putLong(collectionId).putDouble(after.squaredDistance()).putLong(after.id());
    if (skippedId != null) {
      bytes.putLong(skippedId);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }
}
