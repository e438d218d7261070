package dev.coppice.server.membership;

import dev.coppice.server.storage.Disk;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a node is standalone: it has one seed, and its cluster was founded without other
 * nodes. Such a node admits no other, so no copy of its disk can miss the growth of its cluster,
 * and it may serve alone after a reboot. To grow, it needs a second seed, which is in no such copy.
 */
public final class StandaloneRule {
  /** The name of a file on the disk of a node with one seed that is not standalone. */
  private static final String MARKER_NAME = "multi-node";

  private final Disk disk;
  private boolean isStandalone;

  public StandaloneRule(Disk disk, List<String> seeds) {
    this.disk = disk;
    isStandalone = Set.copyOf(seeds).size() == 1 && !disk.list().contains(MARKER_NAME);
  }

  public boolean isStandalone() {
    return isStandalone;
  }

  /** Records durably that the cluster has other nodes, or is founded while some wait to join. */
  public void recordOtherNodes() {
    if (isStandalone) {
      isStandalone = false;
      disk.create(MARKER_NAME).close();
      disk.syncDirectory();
    }
  }
}
