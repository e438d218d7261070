package dev.coppice.server.confirmation;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.server.replica.ProbeStates;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link ScanConfirmer} needs of the local replicas. Callbacks run on the caller's loop. */
public interface ReadBarriers {
  ProbeStates getProbeStates();

  /** See {@link dev.coppice.server.replica.Replica#awaitAppliedIndex}. */
  void awaitAppliedIndex(long label, long term, long index, Runnable onApplied);

  /** Runs a ReadIndex round, or a cache's pull. {@code onDone} receives its failure, or null. */
  void awaitReadIndex(long label, Consumer<@Nullable ClientMessage> onDone);
}
