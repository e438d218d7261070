package dev.coppice.server.loop;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.server.query.ReadBarriers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The owner thread's read barriers, for callers on {@code queryLoop}. */
record ForwardedReadBarriers(QueryLoop queryLoop, ReadBarriers owner) implements ReadBarriers {
  @Override
  public void awaitReadIndex(long label, Consumer<@Nullable ClientMessage> onDone) {
    queryLoop.submitToOwner(() -> owner.awaitReadIndex(label, returnToLoop(onDone)));
  }

  private Consumer<@Nullable ClientMessage> returnToLoop(Consumer<@Nullable ClientMessage> onDone) {
    return failure -> queryLoop.submitFromOwner(() -> onDone.accept(failure));
  }
}
