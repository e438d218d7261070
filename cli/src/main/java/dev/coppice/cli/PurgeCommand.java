package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "purge",
    description = {
      "Remove deleted and overwritten vectors and payloads from the files of every node, and wait"
          + " for that.",
      "It also deletes the files that nodes have set aside as damaged. It fails if a node is down,"
          + " or a group stays unavailable.",
      "It also fails if a diverged store or a center of the routing tree keeps deleted vectors.",
      "It waits for running exports and backups, however slow they are. It never erases backups."
    },
    footer = "  coppice purge --seeds db1:7400")
final class PurgeCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_PER_REPORT = 20;

  /** A search normalizes its query again, which can change the last bits. */
  private static final double MAX_COSINE_SQUARED_DISTANCE = 1e-12;

  /** While the cluster has one of these problems, its repairs must not wait for the purge. */
  private static final Set<Kind> REPAIR_KINDS =
      Set.of(Kind.NODES_DOWN, Kind.GROUPS_UNDER_REPLICATED, Kind.GROUPS_UNAVAILABLE);

  @Spec private CommandSpec spec;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws InterruptedException {
    long purgeId = new SecureRandom().nextLong();
    try (CoppiceClient client = connection.connect()) {
      // The nodes must wait for every acknowledged deletion of a collection.
      if (client.getStatusSummary().isDirectoryAvailable()) {
        var _ = client.listCollections();
      }
      List<String> remainders =
          Stream.concat(
                  waitForNodes(client, purgeId).entrySet().stream()
                      .filter(entry -> entry.getValue().hasDivergedData())
                      .map(
                          entry ->
                              "node %s has a directory store.diverged-*, which you must export or delete"
                                  .formatted(entry.getKey())),
                  describeErasedCenters(client))
              .toList();
      if (!remainders.isEmpty()) {
        throw new CoppiceException(
            ErrorCode.CONFLICT,
            "deleted vectors may remain: %s. All other files are purged; see 'Erasing deleted vectors' in docs/operations.md"
                .formatted(String.join("; ", remainders)));
      }
    }
    spec.commandLine().getOut().println("Every node is purged.");
    return ExitCode.OK;
  }

  /**
   * Returns the last reply of each address. A node that is done can still receive files from one
   * that is not, so the purge ends only when every node is done in two polls in a row. To reach
   * that, it defers transfers once they are all that the nodes wait for.
   */
  private Map<String, PurgeReply> waitForNodes(CoppiceClient client, long purgeId)
      throws InterruptedException {
    boolean hasOwnWork = true;
    for (int pollCount = 1, doneCount = 0; ; pollCount++) {
      ClusterStatus status = client.getStatusSummary();
      boolean allowsTransfers =
          hasOwnWork || REPAIR_KINDS.stream().anyMatch(status.health()::hasProblem);
      var replies = new LinkedHashMap<String, PurgeReply>();
      for (NodeStatus node : status.nodes()) {
        if (node.state() != NodeState.REPLACED) {
          replies.put(node.address(), pollNode(client, node, purgeId, allowsTransfers));
        }
      }
      hasOwnWork = replies.values().stream().anyMatch(PurgeReply::hasOwnWork);
      List<String> pendingSteps =
          replies.entrySet().stream()
              .filter(entry -> !entry.getValue().isDone())
              .map(entry -> "%s is at %s".formatted(entry.getKey(), entry.getValue().pendingStep()))
              .toList();
      doneCount = pendingSteps.isEmpty() ? doneCount + 1 : 0;
      if (doneCount == 2) {
        return replies;
      }
      if (doneCount == 0 && pollCount % POLLS_PER_REPORT == 0) {
        spec.commandLine()
            .getErr()
            .printf(
                "Waiting for %s; %s%n",
                formatCount(pendingSteps.size(), "node"), pendingSteps.getFirst());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static Stream<String> describeErasedCenters(CoppiceClient client) {
    var descriptions = new ArrayList<String>();
    new TreeMap<>(client.findCopiedVectors())
        .forEach(
            (name, vectors) -> {
              long count =
                  vectors.stream()
                      .filter(vector -> !hasVector(client.getCollection(name), vector))
                      .count();
              if (count > 0) {
                descriptions.add(
                    "the routing tree of collection %s has %s that a deleted vector equals"
                        .formatted(name, formatCount(count, "center")));
              }
            });
    return descriptions.stream();
  }

  private static boolean hasVector(CoppiceClient collection, float[] vector) {
    double maxSquaredDistance =
        collection.getSpec().metric() == Metric.COSINE ? MAX_COSINE_SQUARED_DISTANCE : 0;
    return collection.search(vector, 1).stream()
        .anyMatch(neighbor -> neighbor.squaredDistance() <= maxSquaredDistance);
  }

  private static PurgeReply pollNode(
      CoppiceClient client, NodeStatus node, long purgeId, boolean allowsTransfers) {
    if (node.state() == NodeState.DOWN) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "node %s is down, so its files cannot be purged; start it, or remove it and erase its disk"
              .formatted(node.address()));
    }
    PurgeReply reply =
        client.purgeNode(node.address(), purgeId, allowsTransfers, /* keepsDamagedFiles= */ false);
    if (reply.isBlocked()) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          ("node %s cannot purge %s: a majority is missing, the replica is halted, or the disk is"
                  + " full. The nodes go on purging all other groups; see `coppice status`")
              .formatted(node.address(), reply.pendingStep()));
    }
    return reply;
  }
}
