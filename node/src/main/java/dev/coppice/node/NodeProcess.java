package dev.coppice.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.coppice.backup.store.CancellableOpener;
import dev.coppice.backup.store.Targets;
import dev.coppice.client.ClientOptions;
import dev.coppice.gateway.HttpServer;
import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.TokenIssuer;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.search.Searcher;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.HostAndPort;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.loop.QueryThreads;
import dev.coppice.server.membership.AddressProbe;
import dev.coppice.server.message.NodeMessage;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.FatalErrorLog;
import dev.coppice.server.runtime.HeapTrimmer;
import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.MachineId;
import dev.coppice.server.runtime.NodeConflictException;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.runtime.ThreadWorkers;
import dev.coppice.server.storage.CorruptLogException;
import dev.coppice.server.storage.DiskSegmentStorage;
import dev.coppice.server.storage.DivergedStores;
import dev.coppice.server.storage.FileDisk;
import dev.coppice.server.write.order.HttpTokenIssuer;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Node} on real threads, sockets and files, with its HTTP server. A fatal error halts
 * the JVM.
 */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(50);

  /** One run of the node. A node whose disk is reset gets another. */
  private record Run(
      EventLoop loop,
      ThreadWorkers workers,
      NettyTransport transport,
      QueryThreads queryThreads,
      Node node) {}

  private final NodeOptions options;
  private final TransportSecurity security;
  private final FileDisk disk;
  private final DivergedStores divergedStores;
  private final NodeMemory memory = NodeMemory.createDefault();
  private final HttpServer httpServer;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private volatile Run run;

  private NodeProcess(NodeOptions options) {
    this.options = options;
    Path credentials = options.credentialsDirectory();
    security =
        credentials == null
            ? TransportSecurity.createPlaintext()
            : TransportSecurity.forNode(credentials);
    disk = new FileDisk(options.dataDirectory(), options.advertiseAddress());
    divergedStores = new DivergedStores(options.dataDirectory());
    warmUpScans();
    run = startRun();
    try {
      httpServer = HttpServer.start(options.httpListenAddress(), security, new Access());
    } catch (RuntimeException e) {
      stopRun(run);
      throw e;
    }
  }

  public static NodeProcess start(NodeOptions options) {
    HeapTrimmer.start();
    return new NodeProcess(options);
  }

  public void awaitTermination() {
    termination.join();
  }

  /** Finishes the HTTP requests in flight, hands leadership over and stops. */
  @Override
  public synchronized void close() {
    if (termination.isDone()) {
      return;
    }
    httpServer.close();
    Run current = run;
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    while (!current.loop().call(current.node()::handOverLeadership)
        && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(HANDOVER_POLL_INTERVAL.toNanos());
    }
    current.transport().close();
    current.loop().close();
    current.queryThreads().close();
    current.node().storeStopTicket();
    termination.complete(true);
  }

  /** Until the JIT has compiled it, the scan is a thousand times slower. */
  private void warmUpScans() {
    try {
      Searcher.warmUp(
          options.settings().dimension(), new SegmentCatalog(new DiskSegmentStorage(disk)));
    } catch (UncheckedIOException e) {
      LOGGER.warn("The first queries will be slow, because the warm-up failed: {}", e.getMessage());
    }
  }

  private Run startRun() {
    var loop = new EventLoop("coppice-node", this::halt, Linux::readBootTimeNanos);
    var workers = new ThreadWorkers(loop);
    var transport =
        new NettyTransport(
            loop,
            MessageCodec.of(List.of(ClientMessage.class, NodeMessage.class)),
            security,
            memory);
    var queryThreads =
        new QueryThreads(loop, transport, Math.min(options.cpuCapacity(), workers.getCoreCount()));
    try {
      if (!options.advertiseAddress().equals(options.listenAddress())) {
        AddressProbe.checkAddressIsFree(loop, transport, options.advertiseAddress());
      }
      transport.listen(options.listenAddress());
      Node node = loop.call(() -> createNode(loop, transport, workers, queryThreads));
      node.getProcessHealth().setCertificateExpiry(security.getCertificateExpiryMillis());
      node.getProcessHealth().setDivergedDataCheck(divergedStores::hasStore);
      return new Run(loop, workers, transport, queryThreads, node);
    } catch (RuntimeException e) {
      loop.close();
      queryThreads.close();
      throw e;
    }
  }

  private Node createNode(
      EventLoop loop, Transport sockets, Workers workers, QueryThreads queryThreads) {
    QueryLoops queryLoops =
        queryThreads.getThreads().isEmpty()
            ? null
            : new QueryLoops(loop, sockets, queryThreads.getThreads());
    Transport transport = queryLoops == null ? sockets : queryLoops.getOwnerTransport();
    var httpAddress =
        new HostAndPort(
            HostAndPort.parse(options.advertiseAddress()).host(),
            HostAndPort.parse(options.httpListenAddress()).port());
    PlannerOptions plannerOptions =
        options.isChurnEnabled()
            ? PlannerOptions.createAccelerated().withChurnInterval(SECONDS.toNanos(1))
            : PlannerOptions.createDefault();
    var config =
        new NodeConfig(
            options.advertiseAddress(),
            (security.isPlaintext() ? "http://" : "https://") + httpAddress,
            options.zone(),
            options.seeds(),
            options.settings(),
            createTuning(),
            plannerOptions,
            options.cpuCapacity(),
            MachineId.read(),
            MachineId.computeSocketId(options.listenAddress()),
            new CancellableOpener(Targets::openStore));
    Runnable onEvicted =
        () -> {
          loop.close();
          Thread.ofPlatform().start(() -> restartWithEmptyDisk(loop));
        };
    try {
      return new Node(config, loop, transport, workers, disk, onEvicted, queryLoops, memory);
    } catch (CorruptLogException e) {
      LOGGER.error("The log is damaged, so the node rejoins as a new node: {}", e.getMessage());
      Node.resetDisk(disk);
      return new Node(config, loop, transport, workers, disk, onEvicted, queryLoops, memory);
    }
  }

  private NodeTuning createTuning() {
    // In a container, the JVM reports the limit of its control group.
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    NodeTuning tuning =
        options.isChurnEnabled() ? NodeTuning.createAccelerated() : NodeTuning.createDefault();
    return tuning.withMemoryLimit(totalBytes, memory.getHeapBytes());
  }

  private synchronized void restartWithEmptyDisk(EventLoop failedLoop) {
    if (run.loop().equals(failedLoop) && !termination.isDone()) {
      try {
        failedLoop.close();
        run.queryThreads().close();
        run.workers().close();
        if (run.node().mayHaveDivergedWrites()) {
          LOGGER.error(
              "{} may hold acknowledged writes that the cluster lacks. It stays until an operator"
                  + " deletes it; see DIVERGED_DATA in the runbook.",
              divergedStores.keepStore());
        }
        run.node().setDataAside();
        memory.closeNodeAccounts();
        run = startRun();
        httpServer.dropClusterClient();
      } catch (RuntimeException e) {
        halt(e);
      }
    }
  }

  private static void stopRun(Run stopped) {
    stopped.transport().close();
    stopped.loop().close();
    stopped.queryThreads().close();
    stopped.workers().close();
  }

  private void halt(Throwable failure) {
    if (failure instanceof NodeConflictException) {
      LOGGER.error("The node stops: {}", failure.getMessage());
      Runtime.getRuntime().halt(2);
    }
    try {
      LOGGER.error("The node stops after a fatal error", failure);
      FatalErrorLog.writeTrace(options.dataDirectory(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private final class Access implements NodeAccess {
    @Override
    public boolean isReady() {
      return run.node().isReady();
    }

    @Override
    public boolean isRecovered() {
      return run.node().isRecovered();
    }

    @Override
    public boolean isIsolated() {
      return run.node().isIsolated();
    }

    @Override
    public boolean isSlow() {
      return run.node().isSlow();
    }

    @Override
    public @Nullable ClusterHealth getClusterHealth() {
      return run.node().getClusterHealth();
    }

    @Override
    public void recordFailure() {
      run.node().getProcessHealth().recordHttpFailure();
    }

    @Override
    public long getClusterId() {
      return run.node().getClusterId();
    }

    @Override
    public @Nullable TokenIssuer getTokenIssuer() {
      Run current = run;
      HttpTokenIssuer issuer = current.node().getTokenIssuer();
      return issuer == null ? null : new GatewayTokenIssuer(issuer, current.loop());
    }

    @Override
    public CompletableFuture<NodeStats> getStats() {
      return callNode(node -> CompletableFuture.completedFuture(node.getStats()));
    }

    @Override
    public CompletableFuture<@Nullable Void> requestStopPermit() {
      return this.<@Nullable Void>callNode(Node::requestStopPermit);
    }

    private <T extends @Nullable Object> CompletableFuture<T> callNode(
        Function<Node, CompletableFuture<T>> call) {
      Run current = run;
      try {
        return CompletableFuture.supplyAsync(current::node, current.loop())
            .<T>thenComposeAsync(call, current.loop());
      } catch (RejectedExecutionException _) {
        return CompletableFuture.failedFuture(
            new CoppiceException(ErrorCode.UNAVAILABLE, "the node is stopping or rejoining"));
      }
    }

    @Override
    public NodeMemory getMemory() {
      return memory;
    }

    @Override
    public String describeCounter(String name) {
      return Counter.valueOf(name.toUpperCase(Locale.ROOT)).getDescription();
    }

    @Override
    public ClientOptions getClientOptions() {
      // The node's own name may still resolve to its former IP address.
      List<String> seeds =
          Stream.concat(Stream.of(options.advertiseAddress()), options.seeds().stream())
              .distinct()
              .toList();
      return new ClientOptions(seeds, ClientOptions.DEFAULT_TIMEOUT, security, getClusterId());
    }
  }
}
