package dev.coppice.server.cell;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cell's regions to the node's map. The map ignores records below an ancestor that it
 * lacks, and the cell cannot supply a partial ancestor, so such records are offered again until the
 * map has learned that ancestor from another replica or node.
 */
final class RegionPublisher {
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final NodeContext context;
  private final int collectionId;
  private Scheduler.@Nullable Timer retryTimer;

  RegionPublisher(NodeContext context, int collectionId) {
    this.collectionId = collectionId;
    this.context = context;
  }

  /** Publishes the complete nodes of {@code paths} together with {@code otherFacts}. */
  void publish(List<LeafPaths> paths, List<Fact> otherFacts) {
    cancelRetry();
    var facts = new ArrayList<Fact>();
    paths.forEach(
        each -> each.nodes().forEach(node -> facts.add(Fact.TreeFact.create(collectionId, node))));
    facts.addAll(otherFacts);
    context.map().learnFacts(facts);
    if (paths.stream().anyMatch(this::isIncompleteInMap)) {
      retryTimer =
          context.scheduler().schedule(RETRY_INTERVAL_NANOS, () -> publish(paths, List.of()));
    }
  }

  void cancelRetry() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }

  /** Also true while the map is so far ahead of this replica that it has removed a leaf. */
  private boolean isIncompleteInMap(LeafPaths paths) {
    RoutingTree tree = context.map().getTree(collectionId);
    if (paths.partialNodes().isEmpty()) {
      return false;
    }
    boolean isPromoted =
        requireNonNull(tree.getNode(TreeNode.ROOT_ID)).version() > paths.getRootVersion();
    return paths.nodes().stream()
        .filter(leaf -> leaf.isActiveLeaf() || (leaf.isForwarded() && !isPromoted))
        .anyMatch(
            leaf -> {
              TreeNode copy = tree.getNode(leaf.id());
              return copy == null || copy.version() < leaf.version();
            });
  }
}
