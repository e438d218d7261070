package dev.coppice.server.health;

import static java.util.stream.Collectors.joining;

import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.ClusterStatus.Sample;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Derives the cluster's traffic figures, and the problems of nodes and requests. */
final class ProblemFinder {
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** A merge of segments and a copy from a failed node need space in proportion to the data. */
  private static final double MIN_FREE_SHARE_OF_STORED = 0.25;

  private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(30);

  /** The nodes' windows are not aligned, so a smaller difference of the rates is noise. */
  private static final double MIN_SHED_SHARE = 0.01;

  /** Fewer congested queries per second also occur while the JIT compiles. */
  private static final double MIN_CONGESTED_RATE = 10;

  private static final int MAX_NAMED_NODE_COUNT = 5;

  private ProblemFinder() {}

  static Problem createDirectoryProblem(Rpc rpc) {
    return new Problem(
        Kind.DIRECTORY_UNAVAILABLE,
        1,
        "%s reaches no leader of the directory, so repair and rebalancing may be paused"
            .formatted(rpc.getLocalAddress()));
  }

  static Sample createSample(List<NodeStatus> nodes, double writeRate, long timeMillis) {
    List<NodeLoad> loads = nodes.stream().map(NodeStatus::load).filter(Objects::nonNull).toList();
    List<NodeHealth> healths =
        nodes.stream().map(NodeStatus::health).filter(Objects::nonNull).toList();
    double queryRate = computeSum(loads, NodeLoad::queryRate);
    return new Sample(
        timeMillis,
        queryRate,
        writeRate,
        Math.max(0, computeSum(healths, health -> health.offeredRate() - health.answeredRate())),
        // A request that fails on a node can fail again at the gateway.
        Math.max(
            computeSum(healths, NodeHealth::failedRate),
            computeSum(healths, NodeHealth::httpFailedRate)),
        computeSum(loads, load -> load.queryP50Millis() * load.queryRate())
            / Math.max(1e-9, queryRate),
        loads.stream().mapToDouble(NodeLoad::queryP99Millis).max().orElse(0),
        loads.stream().mapToDouble(NodeLoad::getCapacityUtilization).average().orElse(0),
        loads.stream().mapToDouble(NodeLoad::getCapacityUtilization).max().orElse(0));
  }

  static List<Problem> findProblems(List<NodeStatus> nodes, Sample sample) {
    var problems = new ArrayList<Problem>();
    addDownProblem(problems, nodes);
    List<NodeStatus> congestedNodes =
        selectNodes(
            nodes,
            (_, health) ->
                health.congestedRate() > Math.max(MIN_CONGESTED_RATE, health.answeredRate() / 2));
    if (sample.shedRate() > Math.max(MIN_CONGESTED_RATE, MIN_SHED_SHARE * sample.queryRate())) {
      problems.add(
          new Problem(
              Kind.OVERLOADED,
              Math.max(1, congestedNodes.size()),
              "%.0f queries/s are refused or wait at their clients%s"
                  .formatted(
                      sample.shedRate(),
                      congestedNodes.isEmpty()
                          ? ""
                          : "; congested: " + formatNodes(congestedNodes))));
    } else {
      addNodeProblem(problems, Kind.OVERLOADED, "delaying most queries", congestedNodes);
    }
    if (sample.failedRate() >= 1) {
      long rate = Math.round(sample.failedRate());
      problems.add(new Problem(Kind.REQUESTS_FAILING, rate, rate + " requests/s fail"));
    }
    addNodeProblem(
        problems,
        Kind.DISK_LOW,
        "short of disk space",
        selectNodes(
            nodes,
            (load, health) ->
                health.freeDiskBytes()
                    < Math.max(MIN_FREE_BYTES, MIN_FREE_SHARE_OF_STORED * load.storedBytes())));
    addCertificateProblem(problems, nodes, sample.timeMillis());
    addHistoryProblems(problems, nodes);
    addNodeProblem(
        problems,
        Kind.NODES_SLOW,
        "stalling or losing packets",
        selectNodes(nodes, (_, health) -> health.isSlow()));
    addNodeProblem(
        problems,
        Kind.PURGE_OVERDUE,
        "not fully purged for over 48 hours",
        selectNodes(nodes, (_, health) -> health.isPurgeOverdue()));
    return problems;
  }

  private static void addHistoryProblems(List<Problem> problems, List<NodeStatus> nodes) {
    List<String> divergedAddresses =
        nodes.stream().filter(NodeStatus::hasDivergedData).map(NodeStatus::address).toList();
    if (!divergedAddresses.isEmpty()) {
      problems.add(
          new Problem(
              Kind.DIVERGED_DATA,
              divergedAddresses.size(),
              "store.diverged-* on %s may hold acknowledged writes that the cluster lacks"
                  .formatted(String.join(", ", divergedAddresses))));
    }
    List<String> siblingAddresses =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(node.health()))
            .flatMap(health -> health.siblingAddresses().stream())
            .distinct()
            .sorted()
            .toList();
    if (!siblingAddresses.isEmpty()) {
      problems.add(
          new Problem(
              Kind.SPLIT_HISTORY,
              siblingAddresses.size(),
              "a separate `coppice recover` has made %s a second cluster with the same id"
                  .formatted(String.join(", ", siblingAddresses))));
    }
  }

  /** A stalled disk has no kind of its own, which would change the alerts that operators have. */
  private static void addDownProblem(List<Problem> problems, List<NodeStatus> nodes) {
    var parts = new ArrayList<Problem>();
    addNodeProblem(
        parts,
        Kind.NODES_DOWN,
        "down or not answering",
        nodes.stream()
            .filter(node -> node.state() == NodeState.DOWN || node.state() == NodeState.UNKNOWN)
            .toList());
    addNodeProblem(
        parts,
        Kind.NODES_DOWN,
        "unable to write to a stalled disk",
        selectNodes(nodes, (_, health) -> health.isDiskStalled()));
    if (!parts.isEmpty()) {
      problems.add(
          new Problem(
              Kind.NODES_DOWN,
              parts.stream().mapToLong(Problem::count).sum(),
              parts.stream().map(Problem::message).collect(joining("; "))));
    }
  }

  private static void addCertificateProblem(
      List<Problem> problems, List<NodeStatus> nodes, long nowMillis) {
    long limitMillis = nowMillis + MIN_CERTIFICATE_VALIDITY.toMillis();
    List<NodeStatus> expiringNodes =
        selectNodes(
            nodes,
            (_, health) ->
                health.certificateExpiryMillis() != 0
                    && health.certificateExpiryMillis() < limitMillis);
    long expiryMillis =
        expiringNodes.stream()
            .mapToLong(node -> Objects.requireNonNull(node.health()).certificateExpiryMillis())
            .min()
            .orElse(0);
    addNodeProblem(
        problems,
        Kind.CERTIFICATE_EXPIRING,
        "using certificates of which the first %s at %s"
            .formatted(
                expiryMillis < nowMillis ? "expired" : "expires",
                Instant.ofEpochMilli(expiryMillis)),
        expiringNodes);
  }

  private static List<NodeStatus> selectNodes(
      List<NodeStatus> nodes, BiPredicate<NodeLoad, NodeHealth> isSelected) {
    return nodes.stream()
        .filter(
            node ->
                node.load() != null
                    && node.health() != null
                    && isSelected.test(node.load(), node.health()))
        .toList();
  }

  private static void addNodeProblem(
      List<Problem> problems, Kind kind, String predicate, List<NodeStatus> nodes) {
    if (!nodes.isEmpty()) {
      String subject = nodes.size() == 1 ? "1 node is" : nodes.size() + " nodes are";
      problems.add(
          new Problem(
              kind, nodes.size(), "%s %s: %s".formatted(subject, predicate, formatNodes(nodes))));
    }
  }

  private static String formatNodes(List<NodeStatus> nodes) {
    return nodes.stream()
        .limit(MAX_NAMED_NODE_COUNT)
        .map(NodeStatus::address)
        .collect(joining(", ", "", nodes.size() > MAX_NAMED_NODE_COUNT ? " and others" : ""));
  }

  private static <T> double computeSum(List<T> items, ToDoubleFunction<T> getValue) {
    return items.stream().mapToDouble(getValue).sum();
  }
}
