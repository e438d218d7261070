package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;
import static java.util.Objects.requireNonNullElse;

import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Table;
import dev.coppice.gateway.message.ClusterStatusJson;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Event;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.CollectionStatus;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show the health, the nodes, the hottest cells and the recent decisions. The exit code is 0"
            + " if the cluster is healthy, 3 if it is degraded and 4 if a group is unavailable.",
    footer = {"  coppice status", "  coppice status --seeds db1:7400 --json"})
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "The number of collections, cells and decisions to show (default: ${DEFAULT-VALUE}).")
  private int rowLimit = 10;

  @Option(names = "--json", description = "Print the whole status as JSON.")
  private boolean isJson;

  @Override
  public Integer call() {
    Arguments.checkRange("--limit", rowLimit, 0, Integer.MAX_VALUE);
    ClusterStatus status;
    List<String> upgradeBlockers;
    try (CoppiceClient client = connection.connect()) {
      status = client.getStatus();
      upgradeBlockers = client.findUpgradeBlockers();
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(ClusterStatusJson.format(status));
    } else {
      printTables(status, upgradeBlockers, output);
    }
    return switch (status.health().getLevel()) {
      case HEALTHY -> 0;
      case DEGRADED -> 3;
      case UNAVAILABLE -> 4;
    };
  }

  private void printTables(ClusterStatus status, List<String> upgradeBlockers, PrintWriter output) {
    output.printf("The cluster is %s.%n", status.health().getLevel());
    for (Problem problem : status.health().problems()) {
      output.printf("  %s: %s.%n", problem.kind(), problem.message());
    }
    if (!upgradeBlockers.isEmpty()) {
      output.printf(
          "An upgrade waits for nodes that are down or run an earlier release: %s.%n",
          String.join(", ", upgradeBlockers));
    }
    for (CollectionStatus collection : status.collections()) {
      if (collection.importStage() != null) {
        output.printf(
            "Collection %s refuses writes during an import by files, which is at stage %s.%n",
            collection.name(), collection.importStage());
      }
    }
    printSummary(status, output);
    output.printf("%nNodes%n%s", formatNodes(status));
    if (status.collectionCount() > 1) {
      output.printf("%nCollections, unavailable and busiest first%n%s", formatCollections(status));
    }
    output.printf("%nCells, unavailable and hottest first%n%s", formatCells(status));
    if (!status.events().isEmpty()) {
      output.printf("%nRecent decisions%n%s", formatEvents(status.events()));
    }
  }

  private static void printSummary(ClusterStatus status, PrintWriter output) {
    output.printf(
        "%s %s in %s; %d of %d nodes are up.%n",
        status.cellCounts().isPointCountKnown()
            ? formatCount(status.cellCounts().pointCount(), "point")
            : "An unknown number of points",
        status.collectionCount() > 1
            ? "of " + formatCount(status.collectionCount(), "collection")
            : "of dimension " + status.settings().dimension(),
        formatCount(status.cells().size(), "cell"),
        status.nodes().stream().filter(node -> node.state() == NodeState.UP).count(),
        status.nodes().stream().filter(node -> node.state() != NodeState.REPLACED).count());
    if (!status.isDirectoryAvailable()) {

      return;
    }
    ClusterStatus.Totals totals = status.totals();
    output.printf(
        "%s, %s, %s, %s; %s pending.%n",
        formatCount(totals.splitCount(), "split"),
        formatCount(totals.mergeCount(), "merge"),
        formatCount(totals.moveCount(), "move"),
        formatCount(totals.readReplicaChangeCount(), "cache change"),
        formatCount(status.pendingOperationCount(), "operation"));
  }

  private static Table formatNodes(ClusterStatus status) {
    var table =
        new Table(
            "ADDRESS",
            "ZONE",
            "STATE",
            ">REPLICAS",
            ">LEADERS",
            ">POINTS",
            ">MIB",
            ">FREE MIB",
            ">CPU",
            ">QUERIES/S",
            ">SHED/S",
            ">FAILED/S",
            ">WRITES/S",
            ">P99 MS");
    for (NodeStatus node : status.nodes()) {
      table.addRow(
          node.address(),
          node.zone(),
          node.state(),
          node.replicaCount(),
          formatIfKnown(node.leaderCount(), status.isDirectoryAvailable()));
      NodeLoad load = node.load();
      NodeHealth health = node.health();
      if (load != null && health != null) {
        table.extendRow(
            load.storedPointCount(),
            load.storedBytes() >> 20,
            health.freeDiskBytes() >> 20,
            Math.round(100 * load.getCapacityUtilization()) + "%",
            Math.round(load.queryRate()),
            Math.round(load.shedRate()),
            Math.round(Math.max(health.failedRate(), health.httpFailedRate())),
            Math.round(load.writeRate()),
            "%.1f".formatted(load.queryP99Millis()));
      }
    }
    return table;
  }

  private Table formatCollections(ClusterStatus status) {
    var table =
        new Table(
            "NAME",
            "STATE",
            ">DIMENSION",
            "METRIC",
            ">POINTS",
            ">CELLS",
            ">SCANS/S",
            ">WRITES/S",
            "ALIASES");
    for (CollectionStatus each : status.collections().stream().limit(rowLimit).toList()) {
      boolean isKnown = each.isPointCountKnown();
      table.addRow(
          each.name(),
          each.state(),
          each.spec().dimension(),
          each.spec().metric(),
          formatIfKnown(each.pointCount(), isKnown),
          each.cellCount(),
          formatIfKnown(Math.round(each.scanRate()), isKnown),
          formatIfKnown(Math.round(each.writeRate()), isKnown),
          String.join(",", each.aliases()));
    }
    return table;
  }

  private Table formatCells(ClusterStatus status) {
    Map<Integer, String> names = status.getCollectionNames();
    var table =
        new Table(
            ">LABEL",
            "STATE",
            ">POINTS",
            ">SCANS/S",
            ">CORES",
            ">WRITES/S",
            ">CACHES",
            "LEADER",
            "VOTERS",
            "COLLECTION");
    status.cells().stream()
        .sorted(
            Comparator.comparing((GroupStatus cell) -> cell.state() == GroupState.UNAVAILABLE)
                .thenComparingDouble(GroupStatus::scanCores)
                .thenComparingLong(GroupStatus::pointCount)
                .reversed())
        .limit(rowLimit)
        .forEach(
            cell ->
                table.addRow(
                    Long.toString(cell.groupId()),
                    cell.state(),
                    formatIfKnown(cell.pointCount(), cell.hasLoad()),
                    formatIfKnown(Math.round(cell.scanRate()), cell.hasLoad()),
                    formatIfKnown("%.2f".formatted(cell.scanCores()), cell.hasLoad()),
                    formatIfKnown(Math.round(cell.writeRate()), cell.hasLoad()),
                    cell.readReplicas().size(),
                    requireNonNullElse(cell.leader(), "?"),
                    String.join(",", cell.voters()),
                    names.getOrDefault(
                        Ids.getCollectionId(cell.groupId()), CollectionSpec.DEFAULT_NAME)));
    return table;
  }

  private static Object formatIfKnown(Object value, boolean isKnown) {
    return isKnown ? value : "?";
  }

  private Table formatEvents(List<Event> events) {
    var table = new Table("TIME", "DECISION", "GROUP", "REASON");
    for (Event event : events.subList(Math.max(0, events.size() - rowLimit), events.size())) {
      table.addRow(
          Instant.ofEpochMilli(event.timeMillis()).truncatedTo(ChronoUnit.SECONDS),
          event.kind(),
          event.kind() == EventKind.NODE_STATE ? "" : Ids.formatGroup(event.groupId()),
          event.reason());
    }
    return table;
  }
}
