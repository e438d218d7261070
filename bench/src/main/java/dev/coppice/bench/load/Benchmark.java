package dev.coppice.bench.load;

import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.report.RunRecord;
import dev.coppice.bench.report.RunRecord.LoadResult;
import dev.coppice.bench.report.RunRecord.StaleClientResult;
import dev.coppice.bench.report.WriteEvent;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadSource;
import dev.coppice.bench.workload.WrittenIds;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One generator's part of a run on a cluster that holds the base of the workload.
 *
 * @param log receives progress messages
 */
public record Benchmark(
    WorkloadSource source,
    Workload workload,
    BenchOptions options,
    ClientOptions clientOptions,
    Consumer<String> log) {
  /** The time that a generator with a fixed start leaves for creating its intervals. */
  private static final double SETUP_SECONDS = 1;

  /** Gives the other generators time to finish before this one changes the data. */
  private static final long UNDO_DELAY_NANOS = 20 * RunClock.NANOS_PER_SECOND;

  /** Replays the phases and verifies the writes. The record has the answers, still unchecked. */
  public RunRecord replayWorkload(@Nullable LoadResult load) {
    Generator generator = options.generator();
    int clientCount = generator.getShare(options.clientCount());
    var writtenIds = new WrittenIds(workload);
    try (var pool = new ClientPool(clientOptions, Math.min(options.threadCount(), clientCount));
        CoppiceClient adminClient = CoppiceClient.connect(clientOptions)) {
      checkDimension(adminClient, workload.getDimension());
      List<List<PointService>> services =
          pool.connectClients(clientCount).stream()
              .map(
                  clients ->
                      clients.stream()
                          .<PointService>map(
                              client -> new PointService.Remote(client, options.filter()))
                          .toList())
              .toList();
      // Only generator 0 polls the cluster, so that more generators do not cost it more.
      ClusterMonitor monitor = generator.index() == 0 ? new ClusterMonitor(adminClient) : null;
      var loadRunner =
          new LoadRunner(
              services,
              workload.k(),
              generator,
              () ->
                  monitor == null
                      ? CompletableFuture.completedFuture(ClusterSnapshot.EMPTY)
                      : monitor.takeSnapshot());
      var phaseRunner =
          new PhaseRunner(workload, writtenIds, options, clientOptions.timeout(), loadRunner, log);
      var verifier = new StateVerifier(services.getFirst().getFirst(), writtenIds, generator);

      restoreBaseState(verifier);
      var staleClients = new StaleClients(pool, generator.getShare(workload.staleClientCount()));
      runPhases(phaseRunner, prepareStart(monitor, phaseRunner), adminClient);

      List<Answer> staleAnswers = new ArrayList<>();
      StaleClientResult staleResult =
          workload.phases().isEmpty()
              ? null
              : staleClients.sendFirstQueries(
                  workload.phases().getLast().queries(), workload.k(), staleAnswers);
      long endNanos = RunClock.getNanos();
      List<WriteEvent> writes = phaseRunner.getWriteEvents();
      log.accept("Verifying %d writes".formatted(writes.size()));
      StateVerifier.Result verification =
          verifier.verifyWrites(WriteEvent.createHistory(writes, writtenIds));
      var record =
          new RunRecord(
              source,
              generator.index(),
              generator.count(),
              load,
              phaseRunner.createRecords(staleAnswers),
              writes,
              verification.lostWrites(),
              verification.unverifiedCount(),
              staleResult);
      if (options.isUndoEnabled() && verification.unverifiedCount() == 0) {
        RunClock.sleepUntil(endNanos + (generator.count() > 1 ? UNDO_DELAY_NANOS : 0));
        restoreBaseState(verifier);
      }
      return record;
    }
  }

  public static void checkDimension(CoppiceClient client, int dimension) {
    if (client.getSettings().dimension() != dimension) {
      throw new IllegalArgumentException(
          "the workload has dimension=%d, but the collection has dimension=%d"
              .formatted(dimension, client.getSettings().dimension()));
    }
  }

  private void runPhases(PhaseRunner phaseRunner, long startNanos, CoppiceClient adminClient) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // A search for the highest rate does not follow the schedule of the phases.
      if (options.generator().index() == 0 && options.p99LimitMillis() == null) {
        var mover = new WrittenCellMover(adminClient, log);
        executor.execute(() -> mover.followPhases(workload.phases(), startNanos));
      }
      phaseRunner.runPhases(startNanos);
    }
  }

  private void restoreBaseState(StateVerifier verifier) {
    int restoredCount = verifier.restoreBaseState();
    if (restoredCount > 0) {
      log.accept("Restored the base state of %d ids".formatted(restoredCount));
    }
  }

  /** Lets the cluster settle and warm up, and returns the start time of the first phase. */
  private long prepareStart(@Nullable ClusterMonitor monitor, PhaseRunner phaseRunner) {
    Long startAtMillis = options.startAtMillis();
    if (startAtMillis == null) {
      if (monitor != null
          && options.settleSeconds() > 0
          && !monitor.waitUntilSettled(
              RunClock.getNanos() + RunClock.toNanos(options.settleSeconds()))) {
        log.accept(
            "The cluster still has pending operations after %s s"
                .formatted(options.settleSeconds()));
      }
      phaseRunner.runWarmUp(options.warmUpSeconds());
      return RunClock.getNanos();
    }
    long startNanos = TimeUnit.MILLISECONDS.toNanos(startAtMillis);
    long remainingNanos = startNanos - RunClock.getNanos();
    if (remainingNanos < 0) {
      throw new IllegalArgumentException(
          "start_at=%d passed %.1f s before this generator was ready"
              .formatted(startAtMillis, -RunClock.toSeconds(remainingNanos)));
    }
    phaseRunner.prependWarmUp(
        Math.min(options.warmUpSeconds(), RunClock.toSeconds(remainingNanos) - SETUP_SECONDS));
    return startNanos;
  }
}
