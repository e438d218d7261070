package dev.coppice.server.replica.snapshot;

import dev.coppice.index.PointStore;
import dev.coppice.index.Snapshot;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.replica.StateMachine;
import java.util.List;

/** An image of a state machine whose segment files exist until it is closed. */
public final class PinnedImage implements AutoCloseable {
  private final List<Snapshot> snapshots;
  private final MachineImage image;

  public PinnedImage(StateMachine machine) {
    this(machine.saveMetadata(), machine.getStores());
  }

  public PinnedImage(byte[] metadata, List<PointStore> stores) {
    snapshots = stores.stream().map(PointStore::acquireSnapshot).toList();
    image = new MachineImage(metadata, snapshots.stream().map(Snapshot::createManifest).toList());
  }

  public MachineImage getImage() {
    return image;
  }

  @Override
  public void close() {
    snapshots.forEach(Snapshot::release);
  }
}
