package dev.coppice.server.confirmation;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.ProbeStates;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The read barriers of a node's replicas, for callers on the owner thread. */
public record OwnerReadBarriers(ReplicaSet replicas) implements ReadBarriers {
  @Override
  public ProbeStates getProbeStates() {
    return replicas.getProbeStates();
  }

  @Override
  public void awaitAppliedIndex(long label, long term, long index, Runnable onApplied) {
    Replica replica = replicas.find(label);
    if (replica != null) {
      replica.awaitAppliedIndex(term, index, onApplied);
    }
  }

  @Override
  public void awaitReadIndex(long label, Consumer<@Nullable ClientMessage> onDone) {
    GroupCopy copy = replicas.findCopy(label);
    if (copy == null) {
      onDone.accept(replicas.createRedirect(label));
    } else {
      copy.read(
          isReady -> onDone.accept(isReady ? null : (ClientMessage) copy.createReadFailure()));
    }
  }
}
