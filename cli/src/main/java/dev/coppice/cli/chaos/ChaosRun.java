package dev.coppice.cli.chaos;

import static java.util.Objects.requireNonNull;

import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.cli.chaos.FaultInjector.Repair;
import dev.coppice.cli.chaos.FaultSchedule.Step;
import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.LocalNode;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.status.ClusterStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts a local cluster, and records load and rounds of faults on it. */
public final class ChaosRun {
  public static final int MAX_NODE_COUNT = ProxyNetwork.MAX_NODE_COUNT;

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

  /** Requests that an outage excuses end within this, so that the next round is checked in full. */
  private static final Duration PAUSE_AFTER_OUTAGE = Duration.ofSeconds(5);

  /** What to run. The seed fixes the requests and faults, but not their interleaving. */
  public record Options(
      LocalClusterOptions cluster,
      RecordedLoad.Options load,
      List<FaultKind> faultKinds,
      Duration duration) {}

  private final LocalCluster cluster;
  private final FaultSchedule schedule;
  private final FaultInjector injector;
  private final HistoryWriter history;
  private final PrintWriter output;

  private ChaosRun(
      ProxiedCluster proxied, Options options, HistoryWriter history, PrintWriter output) {
    cluster = proxied.cluster();
    var random = new SplittableRandom(~options.load().seed());
    schedule = new FaultSchedule(options.faultKinds(), cluster.getNodes().size(), random.split());
    injector = new FaultInjector(proxied, random);
    this.history = history;
    this.output = output;
  }

  /** Runs a new cluster in {@code directory}, and kills its nodes at the end or on a signal. */
  public static void recordHistory(
      Path directory, Options options, HistoryWriter history, PrintWriter output)
      throws IOException, InterruptedException {
    try (var proxied = ProxiedCluster.open(directory, options.cluster())) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOnShutdown(proxied)));
      LocalCluster cluster = proxied.cluster();
      cluster.start();
      try (var load = new RecordedLoad(cluster.createClientOptions(), options.load(), history);
          CoppiceClient catalogClient = CoppiceClient.connect(cluster.createClientOptions())) {
        load.insertPoints();
        var run = new ChaosRun(proxied, options, history, output);
        var isDone = new AtomicBoolean();
        Thread sender = Thread.ofPlatform().start(() -> load.sendRequestsUntil(isDone::get));
        var catalogLoad = new CatalogLoad(catalogClient, history, options.load().seed());
        Thread catalogSender =
            Thread.ofPlatform().start(() -> catalogLoad.sendChangesUntil(isDone::get));
        boolean hasRecovered;
        try {
          hasRecovered = run.runRounds(options.duration());
        } finally {
          isDone.set(true);
          sender.join();
          catalogSender.join();
        }
        if (hasRecovered) {
          load.readFinalState();
          run.printRebalancingTotals();
        }
      }
    }
  }

  /** Returns false, early, if the cluster does not recover from a round. */
  private boolean runRounds(Duration duration) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      if (!runRound(schedule.drawRound())) {
        return false;
      }
    }
    return true;
  }

  private boolean runRound(List<Step> steps) throws IOException, InterruptedException {
    var startTimes = new ArrayList<Long>();
    var repairs = new LinkedHashMap<Step, Repair>();
    for (Step step : steps) {
      if (step.kind() == FaultKind.OLD_DISK) {
        injector.saveSnapshot(step.nodes().getFirst());
      }
    }
    for (Step step : steps) {
      printProgress("%s on node %s".formatted(getName(step), step.nodes()));
      startTimes.add(history.getNowNanos());
      repairs.put(step, injector.startFault(step.kind(), step.nodes()));
      Thread.sleep(step.duration());
    }
    // A node that has lost data returns first, so that it runs while the others are still impaired.
    List<Step> endOrder =
        steps.stream().sorted(Comparator.comparing(step -> !losesData(step))).toList();
    for (Step step : endOrder) {
      printProgress("%s on node %s ends".formatted(getName(step), step.nodes()));
      requireNonNull(repairs.get(step)).run();
      if (!step.equals(endOrder.getLast())) {
        Thread.sleep(step.duration());
      }
    }
    boolean hasRecovered = awaitRecovery();
    long endNanos = history.getNowNanos();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      List<String> names = step.nodes().stream().map(node -> "node-" + node).toList();
      history.add(new HistoryEvent.Fault(startTimes.get(index), endNanos, getName(step), names));
    }
    if (steps.size() > 1 || steps.getFirst().nodes().size() > 1) {
      Thread.sleep(PAUSE_AFTER_OUTAGE);
    }
    return hasRecovered;
  }

  private static boolean losesData(Step step) {
    return step.kind().getScope() == FaultKind.Scope.DATA;
  }

  /** Records each node that has exited by itself and restarts it, so that the run can go on. */
  private boolean awaitRecovery() throws IOException, InterruptedException {
    long startNanos = history.getNowNanos();
    for (int attempt = 0; attempt < cluster.getNodes().size(); attempt++) {
      try {
        cluster.awaitFullRedundancy(RECOVERY_TIMEOUT);
        printProgress("the cluster has recovered");
        return true;
      } catch (IOException e) {
        String reason = String.valueOf(e.getMessage());
        printProgress(reason);
        history.add(new HistoryEvent.ClusterFailure(startNanos, history.getNowNanos(), reason));
        if (cluster.getNodes().stream().allMatch(LocalNode::isRunning)) {
          return false;
        }
        for (int index = 0; index < cluster.getNodes().size(); index++) {
          cluster.startNode(index);
        }
      }
    }
    return false;
  }

  private void printRebalancingTotals() {
    try (CoppiceClient client = CoppiceClient.connect(cluster.createClientOptions())) {
      ClusterStatus status = client.getStatus();
      ClusterStatus.Totals totals = status.totals();
      printProgress(
          "%d cells after %d splits, %d merges, %d moves and %d cache changes"
              .formatted(
                  status.cells().size(),
                  totals.splitCount(),
                  totals.mergeCount(),
                  totals.moveCount(),
                  totals.readReplicaChangeCount()));
    }
  }

  private void printProgress(String message) {
    output.printf("%s %s%n", Instant.ofEpochMilli(System.currentTimeMillis()), message).flush();
  }

  private static String getName(Step step) {
    return step.kind().name().toLowerCase(Locale.ROOT);
  }

  private static void closeOnShutdown(ProxiedCluster proxied) {
    try {
      proxied.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
