package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.history.HistoryChecker;
import dev.coppice.bench.history.HistoryFile;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.Ports;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.status.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** A cluster of real processes with a recording client. Closing it checks the history. */
final class FaultTestCluster implements AutoCloseable {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  final LocalCluster cluster;
  final FaultInjector injector;
  final HistoryWriter history;
  final RecordingClient recorder;

  private final ProxiedCluster proxied;
  private final Path historyPath;

  FaultTestCluster(Path directory, int nodeCount, ClusterSettings settings) throws Exception {
    int basePort = Integer.getInteger("coppice.basePort", 0);
    proxied =
        ProxiedCluster.open(
            directory,
            LocalClusterOptions.create(
                nodeCount,
                basePort == 0 ? Ports.findFreeBasePort(2 * nodeCount) : basePort,
                settings));
    cluster = proxied.cluster();
    injector = new FaultInjector(proxied, new SplittableRandom(1));
    historyPath = directory.resolve("history.jsonl");
    try {
      cluster.start();
      history = new HistoryWriter(historyPath);
      recorder =
          new RecordingClient(
              CoppiceClient.connect(cluster.createClientOptions()),
              -1,
              history,
              /* hasPayloads= */ true);
    } catch (Exception e) {
      proxied.close();
      throw e;
    }
  }

  /** Waits for full redundancy and an idle planner, in a status that meets {@code condition}. */
  ClusterStatus awaitStableStatus(Predicate<ClusterStatus> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (true) {
      cluster.awaitFullRedundancy(RECOVERY_TIMEOUT);
      ClusterStatus status = recorder.client().getStatus();
      if (status.isDirectoryAvailable()
          && status.pendingOperationCount() == 0
          && condition.test(status)) {
        return status;
      }
      assertThat(deadlineNanos - System.nanoTime()).as("time left for %s", status).isPositive();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    try (proxied;
        history) {
      recorder.client().close();
      history.finishFile();
    }
    assertThat(
            HistoryChecker.checkHistories(List.of(new HistoryFile(historyPath)), Duration.ZERO)
                .violations())
        .isEmpty();
  }
}
