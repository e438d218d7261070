package dev.coppice.server.replica.snapshot;

import dev.coppice.index.PointStore;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.SnapshotMessage.AttachmentRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the attachment of a log entry from the group's leader to a replica's disk. */
public final class AttachmentFetch extends DiskFetch {
  private final Source source;
  private final Consumer<@Nullable PointStore> onDone;

  /** {@code onDone} takes over the store, or receives null after a failure. */
  public AttachmentFetch(
      ReplicaSet replicas,
      Replica replica,
      long attachmentId,
      long leaderNodeId,
      Consumer<@Nullable PointStore> onDone) {
    super(replicas, replica);
    this.onDone = onDone;
    source =
        new Source(
            leaderNodeId,
            new AttachmentRequest(replica.getGroupId(), attachmentId, replicas.context.nodeId()));
  }

  @Override
  protected boolean mayRelay() {
    return false;
  }

  @Override
  protected void findSources(Consumer<List<Source>> onSources) {
    onSources.accept(List.of(source));
  }

  @Override
  protected void installSnapshot(
      SnapshotMetadata metadata, byte[] machineMetadata, List<PointStore> stores) {
    onDone.accept(stores.getFirst());
  }

  @Override
  protected void onFailure() {
    onDone.accept(null);
  }
}
