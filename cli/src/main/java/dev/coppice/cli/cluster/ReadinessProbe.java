package dev.coppice.cli.cluster;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeStats;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the given nodes are members, that all groups are replicated and that search works.
 */
final class ReadinessProbe implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final ClientOptions options;
  private final List<String> addresses;
  private final int minMetadataVoterCount;
  private @Nullable CoppiceClient client;

  ReadinessProbe(ClientOptions options, List<String> addresses, int minMetadataVoterCount) {
    this.minMetadataVoterCount = minMetadataVoterCount;
    this.options = options.withTimeout(REQUEST_TIMEOUT);
    this.addresses = addresses;
  }

  /** Returns why the cluster is not ready, or nothing if it is. */
  Optional<String> findProblem() {
    try {
      if (client == null) {
        client = CoppiceClient.connect(options);
      }
      return findProblem(client);
    } catch (CompletionException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (CoppiceException e) {
      if (e.getCode() == ErrorCode.UNAUTHENTICATED) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private Optional<String> findProblem(CoppiceClient connection) {
    ClusterStatus status = connection.getStatus();
    if (!status.isDirectoryAvailable()) {
      return Optional.of("the directory is unavailable");
    }
    for (String address : addresses) {
      // The directory may not have noticed a restart, so the node must also answer by itself.
      NodeStats stats = connection.getNodeStatsAsync(address).join();
      Optional<String> problem = findNodeProblem(status, address, stats);
      if (problem.isPresent()) {
        return problem;
      }
    }
    long upCount = status.nodes().stream().filter(node -> node.state() == NodeState.UP).count();
    long cellVoterCount = Math.min(CELL_VOTER_COUNT, upCount);
    if (status.cells().stream().anyMatch(cell -> cell.voters().size() < cellVoterCount)) {
      return Optional.of("a cell has fewer than %d voters".formatted(cellVoterCount));
    }
    long voterCount = Math.min(minMetadataVoterCount, upCount);
    if (Stream.concat(status.idShards().stream(), Stream.of(status.directory()))
        .anyMatch(group -> group.voters().size() < voterCount)) {
      return Optional.of(
          "an ID shard or the directory has fewer than %d voters".formatted(voterCount));
    }
    connection.search(new float[status.settings().dimension()], 1);
    return Optional.empty();
  }

  /** Returns why the node that sent {@code stats} from {@code address} is not ready. */
  static Optional<String> findNodeProblem(ClusterStatus status, String address, NodeStats stats) {
    Optional<NodeStatus> member =
        status.nodes().stream()
            .filter(node -> node.nodeId() == stats.nodeId() && isServing(node))
            .findAny();
    if (member.isEmpty()) {
      return Optional.of("node %s is not up".formatted(address));
    }
    if (!stats.isRecovered()) {
      return Optional.of("node %s is recovering".formatted(address));
    }
    // A node that was cut off reports itself as recovered until it learns of its demotion.
    return Stream.of(status.cells(), status.idShards(), List.of(status.directory()))
        .flatMap(List::stream)
        .filter(group -> group.demotedVoters().contains(member.get().address()))
        .findFirst()
        .map(
            group ->
                "node %s is demoted in %s".formatted(address, Ids.formatGroup(group.groupId())));
  }

  private static boolean isServing(NodeStatus node) {
    return node.state() == NodeState.UP || node.state() == NodeState.DRAINING;
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }
}
