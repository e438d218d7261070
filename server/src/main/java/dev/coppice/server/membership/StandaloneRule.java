package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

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

  /** Nodes that were started together with the founder can ask this much later. */
  private static final long FOUNDING_PERIOD_NANOS = SECONDS.toNanos(30);

  private final Disk disk;
  private boolean isStandalone;
  private long foundingEndNanos = Long.MIN_VALUE;

  public StandaloneRule(Disk disk, List<String> seeds) {
    this.disk = disk;
    isStandalone = Set.copyOf(seeds).size() == 1 && !disk.list().contains(MARKER_NAME);
  }

  public boolean isStandalone() {
    return isStandalone;
  }

  /** Starts the period in which this run still admits other nodes. */
  void recordFounding(long nowNanos) {
    foundingEndNanos = nowNanos + FOUNDING_PERIOD_NANOS;
  }

  /** Returns whether another node may join now. This one is then no longer standalone. */
  public boolean tryAdmitNode(long nowNanos) {
    if (nowNanos < foundingEndNanos) {
      recordOtherNodes();
    }
    return !isStandalone;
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
