package dev.coppice.payload;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A declared top-level key of payloads. */
public record Field(String key, FieldType type) {
  public static final int MAX_KEY_BYTES = 255;

  public Field {
    int keyBytes = Json.checkText(key).getBytes(UTF_8).length;
    if (keyBytes == 0 || keyBytes > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "field key=%s has %d bytes; expected 1 to %d"
              .formatted(Json.quote(key), keyBytes, MAX_KEY_BYTES));
    }
  }
}
