package dev.coppice.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.map.MapServer;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.InitReply;
import dev.coppice.protocol.message.AdminMessage.InitRequest;
import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.condition.NodeCondition;
import dev.coppice.server.health.HealthMonitor;
import dev.coppice.server.health.ProcessHealth;
import dev.coppice.server.health.StopGate;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.membership.ClusterJoiner;
import dev.coppice.server.membership.NodeAnnouncer;
import dev.coppice.server.membership.RejoinCondition;
import dev.coppice.server.membership.StandaloneRule;
import dev.coppice.server.membership.UpgradeCheck;
import dev.coppice.server.message.MembershipMessage.Announcement;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.restart.RecoveryMonitor;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SegmentAccounts;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.write.order.HttpTokenIssuer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node without threads or sockets of its own. It starts in steps: replay the WAL, join a
 * cluster, open the replicas, serve.
 */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final long REVOCATION_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeConfig config;
  private final Workers workers;
  private final Rpc rpc;
  private final Disk disk;
  private final NodeMemory memory;
  private final NodeStore store;
  private final StandaloneRule standaloneRule;
  private final NodeRecord self;
  private final Runnable onEvicted;
  private final @Nullable QueryLoops queryLoops;
  private final ProcessHealth processHealth = new ProcessHealth();
  private @Nullable NodeContext context;
  private volatile @Nullable NodeServices services;
  private @Nullable ClusterJoiner joiner;
  private @Nullable NodeAnnouncer announcer;

  private volatile long clusterId;
  private boolean isIdentityDurable;

  /** Starts a node whose memory budget has no other holders. */
  public Node(
      NodeConfig config,
      Scheduler scheduler,
      Transport transport,
      Workers workers,
      Disk disk,
      Runnable onEvicted,
      @Nullable QueryLoops queryLoops) {
    this(
        config,
        scheduler,
        transport,
        workers,
        disk,
        onEvicted,
        queryLoops,
        NodeMemory.createDefault());
  }

  /**
   * Starts a node. Call it on the scheduler's thread.
   *
   * @param onEvicted the cluster has evicted this node, or its disk is old: the caller must stop
   *     this node, call {@link #setDataAside} and start a new one
   * @param queryLoops if present, their owner transport must be {@code transport}
   * @throws CorruptLogException if the WAL is damaged; the caller then calls {@link #resetDisk}
   */
  public Node(
      NodeConfig config,
      Scheduler scheduler,
      Transport transport,
      Workers workers,
      Disk disk,
      Runnable onEvicted,
      @Nullable QueryLoops queryLoops,
      NodeMemory memory) {
    this.memory = memory;
    this.queryLoops = queryLoops;
    this.config = config;
    this.workers = workers;
    this.disk = disk;
    this.onEvicted = onEvicted;
    store = new NodeStore(disk, scheduler, workers, config.tuning());
    standaloneRule = new StandaloneRule(disk, config.seeds());
    rpc = new Rpc(scheduler, transport, config.address());
    self =
        new NodeRecord(
            store.getNodeId(),
            1,
            config.address(),
            config.httpUrl(),
            config.zone(),
            NodeState.UP,
            config.machineId(),
            FeatureLevel.CURRENT);
    rpc.setRequestHandler(this::handleRequest);
    if (!store.isFirstRun()) {
      rpc.setCondition(NodeCondition.STARTING);
    }
    ClusterMap storedMap = store.getMap();
    clusterId = storedMap == null ? 0 : storedMap.getClusterId();
    store.whenAllDurable(() -> scheduler.defer(this::joinCluster));
  }

  /** Sets the disk's contents aside, so that the node rejoins with a new identity. */
  public static void resetDisk(Disk disk) {
    disk.quarantine();
  }

  /** The same for a stopped node that has run {@code onEvicted}. It rejoins only its cluster. */
  public void setDataAside() {
    resetDisk(disk);
    disk.markQuarantineObsolete(); // The caller has moved a diverged store elsewhere.
    NodeServices current = services;
    ClusterJoiner.createRejoinMarkers(
        disk,
        clusterId,
        current == null ? RejoinCondition.NONE : current.eviction.getRejoinCondition());
  }

  /**
   * Returns whether a stopped node that has run {@code onEvicted} may have acknowledged writes that
   * its cluster lacks.
   */
  public boolean mayHaveDivergedWrites() {
    NodeServices current = services;
    return current == null
        || current.replicas.getSoleVoterCheck().isOutdated()
        || current.eviction.mayHaveDivergedWrites();
  }

  public boolean isReady() {
    return services != null;
  }

  /** See {@link RecoveryMonitor#isRecovered}. Thread-safe. */
  public boolean isRecovered() {
    NodeServices current = services;
    return current != null && current.recoveryMonitor.isRecovered();
  }

  /** See {@link HealthMonitor#isIsolated}. Thread-safe. */
  public boolean isIsolated() {
    NodeServices current = services;
    return current != null && current.health.isIsolated();
  }

  /** See {@link NodeCondition#isSlow}. Thread-safe. */
  boolean isSlow() {
    NodeServices current = services;
    return current != null && current.replicas.getCondition().isSlow();
  }

  /** Returns the node's copy of the health, or null if it is not ready. Thread-safe. */
  public @Nullable ClusterHealth getClusterHealth() {
    NodeServices current = services;
    return current == null ? null : current.health.getClusterHealth();
  }

  /** Returns the issuer of HTTP write tokens, or null if the node is not ready. Thread-safe. */
  public @Nullable HttpTokenIssuer getTokenIssuer() {
    NodeServices current = services;
    return current == null ? null : current.tokenIssuer;
  }

  ProcessHealth getProcessHealth() {
    return processHealth;
  }

  /** Returns the id of the node's cluster, or 0 if it has none yet. Thread-safe. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the counters of a node that is ready. */
  public NodeStats getStats() {
    if (services == null) {
      throw createNotReadyError().toException();
    }
    return services.getStats();
  }

  /** Returns the context of a node that is ready, for inspection on its owner thread. */
  public NodeContext getContext() {
    return requireNonNull(context, "the node is not ready");
  }

  /** Returns the replicas of a node that is ready, for inspection on its owner thread. */
  public List<Replica> getReplicas() {
    return requireNonNull(services, "the node is not ready").replicas.getAll();
  }

  /** Returns the node's caches of hot cells. */
  public List<GroupCopy> getCaches() {
    return requireNonNull(services, "the node is not ready")
        .replicas
        .getCacheRegistry()
        .getCaches();
  }

  /** Returns whether the node is ready and holds its membership lease. Needs the owner thread. */
  public boolean hasMembershipLease() {
    return services != null && services.replicas.getMembershipLease().isHeld();
  }

  /** See {@link StopGate#requestPermit}. */
  public CompletableFuture<@Nullable Void> requestStopPermit() {
    return services == null
        ? CompletableFuture.failedFuture(createNotReadyError().toException())
        : services.stopGate.requestPermit();
  }

  /** Stops serving reads and gives leadership away. Call it again until it returns true. */
  public boolean handOverLeadership() {
    if (services == null) {
      return true;
    }
    services.stopGate.recordStop();
    return services.replicas.handOverLeadership();
  }

  /** Completes an orderly stop. Call it after the last turn of every event loop. */
  public void storeStopTicket() {
    NodeServices current = services;
    if (current != null) {
      current.replicas.getStopTicket().storeTicket();
    }
  }

  private void joinCluster() {
    isIdentityDurable = true;
    ClusterMap storedMap = store.getMap();
    if (storedMap != null) {
      UpgradeCheck.checkFeatureLevel(storedMap);
      loadReplicas(storedMap);
      return;
    }
    Consumer<ClusterMap> onJoined =
        map -> {
          UpgradeCheck.checkFeatureLevel(map);
          store.setMap(map);
          store.whenAllDurable(() -> rpc.getScheduler().defer(() -> loadReplicas(map)));
        };
    joiner =
        new ClusterJoiner(
            rpc, disk, self, config.seeds(), config.settings(), standaloneRule, onJoined);
    joiner.start();
  }

  private void loadReplicas(ClusterMap map) {
    clusterId = map.getClusterId();
    ClusterJoiner.deleteMarkers(disk);
    if (map.getNodes().stream()
        .anyMatch(node -> node.nodeId() != self.nodeId() && node.state() != NodeState.REPLACED)) {
      standaloneRule.recordOtherNodes();
    }
    revokeFoundingPermission();
    LOGGER.info("The cluster has id {} and {}", Ids.formatClusterId(clusterId), map.getSettings());
    map.setLocalNode(self);
    var synchronizer = new MapSynchronizer(rpc, map, config.seeds());
    var newContext =
        new NodeContext(
            self.nodeId(),
            rpc.getScheduler(),
            workers,
            rpc,
            map,
            synchronizer,
            new GroupCaller(rpc, map, synchronizer),
            SegmentAccounts.createCatalog(store.getSegments(), memory),
            config.tuning(),
            new Counters(),
            memory);

    context = newContext;

    var newServices =
        new NodeServices(newContext, store, self, config, disk, processHealth, onEvicted);
    List<ReplicaCheckpoint> checkpoints = store.takeStoredReplicas();
    Runnable serve =
        () -> {
          services = newServices;
          newServices.start(standaloneRule.isStandalone());
          if (queryLoops != null) {
            newServices.startQueryLoops(queryLoops, config.seeds());
          }
        };
    UpgradeCheck.checkMembers(
        rpc,
        map,
        () -> {
          announcer = new NodeAnnouncer(rpc, map, self, config.seeds());
          announcer.start(() -> newServices.replicas.loadReplicas(checkpoints, serve));
        });
  }

  /**
   * Runs before the node tells anyone of its cluster, and then periodically. A permission from an
   * {@code init} that has raced with the join would otherwise remain for a later, replaced disk.
   */
  private void revokeFoundingPermission() {
    disk.revokeFoundingPermission();
    rpc.getScheduler().schedule(REVOCATION_INTERVAL_NANOS, this::revokeFoundingPermission);
  }

  private void handleRequest(Request envelopeRequest) {
    NodeServices current = services;
    Request request =
        current == null ? envelopeRequest : current.collectionFence.unwrapRequest(envelopeRequest);
    Message message = request.getMessage();
    try {
      RequestValidator.checkPermission(message, request.getRole());
      if (context != null && !validateCollection(context, request)) {
        return;
      }
    } catch (CoppiceException e) {
      request.reply(e.toReply());
      return;
    }
    if (joiner != null && message instanceof JoinRequest join && !join.isProbe()) {
      joiner.recordJoinRequest();
    }
    switch (message) {
      case JoinRequest join
          when !join.isProbe()
              && context != null
              && !standaloneRule.tryAdmitNode(context.nanoTime()) ->
          request.replyError(
              ErrorCode.CONFLICT,
              "it is a standalone node. To add nodes, restart it with their addresses in --seeds");
      // A founder whose map is not yet durable has no context, and answers as one that has no
      // cluster.
      case JoinRequest join when isIdentityDurable && (context == null || join.isProbe()) ->
          request.reply(
              new JoinReply(
                  self, context == null ? null : MapServer.createJoinDelta(context.map())));
      case InitRequest _ when clusterId != 0 ->
          request.reply(InitReply.createForMember(self.nodeId(), clusterId));
      case InitRequest init ->
          request.reply(joiner == null ? createNotReadyError() : joiner.answerInit(init));
      case Announcement announcement when announcer != null -> {
        announcer.learnAnnouncement(announcement);
        if (services != null) {
          services.eviction.checkAnnouncer(
              announcement.node(), services.health.getClusterHealth().isComplete());
          services.replicas.getSoleVoterCheck().checkAnnouncer(announcement.node());
        }
      }
      case Announcement announcement when joiner != null -> joiner.recordAnnouncement(announcement);
      case Message _ when services != null -> services.receiveRequest(request);
      case MapPageRequest _, SyncRequest _, StatusRequest _, StatsRequest _, DrainRequest _ ->
          request.reply(createNotReadyError());
      default -> request.reply(new RedirectReply(0, null));
    }
  }

  /** Validates a request against its collection. Returns false if it has answered the request. */
  private static boolean validateCollection(NodeContext context, Request request) {
    CollectionRecord record =
        context.map().getCollections().findRecord(RequestValidator.findCollectionId(request));
    if (record == null) {
      context.synchronizer().refresh(null);
      request.reply(new RedirectReply(0, null));
      return false;
    }
    if (record.fences(request.getRouteVersion())) {
      request.reply(new CollectionChanged(record));
      return false;
    }
    RequestValidator.checkArguments(request.getMessage(), record.spec());
    return true;
  }

  private ErrorReply createNotReadyError() {
    return new ErrorReply(ErrorCode.UNAVAILABLE, "node %s is starting".formatted(config.address()));
  }
}
