package dev.coppice.server.query;

import dev.coppice.protocol.message.ClientMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The waits of a {@link ScanConfirmer} that need a replica, and so the owner thread. {@code onDone}
 * runs on the caller's event loop, and receives the failure or null.
 */
public interface ReadBarriers {
  /** Waits until the local replica has applied what was committed before this call. */
  void awaitReadIndex(long label, Consumer<@Nullable ClientMessage> onDone);
}
