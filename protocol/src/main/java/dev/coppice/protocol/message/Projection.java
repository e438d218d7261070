package dev.coppice.protocol.message;

import dev.coppice.payload.PayloadSelection;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup returns of each point besides its id.
 *
 * @param payloadSelection null for no payloads
 */
public record Projection(boolean withVector, @Nullable PayloadSelection payloadSelection) {
  public static final Projection ALL = new Projection(true, PayloadSelection.ALL);
  public static final Projection PAYLOADS = new Projection(false, PayloadSelection.ALL);
  public static final Projection IDS = new Projection(false, null);
}
