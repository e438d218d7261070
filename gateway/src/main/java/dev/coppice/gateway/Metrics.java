package dev.coppice.gateway;

import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.Route;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.protocol.status.NodeStats.CollectionShare;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The node's statistics and the gateway's own, in the Prometheus text format. Thread-safe. */
final class Metrics {
  private static final String PREFIX = "coppice_";

  private record ResponseKey(String route, int status) {}

  private final MemoryBudget budget;
  private final NodeAccess node;
  private final Map<ResponseKey, LongAdder> responseCounts = new ConcurrentHashMap<>();

  Metrics(MemoryBudget budget, NodeAccess node) {
    this.node = node;
    this.budget = budget;
  }

  /** Counts a response. {@code route} is null if the request matched none. */
  void countResponse(@Nullable Route route, int status) {
    var key = new ResponseKey(route == null ? "other" : route.getPathTemplate(), status);
    responseCounts.computeIfAbsent(key, _ -> new LongAdder()).increment();
    if (route != null && route.isDataRequest() && (status == 429 || status >= 500)) {
      node.recordFailure();
    }
  }

  Response createResponse(NodeStats stats) {
    List<MetricSnapshot> snapshots = new ArrayList<>(createLoadGauges(stats.load()));
    boolean isReady = node.isRecovered() && !node.isIsolated() && !node.isSlow();
    snapshots.add(createGauge("ready", "1 if /readyz returns 200.", isReady ? 1 : 0));
    snapshots.add(createProblemGauge(stats.clusterHealth()));
    snapshots.add(
        createCollectionGauge(
            "collection_points",
            "Points in the cells that the node leads. The sum over all nodes is the collection's"
                + " size.",
            stats,
            CollectionShare::ledPointCount));
    snapshots.add(
        createCollectionGauge(
            "collection_stored_bytes",
            "Bytes in the node's replicas of a collection.",
            stats,
            CollectionShare::storedBytes));
    snapshots.add(
        createGauge(
            "disk_free_bytes",
            "Free space of the data directory.",
            (double) stats.health().freeDiskBytes()));
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    snapshots.add(
        createGauge("heap_used_bytes", "Heap in use, garbage included.", (double) heap.getUsed()));
    snapshots.add(createGauge("heap_max_bytes", "The heap's limit.", (double) heap.getMax()));
    if (stats.health().certificateExpiryMillis() != 0) {
      snapshots.add(
          createGauge(
              "certificate_expiry_timestamp_seconds",
              "When the node's certificate or its CA expires.",
              stats.health().certificateExpiryMillis() / 1e3));
    }
    stats.histograms().forEach(histogram -> snapshots.add(createHistogram(histogram)));
    snapshots.add(createCounter("cpu_seconds", "CPU time of the process.", stats.cpuNanos() / 1e9));
    snapshots.add(
        createCounter(
            "copied_bytes",
            "Bytes sent for snapshots and handoffs.",
            (double) stats.copiedBytes()));
    for (NodeStats.Counter counter : stats.counters()) {
      String help = node.describeCounter(counter.name());
      snapshots.add(createCounter(counter.name(), help, (double) counter.value()));
    }
    snapshots.add(createResponseCounter());
    snapshots.add(
        createGauge(
            "http_request_memory_bytes",
            "Memory that HTTP requests hold.",
            (double) budget.getUsedBytes()));
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.create(PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private static List<MetricSnapshot> createLoadGauges(NodeLoad load) {
    return List.of(
        createGauge("cores", "Cores that the node may use.", load.coreCount()),
        createGauge("cpu_utilization_ratio", "Share of the cores in use.", load.cpuUtilization()),
        createGauge("queries_per_second", "Queries offered to the node.", load.queryRate()),
        createGauge("shed_per_second", "Requests refused as overloaded.", load.shedRate()),
        createGauge("writes_per_second", "Writes on the node.", load.writeRate()),
        createGauge("query_p50_seconds", "Median query latency.", load.queryP50Millis() / 1e3),
        createGauge("query_p99_seconds", "99th percentile latency.", load.queryP99Millis() / 1e3),
        createGauge("caches", "Hot cells of which the node has a cache.", load.cacheCount()),
        createGauge("stored_points", "Points in the replicas.", (double) load.storedPointCount()),
        createGauge("stored_bytes", "Bytes in the replicas.", (double) load.storedBytes()));
  }

  /** A problem that this node cannot know of has no value, rather than 0. */
  private static MetricSnapshot createProblemGauge(ClusterHealth health) {
    var counts = new EnumMap<ClusterHealth.Kind, Long>(ClusterHealth.Kind.class);
    if (health.isComplete()) {
      Arrays.stream(ClusterHealth.Kind.values()).forEach(kind -> counts.put(kind, 0L));
    }
    health.problems().forEach(problem -> counts.put(problem.kind(), problem.count()));
    GaugeSnapshot.Builder builder =
        GaugeSnapshot.builder()
            .name(PREFIX + "cluster_problems")
            .help("Affected groups or nodes, or failed requests per second, in the whole cluster.");
    counts.forEach(
        (kind, count) ->
            builder.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("kind", kind.name()))
                    .value(count.doubleValue())
                    .build()));
    return builder.build();
  }

  private static MetricSnapshot createCollectionGauge(
      String name, String help, NodeStats stats, ToLongFunction<CollectionShare> getValue) {
    GaugeSnapshot.Builder builder = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (CollectionShare share : stats.collections()) {
      builder.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("collection", share.name()))
              .value((double) getValue.applyAsLong(share))
              .build());
    }
    return builder.build();
  }

  private static MetricSnapshot createHistogram(NodeStats.Histogram histogram) {
    double[] upperBounds =
        DoubleStream.concat(
                Arrays.stream(histogram.upperBoundsNanos()).mapToDouble(nanos -> nanos / 1e9),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    return HistogramSnapshot.builder()
        .name(PREFIX + histogram.name() + "_duration_seconds")
        .help("The time from the arrival of a %s to its reply.".formatted(histogram.name()))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(upperBounds, histogram.counts()))
                .sum(histogram.sumNanos() / 1e9)
                .build())
        .build();
  }

  private MetricSnapshot createResponseCounter() {
    CounterSnapshot.Builder builder =
        CounterSnapshot.builder()
            .name(PREFIX + "http_responses")
            .help("HTTP responses by route and status.");
    responseCounts.forEach(
        (key, count) ->
            builder.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(Labels.of("route", key.route(), "status", String.valueOf(key.status())))
                    .value(count.doubleValue())
                    .build()));
    return builder.build();
  }

  private static MetricSnapshot createGauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot createCounter(String name, String help, double value) {
    return CounterSnapshot.builder()
        .name(PrometheusNaming.sanitizeMetricName(PREFIX + name))
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }
}
