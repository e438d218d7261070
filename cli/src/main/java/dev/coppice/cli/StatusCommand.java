package dev.coppice.cli;

import static dev.coppice.cli.format.Counts.formatCount;
import static java.util.Objects.requireNonNullElse;

import dev.coppice.cli.format.Table;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Event;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.http.ClusterStatusJson;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Show the nodes, the hottest cells and the recent rebalancing decisions.",
    footer = {"  coppice status", "  coppice status --seeds db1:7400 --json"})
final class StatusCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "The number of outages, cells and decisions to show (default: ${DEFAULT-VALUE}).")
  private int rowLimit = 10;

  @Option(names = "--json", description = "Print the whole status as JSON.")
  private boolean isJson;

  @Override
  public void run() {
    Arguments.checkRange("--limit", rowLimit, 0, Integer.MAX_VALUE);
    ClusterStatus status;
    try (CoppiceClient client = connection.connect()) {
      status = client.getStatus();
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(ClusterStatusJson.format(status));
      return;
    }
    printSummary(status, output);
    if (!status.outages().isEmpty()) {
      output.printf("%nOutages%n");
      status.outages().stream().limit(rowLimit).forEach(outage -> output.println(outage + "."));
    }
    output.printf("%nNodes%n%s", formatNodes(status.nodes()));
    output.printf("%nHottest cells%n%s", formatCells(status.cells()));
    if (!status.events().isEmpty()) {
      output.printf("%nRecent decisions%n%s", formatEvents(status.events()));
    }
  }

  private static void printSummary(ClusterStatus status, PrintWriter output) {
    output.printf(
        "%s of dimension %d in %s; %d of %d nodes are up.%n",
        formatCount(status.cells().stream().mapToLong(GroupStatus::pointCount).sum(), "point"),
        status.settings().dimension(),
        formatCount(status.cells().size(), "cell"),
        status.nodes().stream().filter(node -> node.state() == NodeState.UP).count(),
        status.nodes().stream().filter(node -> node.state() != NodeState.REPLACED).count());
    if (!status.isDirectoryAvailable()) {
      output.println(
          "The directory is unavailable: rebalancing is paused, and counts and load are missing.");
      return;
    }
    ClusterStatus.Totals totals = status.totals();
    output.printf(
        "%s, %s, %s, %s; %s pending.%n",
        formatCount(totals.splitCount(), "split"),
        formatCount(totals.mergeCount(), "merge"),
        formatCount(totals.moveCount(), "move"),
        formatCount(totals.readReplicaChangeCount(), "read replica change"),
        formatCount(status.pendingOperationCount(), "operation"));
  }

  private static Table formatNodes(List<NodeStatus> nodes) {
    var table =
        new Table(
            "ADDRESS",
            "ZONE",
            "STATE",
            ">REPLICAS",
            ">LEADERS",
            ">POINTS",
            ">MIB",
            ">CPU",
            ">QUERIES/S",
            ">SHED/S",
            ">WRITES/S",
            ">P99 MS");
    for (NodeStatus node :
        nodes.stream().sorted(Comparator.comparing(NodeStatus::address)).toList()) {
      table.addRow(
          node.address(), node.zone(), node.state(), node.replicaCount(), node.leaderCount());
      NodeLoad load = node.load();
      if (load != null) {
        table.extendRow(
            load.storedPointCount(),
            load.storedBytes() >> 20,
            Math.round(100 * load.cpuUtilization()) + "%",
            Math.round(load.queryRate()),
            Math.round(load.shedRate()),
            Math.round(load.writeRate()),
            "%.1f".formatted(load.queryP99Millis()));
      }
    }
    return table;
  }

  private Table formatCells(List<GroupStatus> cells) {
    var table =
        new Table(
            ">LABEL",
            ">POINTS",
            ">SCANS/S",
            ">CORES",
            ">WRITES/S",
            ">READ REPLICAS",
            "LEADER",
            "VOTERS");
    cells.stream()
        .sorted(
            Comparator.comparingDouble(GroupStatus::scanCores)
                .thenComparingLong(GroupStatus::pointCount)
                .reversed())
        .limit(rowLimit)
        .forEach(
            cell ->
                table.addRow(
                    Long.toString(cell.groupId()),
                    cell.pointCount(),
                    Math.round(cell.scanRate()),
                    "%.2f".formatted(cell.scanCores()),
                    Math.round(cell.writeRate()),
                    cell.readReplicas().size(),
                    requireNonNullElse(cell.leader(), ""),
                    String.join(",", cell.voters())));
    return table;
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
