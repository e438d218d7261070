package dev.coppice.payload;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The top-level {@code keys} of each payload that a reply has, or null for all of them. */
public record PayloadSelection(@Nullable List<String> keys) {
  public static final int MAX_KEY_COUNT = 1024;

  /** The limit on the selected payloads of one search's neighbors together. */
  public static final int MAX_RESULT_BYTES = 32 << 20;

  public static final PayloadSelection ALL = new PayloadSelection(null);

  public PayloadSelection {
    if (keys != null && keys.size() > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "with_payload has %d keys; the limit is %d".formatted(keys.size(), MAX_KEY_COUNT));
    }
  }

  public static PayloadSelection of(Collection<String> keys) {
    return new PayloadSelection(keys.stream().map(Json::checkText).toList());
  }

  /** Returns the selected part of a normalized payload. */
  public byte[] apply(byte[] payload) {
    return keys == null ? payload : Payloads.select(payload, keys);
  }
}
