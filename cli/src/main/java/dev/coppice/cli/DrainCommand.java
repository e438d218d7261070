package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;
import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.cli.common.AddressConverter;
import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Json;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description = {
      "Move all replicas off a node, and wait until it is safe to remove.",
      "The drain continues if this command is interrupted. The command then purges the node's"
          + " files."
    },
    footer = {"  coppice drain db4:7400 --seeds db1:7400", "  coppice drain db4:7400 --cancel"})
final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A draining node is shown as UP until its next report, also after it was down. */
  private static final int MAX_UP_POLL_COUNT = 20;

  private static final int MAX_PURGE_POLL_COUNT = 60;

  private record Report(String address, boolean drained) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "ADDRESS",
      converter = AddressConverter.class,
      description = "The node's address, as 'status' shows it.")
  private String address;

  @Option(names = "--cancel", description = "Let the node take replicas again.")
  private boolean isCancel;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws InterruptedException {
    try (CoppiceClient client = connection.connect()) {
      if (isCancel) {
        client.setDraining(address, false);
      } else {
        ClusterStatus firstStatus = client.getStatusSummary();
        checkDrainCanFinish(firstStatus);
        client.setDraining(address, true);
        waitUntilEmpty(client, firstStatus.nodes());
        tryPurgeNode(client)
            .ifPresent(
                reason ->
                    spec.commandLine()
                        .getErr()
                        .printf(
                            "The files of %s may still have points, which no later purge reaches,"
                                + " so erase its disk: %s%n",
                            address, reason));
      }
    }
    String summary = isCancel ? " takes replicas again." : " has no replicas and can be stopped.";
    spec.commandLine()
        .getOut()
        .println(
            isJson
                ? Json.MAPPER.writeValueAsString(new Report(address, !isCancel))
                : address + summary);
    return ExitCode.OK;
  }

  private void checkDrainCanFinish(ClusterStatus status) {
    if (status.nodes().stream().map(NodeStatus::address).noneMatch(address::equals)) {
      throw new IllegalArgumentException(
          "no node has address=%s; 'coppice status' lists the nodes".formatted(address));
    }
    long otherCount = countOtherNodes(status);
    // A node without the directory may be cut off. The directory repeats this check.
    if (status.isDirectoryAvailable() && otherCount < CELL_VOTER_COUNT) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "a drain needs %d other nodes that are up, but there are %d; add a node first"
              .formatted(CELL_VOTER_COUNT, otherCount));
    }
  }

  /**
   * Accepts the node that has {@code address} in {@code nodes} at any address, and its successors
   * there.
   */
  static Predicate<NodeStatus> createNodeFilter(String address, List<NodeStatus> nodes) {
    Predicate<NodeStatus> hasAddress = node -> node.address().equals(address);
    List<Long> nodeIds = nodes.stream().filter(hasAddress).map(NodeStatus::nodeId).toList();
    return hasAddress.or(node -> nodeIds.contains(node.nodeId()));
  }

  private void waitUntilEmpty(CoppiceClient client, List<NodeStatus> initialNodes)
      throws InterruptedException {
    Predicate<NodeStatus> isTarget = createNodeFilter(address, initialNodes);
    String previousProgress = "";
    int upPollCount = 0;
    while (true) {
      ClusterStatus status = client.getStatusSummary();
      checkNoSuccessor(initialNodes, status);
      List<NodeStatus> targets = status.nodes().stream().filter(isTarget).toList();
      long replicaCount = targets.stream().mapToLong(NodeStatus::replicaCount).sum();
      if (status.isDirectoryAvailable() && replicaCount == 0) {
        return;
      }
      boolean isUp =
          status.isDirectoryAvailable()
              && targets.stream().anyMatch(node -> node.state() == NodeState.UP);
      upPollCount = isUp ? upPollCount + 1 : 0;
      if (upPollCount > MAX_UP_POLL_COUNT) {
        throw new CoppiceException(
            ErrorCode.UNAVAILABLE,
            "the node at address=%s is not draining, as after --cancel; run 'coppice drain' again to drain it"
                .formatted(address));
      }
      String progress =
          "%s has %s left%s"
              .formatted(
                  address,
                  formatCount(replicaCount, "replica"),
                  describeObstacle(client, status, targets));
      if (!progress.equals(previousProgress)) {
        spec.commandLine().getErr().println(progress);
        previousProgress = progress;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Erases the points that the empty node's log still has, or returns why it has not. */
  private Optional<String> tryPurgeNode(CoppiceClient client) throws InterruptedException {
    long purgeId = new SecureRandom().nextLong();
    try {
      if (client.getStatusSummary().nodes().stream()
          .noneMatch(
              node -> node.address().equals(address) && node.state() == NodeState.DRAINING)) {
        return Optional.of("it is down");
      }
      for (int pollCount = 1; ; pollCount++) {
        PurgeReply reply =
            client.purgeNode(
                address, purgeId, /* allowsTransfers= */ true, /* keepsDamagedFiles= */ true);
        if (reply.isDone() && reply.hasDamagedFiles()) {
          return Optional.of("it has files that were set aside as damaged");
        }
        if (reply.isDone()) {
          return reply.hasDivergedData()
              ? Optional.of("it has a directory store.diverged-*")
              : Optional.empty();
        }
        if (pollCount == MAX_PURGE_POLL_COUNT) {
          return Optional.of("its purge is still at " + reply.pendingStep());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (CoppiceException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** A node that starts at {@code address} with an empty disk does not inherit the drain. */
  private void checkNoSuccessor(List<NodeStatus> initialNodes, ClusterStatus status) {
    for (NodeStatus node : status.nodes()) {
      if (node.address().equals(address)
          && node.state() != NodeState.DRAINING
          && initialNodes.stream().noneMatch(initial -> initial.nodeId() == node.nodeId())) {
        throw new CoppiceException(
            ErrorCode.UNAVAILABLE,
            "a new node has started at address=%s, and takes replicas; run 'coppice drain' again to drain it too"
                .formatted(address));
      }
    }
  }

  private String describeObstacle(
      CoppiceClient client, ClusterStatus status, List<NodeStatus> targets) {
    if (!status.isDirectoryAvailable()) {
      return "; the drain waits for the directory";
    }
    for (Problem problem : status.health().problems()) {
      if (problem.kind() == Kind.GROUPS_UNAVAILABLE) {
        List<String> groupNames = findUnavailableGroups(client.getStatus(), targets);
        if (!groupNames.isEmpty()) {
          // The problem's message describes only one group.
          boolean isDescribed =
              groupNames.stream().anyMatch(name -> problem.message().startsWith(name + " "));
          return "; the replicas of an unavailable group cannot move, and "
              + (isDescribed ? problem.message() : groupNames.getFirst() + " is unavailable");
        }
      }
    }
    long otherCount = countOtherNodes(status);
    return otherCount >= CELL_VOTER_COUNT
        ? ""
        : "; the drain waits for %d other nodes that are up, but there are %d; start or add a node"
            .formatted(CELL_VOTER_COUNT, otherCount);
  }

  /** Returns the names of the unavailable groups that have a replica on one of {@code nodes}. */
  static List<String> findUnavailableGroups(ClusterStatus status, List<NodeStatus> nodes) {
    List<String> addresses = nodes.stream().map(NodeStatus::address).toList();
    return Stream.concat(status.cells().stream(), status.idShards().stream())
        .filter(group -> group.state() == GroupState.UNAVAILABLE)
        .filter(
            group ->
                Stream.concat(group.voters().stream(), group.readReplicas().stream())
                    .anyMatch(addresses::contains))
        .map(group -> Ids.formatGroup(group.groupId()))
        .toList();
  }

  private long countOtherNodes(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.state() == NodeState.UP && !node.address().equals(address))
        .count();
  }
}
