package dev.coppice.formats.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.payload.Filter;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a file is an export of. An export replaces only one with an equal source.
 *
 * @param collectionKey see {@link dev.coppice.client.CoppiceClient#getCollectionKey}
 * @param filterHash 0 for an export of all points
 */
public record ExportSource(long collectionKey, long filterHash) {
  public static ExportSource create(long collectionKey, @Nullable Filter filter) {
    // The variant bits of a UUID keep this half from being 0.
    return new ExportSource(
        collectionKey,
        filter == null
            ? 0
            : UUID.nameUUIDFromBytes(filter.toJson().getBytes(UTF_8)).getLeastSignificantBits());
  }

  /** Returns 32 hexadecimal digits. */
  public String formatText() {
    return HexFormat.of().toHexDigits(collectionKey) + HexFormat.of().toHexDigits(filterHash);
  }

  /** Parses the result of {@link #formatText}. */
  static ExportSource parseText(String text) {
    return new ExportSource(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }
}
