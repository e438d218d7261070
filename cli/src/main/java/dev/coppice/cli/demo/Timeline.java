package dev.coppice.cli.demo;

import dev.coppice.bench.workload.Phase;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Event;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeLoad;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints the cluster's load and decisions while a workload runs. */
final class Timeline {
  private static final int INTERVAL_SECONDS = 2;
  private static final String ROW_FORMAT = "%6s  %-10s %5s  %-34s %7s  %s%n";

  private final CoppiceClient client;
  private final PrintWriter output;
  private final long startMillis;
  private final Set<Event> printedEvents = new HashSet<>();

  /** Creates the timeline of a workload that starts at the epoch time {@code startMillis}. */
  Timeline(CoppiceClient client, PrintWriter output, long startMillis) {
    this.client = client;
    this.output = output;
    this.startMillis = startMillis;
  }

  /** Returns when the last phase ends. */
  void printPhases(List<Phase> phases) throws InterruptedException {
    output.printf(ROW_FORMAT, "TIME", "PHASE", "CELLS", "HOTTEST CELL", "P99 MS", "CPU % PER NODE");
    double phaseEndSeconds = 0;
    int second = INTERVAL_SECONDS;
    for (Phase phase : phases) {
      phaseEndSeconds += phase.getRunSeconds();
      for (; second <= phaseEndSeconds; second += INTERVAL_SECONDS) {
        Thread.sleep(Math.max(0, startMillis + 1000L * second - System.currentTimeMillis()));
        ClusterStatus status = client.getStatus();
        printNewDecisions(status.events());
        printLoad(second, phase, status);
      }
    }
  }

  private void printNewDecisions(List<Event> events) {
    for (Event event : events) {
      if (event.timeMillis() >= startMillis && printedEvents.add(event)) {
        output.printf(
            "        > %s, %s: %s%n",
            event.kind(), Ids.formatGroup(event.groupId()), event.reason());
      }
    }
  }

  private void printLoad(int second, Phase phase, ClusterStatus status) {
    List<NodeLoad> loads =
        status.nodes().stream()
            .sorted(Comparator.comparing(NodeStatus::address))
            .map(NodeStatus::load)
            .filter(Objects::nonNull)
            .toList();
    GroupStatus hottest =
        Collections.max(status.cells(), Comparator.comparingDouble(GroupStatus::scanRate));
    double scanRate = status.cells().stream().mapToDouble(GroupStatus::scanRate).sum();
    output.printf(
        ROW_FORMAT,
        second + " s",
        phase.name(),
        status.cells().size(),
        "%d: %.0f%% of scans, %d replicas"
            .formatted(
                hottest.groupId(),
                100 * hottest.scanRate() / Math.max(1, scanRate),
                hottest.voters().size() + hottest.readReplicas().size()),
        "%.1f".formatted(loads.stream().mapToDouble(NodeLoad::queryP99Millis).max().orElse(0)),
        loads.stream()
            .map(
                load ->
                    "%3.0f"
                        .formatted(
                            100 * load.cpuUtilization() * load.coreCount() / load.capacityCores()))
            .collect(Collectors.joining(" ")));
  }
}
