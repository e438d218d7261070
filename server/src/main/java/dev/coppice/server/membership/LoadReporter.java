package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.message.NodeMessage.NodeReport;
import dev.coppice.server.message.NodeMessage.OperationOrder;
import dev.coppice.server.message.NodeMessage.ReportReply;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Reports the node's load to the directory, and merges the map delta in the reply. */
public final class LoadReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private final NodeRecord self;
  private final LoadSampler sampler;
  private final ReportFilter filter;
  private boolean isScheduled;
  private boolean isInFlight;
  private boolean hasReported;

  public LoadReporter(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      QueryCoordinator coordinator,
      double cpuCapacity) {
    this.context = context;
    this.self = self;
    sampler = new LoadSampler(context, store, replicas, coordinator, cpuCapacity);
    filter = new ReportFilter(context.getSettings().maxCellSize());
  }

  /** Returns whether the directory has updated the map since the start. */
  public boolean hasReported() {
    return hasReported;
  }

  public NodeStats getStats(boolean isRecovered) {
    List<NodeStats.Counter> counters =
        Arrays.stream(Counter.values())
            .filter(counter -> counter != Counter.COPIED_BYTES)
            .map(
                counter ->
                    new NodeStats.Counter(
                        counter.name().toLowerCase(Locale.ROOT), context.counters().get(counter)))
            .toList();
    return new NodeStats(
        context.nodeId(),
        isRecovered,
        context.workers().getProcessCpuNanos(),
        context.counters().get(Counter.COPIED_BYTES),
        sampler.getLoad(),
        counters);
  }

  public void scheduleReport() {
    if (!isScheduled) {
      isScheduled = true;
      context.scheduler().schedule(MIN_INTERVAL_NANOS, this::report);
    }
  }

  private void report() {
    isScheduled = false;
    sampler.takeSample();
    if (isInFlight) {
      return;
    }
    ClusterMap map = context.map();
    List<Fact> facts = map.getUnpublishedFacts();
    ReportFilter.Selection selection =
        filter.selectReport(
            sampler.getLoad(), sampler.describeReplicas(), !facts.isEmpty(), context.nanoTime());
    if (selection == null) {
      return;
    }
    var message =
        new NodeReport(
            self,
            sampler.getLoad(),
            selection.replicas(),
            selection.isComplete(),
            map.getVersion(),
            facts);
    isInFlight = true;
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> message,
            context.nanoTime() + SECONDS.toNanos(1),
            outcome -> {
              isInFlight = false;
              if (outcome.reply() instanceof ReportReply reply) {
                map.merge(reply.delta());
                hasReported = true;
                reply
                    .orders()
                    .forEach(
                        order -> context.sendToNode(context.nodeId(), new OperationOrder(order)));
              }
              if (!(outcome.reply() instanceof ReportReply reply) || reply.needsCompleteReport()) {
                filter.requireCompleteReport();
              }
            });
  }
}
