package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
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
      "It waits for running exports and backups, however slow they are. It never erases backups."
    },
    footer = "  coppice purge --seeds db1:7400")
final class PurgeCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_PER_REPORT = 20;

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
      // A node that is done can still receive files from one that is not, so the purge ends only
      // when every node is done in two polls in a row.
      for (int pollCount = 1, doneCount = 0; doneCount < 2; pollCount++) {
        List<String> pendingSteps = pollNodes(client, purgeId);
        doneCount = pendingSteps.isEmpty() ? doneCount + 1 : 0;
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
    spec.commandLine().getOut().println("Every node is purged.");
    return ExitCode.OK;
  }

  /** Returns what each node that is not done is working on. */
  private static List<String> pollNodes(CoppiceClient client, long purgeId) {
    return client.getStatusSummary().nodes().stream()
        .filter(node -> node.state() != NodeState.REPLACED)
        .map(node -> pollNode(client, node, purgeId))
        .filter(step -> !step.isEmpty())
        .toList();
  }

  private static String pollNode(CoppiceClient client, NodeStatus node, long purgeId) {
    if (node.state() == NodeState.DOWN) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "node %s is down, so its files cannot be purged; start it, or remove it and erase its disk"
              .formatted(node.address()));
    }
    PurgeReply reply = client.purgeNode(node.address(), purgeId);
    if (reply.isBlocked()) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          ("node %s cannot purge %s: a majority is missing, the replica is halted, or the disk is"
                  + " full. The nodes go on purging all other groups; see `coppice status`")
              .formatted(node.address(), reply.pendingStep()));
    }
    return reply.isDone() ? "" : "%s is at %s".formatted(node.address(), reply.pendingStep());
  }
}
