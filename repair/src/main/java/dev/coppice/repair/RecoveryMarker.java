package dev.coppice.repair;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a recovery that rebuilds no group, but can lose writes, visible to importers. It changes
 * only the version of the {@link Recovery} fact, and keeps its run count, so no node is evicted.
 */
final class RecoveryMarker {
  private RecoveryMarker() {}

  /** Completes once the new version is durable on {@code nodes}. Call it before any loss. */
  static CompletableFuture<Void> storeMarker(RecoveryCaller caller, Collection<NodeRecord> nodes) {
    Recovery recovery = caller.context.map().getRecovery();
    if (recovery.isRunning()) {
      // A marker could supersede later steps. The run that finishes the rebuild has a new version.
      return Futures.createCompleted();
    }
    var marker =
        new Recovery(
            RecoveryVersions.createMarker(recovery.version(), caller.scheduler.getRandom()),
            recovery.groupIds(),
            recovery.readOnlyGroupIds(),
            recovery.memberNodeIds(),
            recovery.unreconciledLabels());
    return caller.applyOnNodes(nodes, new UpdateNode(new long[0], List.of(marker)));
  }
}
