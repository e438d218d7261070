package dev.coppice.server.loop;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.server.confirmation.ReadBarriers;
import dev.coppice.server.replica.ProbeStates;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The owner thread's read barriers, for callers on {@code queryLoop}. */
record ForwardedReadBarriers(QueryLoop queryLoop, ReadBarriers owner) implements ReadBarriers {
  @Override
  public ProbeStates getProbeStates() {
    return owner.getProbeStates();
  }

  @Override
  public void awaitAppliedIndex(long label, long term, long index, Runnable onApplied) {
    queryLoop.submitToOwner(
        () ->
            owner.awaitAppliedIndex(
                label, term, index, () -> queryLoop.submitFromOwner(onApplied)));
  }

  @Override
  public void awaitReadIndex(long label, Consumer<@Nullable ClientMessage> onDone) {
    queryLoop.submitToOwner(
        () ->
            owner.awaitReadIndex(
                label, failure -> queryLoop.submitFromOwner(() -> onDone.accept(failure))));
  }
}
