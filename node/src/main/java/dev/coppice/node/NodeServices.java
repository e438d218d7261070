package dev.coppice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.backup.upload.BackupService;
import dev.coppice.index.PointStore;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.map.MapServer;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.FailureReport;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.AdminMessage.StatsReply;
import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionMessage.RecordRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportChunk;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.LookupMessage;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.repair.RepairService;
import dev.coppice.repair.eviction.EvictionService;
import dev.coppice.server.cache.CacheManager;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLeader;
import dev.coppice.server.collection.CollectionFence;
import dev.coppice.server.condition.NodeCondition;
import dev.coppice.server.confirmation.OwnerReadBarriers;
import dev.coppice.server.confirmation.ProbeResponder;
import dev.coppice.server.confirmation.RpcProbeSender;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.directory.Directory;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.handoff.HandoffLeader;
import dev.coppice.server.handoff.HandoffWarmUp;
import dev.coppice.server.health.HealthMonitor;
import dev.coppice.server.health.MeasuredWrite;
import dev.coppice.server.health.ProcessHealth;
import dev.coppice.server.health.StatusSurvey;
import dev.coppice.server.health.StopGate;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.ingest.ImportService;
import dev.coppice.server.lookup.ShardReader;
import dev.coppice.server.loop.OwnerServices;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.membership.LoadReporter;
import dev.coppice.server.membership.NodeAnnouncer;
import dev.coppice.server.message.CacheMessage;
import dev.coppice.server.message.CatalogMessage.CollectionAnnouncement;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatch;
import dev.coppice.server.message.CellWriteMessage.MergeableCall;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.FillMessage.FillPull;
import dev.coppice.server.message.FillMessage.FillRequest;
import dev.coppice.server.message.HandoffMessage.HandoffReadiness;
import dev.coppice.server.message.LeaderRequest;
import dev.coppice.server.message.MembershipMessage.DirectoryRequest;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.NodeMessage.RelayRequest;
import dev.coppice.server.message.ReplicationMessage.AvailabilityInquiry;
import dev.coppice.server.message.ReplicationMessage.CreateGroup;
import dev.coppice.server.message.ReplicationMessage.DiskStallNotice;
import dev.coppice.server.message.ReplicationMessage.GroupInquiry;
import dev.coppice.server.message.ReplicationMessage.LinkInquiry;
import dev.coppice.server.message.ReplicationMessage.PrepareGroup;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RecoveryNotice;
import dev.coppice.server.message.ReplicationMessage.RelayedFounderRequest;
import dev.coppice.server.message.ReplicationMessage.ReplacementNotice;
import dev.coppice.server.message.ReplicationMessage.StopNotice;
import dev.coppice.server.message.ReplicationMessage.WitnessInquiry;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.message.SnapshotMessage.AttachmentNotice;
import dev.coppice.server.message.SnapshotMessage.AttachmentRequest;
import dev.coppice.server.message.SnapshotMessage.ChunkRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotRelease;
import dev.coppice.server.message.SnapshotMessage.SnapshotRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceRequest;
import dev.coppice.server.message.SnapshotMessage.SpoolRenewal;
import dev.coppice.server.message.SnapshotMessage.SpoolRequest;
import dev.coppice.server.message.TokenMessage.TokenLookup;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.scan.CellPublisher;
import dev.coppice.server.query.scan.ScanScheduler;
import dev.coppice.server.query.scan.ScanService;
import dev.coppice.server.replica.GroupFactory;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.replica.maintenance.Purger;
import dev.coppice.server.replica.restart.MembershipLease;
import dev.coppice.server.replica.restart.RecoveryMonitor;
import dev.coppice.server.replica.snapshot.SnapshotServer;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SlicedExecutor;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.write.CellWriter;
import dev.coppice.server.write.ShardLeader;
import dev.coppice.server.write.admission.AdmissionBudget;
import dev.coppice.server.write.admission.WritePacer;
import dev.coppice.server.write.admission.WriteQueue;
import dev.coppice.server.write.order.HttpTokenIssuer;
import dev.coppice.server.write.relay.BatchDispatcher;
import dev.coppice.server.write.relay.WriteRelay;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts of a node that has joined a cluster, and the dispatch of requests to them. */
final class NodeServices implements GroupFactory {
  private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long DIRECTORY_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  final ReplicaSet replicas;
  final CollectionFence collectionFence;
  final RecoveryMonitor recoveryMonitor;
  final HealthMonitor health;
  final StopGate stopGate;
  final HttpTokenIssuer tokenIssuer;
  private final StatusSurvey statusSurvey;
  private final LoadReporter reporter;
  private final NodeContext context;
  private final NodeStore store;
  private final NodeRecord self;
  private final PlannerOptions plannerOptions;
  private final List<String> seeds;
  private final Runnable onEvicted;
  private final CellWriter cellWriter;
  private final WriteRelay writeRelay;
  private final BatchDispatcher batchDispatcher;
  private final WritePacer pacer;
  private final AdmissionBudget writeBudget;
  private final WriteQueue writeQueue;
  private final SlicedExecutor shardBatchExecutor;
  private final Admission admission;
  private final ScanService scanService;
  private final QueryCoordinator coordinator;
  private final ProbeResponder probeResponder;
  private final ShardReader shardReader;
  private final SnapshotServer snapshotServer;
  private final ImportService imports;
  private final BackupService backups;
  private final CacheManager caches;
  private final MapServer mapServer;
  private final Purger purger;
  final EvictionService eviction;
  private final RepairService repair;
  private @Nullable QueryLoops queryLoops;

  NodeServices(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      NodeConfig config,
      Disk disk,
      ProcessHealth processHealth,
      Runnable onEvicted) {
    this.context = context;
    this.store = store;
    this.self = self;
    this.onEvicted = onEvicted;
    plannerOptions = config.plannerOptions();
    seeds = config.seeds();
    collectionFence = new CollectionFence(context.map());
    replicas =
        new ReplicaSet(context, store, this, new NodeCondition(context, config.cpuCapacity()));
    replicas.getErasureRule().setLocalSocketId(config.socketId());
    recoveryMonitor = new RecoveryMonitor(replicas, self);
    health = new HealthMonitor(context, disk, processHealth, replicas, recoveryMonitor);
    stopGate = new StopGate(context, replicas, recoveryMonitor);
    statusSurvey = new StatusSurvey(context);
    tokenIssuer =
        new HttpTokenIssuer(
            context.nodeId(),
            context.rpc(),
            context.map(),
            context.caller(),
            context.caches().recentWrites());
    cellWriter = new CellWriter(context, replicas.getContacts(), replicas.getCommitWitness());
    writeRelay = new WriteRelay(context);
    batchDispatcher = new BatchDispatcher(context.scheduler(), this::dispatchRequest);
    shardBatchExecutor = new SlicedExecutor(context.scheduler());
    pacer = new WritePacer(context);
    store.getWal().setCommitExecutor(pacer::scheduleCommit);
    writeBudget = new AdmissionBudget(replicas, cellWriter.getBacklog(), this::getLoad);
    writeQueue = new WriteQueue(context, pacer, writeBudget, replicas::handleClientWrite);
    var confirmer =
        new ScanConfirmer(
            context,
            new OwnerReadBarriers(replicas),
            new RpcProbeSender(context, replicas.getProbeStates().getInstanceCheck()));
    var scanScheduler = new ScanScheduler(context, confirmer, replicas.getScrubber()::removeUsers);
    admission = new Admission(context.scheduler(), scanScheduler);
    scanService = new ScanService(context, replicas, scanScheduler, admission);
    coordinator = new QueryCoordinator(context, scanService, admission);
    probeResponder = new ProbeResponder(replicas.getProbeStates());
    shardReader = new ShardReader(context, replicas);
    snapshotServer = new SnapshotServer(replicas, replicas.getScrubber());
    imports = new ImportService(context, replicas);
    backups = new BackupService(context, replicas, shardReader, config.backupOpener());
    purger =
        new Purger(
            replicas,
            () -> shardReader.hasOpenExport() || backups.hasRunningUpload(),
            health::hasDivergedData);
    health.setOverduePurgeCheck(purger::isOverdue);
    mapServer = new MapServer(context.map(), context.scheduler());
    reporter =
        new LoadReporter(context, store, self, replicas, coordinator, health, config.cpuCapacity());
    caches =
        new CacheManager(
            replicas, snapshotServer, confirmer, this::createCell, reporter::scheduleReport);
    eviction = new EvictionService(context, store, replicas, this::dispatchRequest, onEvicted);
    repair = new RepairService(context, store, self, replicas, eviction);
    health.setSiblingAddressSupplier(eviction::getSiblingAddresses);
    replicas.setStructureListener(reporter::scheduleReport);
    context.rpc().setLoadSupplier(this::getLoad);

    context.caller().setRelayWrapper(LeaderRequest.class, RelayRequest::new);
    context
        .map()
        .setChangeListener(
            facts -> {
              eviction.checkEviction();
              for (Fact fact : facts) {
                if (fact instanceof Placement placement) {
                  replicas.onPlacementChanged(placement);
                  replicas.getCommitWitness().recordPlacement(placement);
                } else if (fact instanceof Fact.Recovery) {
                  tokenIssuer.recordAllNames();
                } else if (fact instanceof CollectionRecord record) {
                  collectionFence.updateRecord(record);
                  tokenIssuer.recordNames(record);
                  replicas.onCollectionChanged(record);
                  if (record.isDeleted()) {
                    tokenIssuer.removeCollection(record.spec());
                  }
                }
              }
              caches.onMapChanged(facts);
              // An operator can then start a node on the data that is set aside, to export it.
              if (!eviction.isEvicted() && !replicas.getSoleVoterCheck().isOutdated()) {
                store.saveMapChange(facts);
              }
            });
  }

  /** Starts the periodic work, and the replicas that the founding of the cluster gave this node. */
  void start(boolean isStandalone) {
    replicas.getMembershipLease().start();
    replicas.getStopTicket().startRedemption();
    replicas.getCondition().start(/* isCold= */ !store.isFirstRun(), reporter::scheduleReport);
    health.start();
    eviction.tick();
    repair.tick();
    for (Placement placement : context.map().getActivePlacements()) {
      if (placement.groupId() <= Ids.FIRST_LABEL) {
        replicas.bootstrapGroup(placement);
      }
    }
    replicas.getSoleVoterCheck().start(seeds, isStandalone, NodeAnnouncer.LISTEN_NANOS, onEvicted);
    reporter.scheduleReport();
    context.scheduler().scheduleRepeating(TICK_INTERVAL_NANOS, this::tick);
  }

  void startQueryLoops(QueryLoops loops, List<String> seeds) {
    queryLoops = loops;

    var publisher = new CellPublisher(replicas, loops.getLoopCount());
    scanService.setScanListener(publisher::recordScan);
    loops.start(
        new OwnerServices(
            context,
            seeds,
            publisher,
            new OwnerReadBarriers(replicas),
            replicas.getScrubber()::removeUsers,
            collectionFence,
            eviction::admitsReads,
            RequestValidator::isValid),
        self);
  }

  /** Returns the load of the owner thread or that of the query loops, whichever is higher. */
  private int getLoad() {
    return Math.max(admission.getLoad(), queryLoops == null ? 0 : queryLoops.getLoad());
  }

  @Override
  public StateMachine createMachine(long groupId, byte[] metadata, List<PointStore> stores) {
    CollectionSpec collection = context.map().getCollectionOf(groupId);
    if (Ids.isCell(groupId)) {
      return createCell(context, groupId, metadata, stores);
    }
    return Ids.isShard(groupId)
        ? new IdShard(context, collection, Ids.getShardIndex(groupId), metadata, stores)
        : new Directory(context, metadata);
  }

  private Cell createCell(
      NodeContext cellContext, long label, byte[] metadata, List<PointStore> stores) {
    return new Cell(
        cellContext,
        context.map().getCollectionOf(label),
        label,
        metadata,
        stores,
        replicas.getScrubber()::removeUsers);
  }

  @Override
  public LeaderRole createLeaderRole(Replica replica) {
    if (Ids.isCell(replica.getGroupId())) {
      return new CellLeader(
          context, replica, new HandoffLeader(context, replica, reporter::scheduleReport));
    }
    return Ids.isShard(replica.getGroupId())
        ? new ShardLeader(context, replica, cellWriter, writeBudget, shardBatchExecutor)
        : new DirectoryLeader(context, replica, plannerOptions);
  }

  NodeStats getStats() {
    return health.createStats(reporter.getLoad());
  }

  /** A call to a cell waits for its tick first, so that every check of it follows that wait. */
  void receiveRequest(Request request) {
    if (request.getMessage() instanceof CellWrite
        || (request.getMessage() instanceof QuorumProbe probe && Ids.isCell(probe.groupId()))) {
      pacer.scheduleCellCall(() -> dispatchRequest(request));
    } else {
      dispatchRequest(request);
    }
  }

  private void dispatchRequest(Request request) {
    if (eviction.interceptRequest(request) || repair.interceptRequest(request)) {
      return;
    }
    switch (request.getMessage()) {
      case SearchRequest search -> coordinator.search(search, request);
      case ScanRequest scan -> scanService.handleScanRequest(scan, request);
      case ReadProbe probe -> request.reply(probeResponder.answerProbe(probe));
      case RaftBatch batch -> {
        replicas.getContacts().checkInstance(batch, store.getCommitPositions());
        replicas.getErasureRule().recordSender(batch);
        recoveryMonitor.checkRecipients(batch);
        batch.packets().forEach(replicas::deliverPacket);
      }
      case ReplacementNotice notice -> {
        replicas.getErasureRule().recordSender(notice);
        replicas.getContacts().recordReplacement(notice);
      }
      case WitnessInquiry inquiry ->
          request.reply(replicas.getCommitWitness().answerInquiry(inquiry));
      case StopNotice notice -> replicas.getStoppedNodes().recordStop(notice.nodeId());
      case LinkInquiry inquiry -> replicas.getLinks().handleInquiry(inquiry, request);
      case DiskStallNotice notice ->
          replicas.getStalledNodes().recordStall(notice.nodeId(), notice.restriction());
      case RecoveryNotice notice -> recoveryMonitor.handleNotice(notice);
      case WriteRequest write ->
          writeQueue.addWrite(write, new MeasuredWrite(context, request, context.nanoTime()));

      case TokenLookup lookup -> request.reply(tokenIssuer.answerLookup(lookup));

      case MergeableCall call -> writeRelay.addCall(call, request);
      case CellWriteBatch batch -> batchDispatcher.addBatch(batch, request);
      case ImportChunk chunk -> imports.handleChunk(chunk, request);
      case FillPull pull -> imports.handlePull(pull, request);
      case FillRequest fill -> imports.handleFill(fill, request);
      // The planner repeats an order that has had no effect.
      case OperationOrder order when purger.defersOperation(order.operation()) -> {}
      case CellWrite write when !writeBudget.tryAdmitCellWrite(write) ->
          request.replyError(
              ErrorCode.OVERLOADED,
              "the writes to cell %d are throttled".formatted(write.groupId()));
      case LeaderRequest leaderRequest ->
          replicas.handleLeaderRequest(leaderRequest.groupId(), request);
      case RelayRequest relay ->
          context.caller().relayRequest(relay.nodeId(), relay.request(), request);
      case RelayedWrite relayed ->
          context.caller().relayRequest(relayed.nodeId(), relayed.write(), request);
      case PartitionRequest partition -> replicas.handleLeaderRequest(partition.label(), request);
      case BackupRequest backup -> backups.handleRequest(backup, request);
      case LookupMessage lookup -> shardReader.handleRequest(lookup, request);
      // It follows the eviction check, because an evicted seed's map names groups that are gone.
      case JoinRequest join ->
          request.reply(new JoinReply(self, MapServer.createJoinDelta(context.map())));
      case MapPageRequest page -> request.reply(mapServer.getPage(page));
      case SyncRequest sync ->
          request.reply(mapServer.getDelta(sync).withPendingHistories(store.getPendingHistories()));
      case AvailabilityInquiry _ -> request.reply(stopGate.answerInquiry());
      case FailureReport report -> {
        health.recordFailures(report);
        request.reply(new OkReply());
      }
      case StatsRequest _ -> request.reply(new StatsReply(getStats()));
      case StatusRequest status -> getStatus(status, request);
      case PurgeRequest purge -> request.reply(purger.handleRequest(purge));
      case CatalogRequest catalog ->
          callDirectory(catalog, DIRECTORY_TIMEOUT_NANOS, request::reply);
      case ImportControl control -> callDirectory(control, DIRECTORY_TIMEOUT_NANOS, request::reply);
      case RecordRequest read -> readRecord(Ids.getShardGroupId(read.shardIndex()), request);
      case CollectionAnnouncement announcement -> {
        context.map().learnFacts(announcement.facts());
        request.reply(new OkReply());
      }
      case DrainRequest drain -> callDirectory(drain, DIRECTORY_TIMEOUT_NANOS, request::reply);
      case HandoffReadiness readiness ->
          request.reply(
              HandoffWarmUp.answerProbe(readiness, replicas.getServingCopy(readiness.label())));
      case PrepareGroup prepare -> replicas.getFounder().prepareGroup(prepare, request);
      case GroupInquiry inquiry -> replicas.getFounder().answerInquiry(inquiry, request);
      case RelayedFounderRequest relayed ->
          context.caller().relayRequest(relayed.nodeId(), relayed.request(), request);
      case CreateGroup create -> replicas.bootstrapGroup(create.placement());
      case CacheMessage cache -> caches.handleRequest(cache, request);
      case SnapshotSourceRequest source -> snapshotServer.chooseSource(source, request);
      case SnapshotRequest snapshot -> snapshotServer.openSession(snapshot, request);
      case AttachmentNotice notice -> imports.handleNotice(notice, request);
      case AttachmentRequest attachment -> snapshotServer.offerAttachment(attachment, request);
      case SpoolRequest spool -> replicas.getSpools().readSpool(spool, request);
      case SpoolRenewal renewal -> replicas.getSpools().renewSpool(renewal);
      case ChunkRequest chunk -> snapshotServer.readChunk(chunk, request);
      case SnapshotRelease release -> snapshotServer.closeSession(release);
      default ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT,
              request.getMessage().getClass().getSimpleName() + " is not a request");
    }
  }

  /** The node's map has the replica's record, or a later one. */
  private void readRecord(long groupId, Request request) {
    Replica replica = replicas.getServing(groupId);
    if (replica == null) {
      request.reply(replicas.createRedirect(groupId));
      return;
    }
    CollectionTable collections = context.map().getCollections();
    replica.read(
        request,
        () ->
            request.reply(
                new CatalogReply(
                    true, 0, List.of(collections.getRecord(Ids.getCollectionId(groupId))))));
  }

  /** A directory that is known to be unavailable gets only the time of one attempt. */
  private void getStatus(StatusRequest status, Request request) {
    callDirectory(
        status,
        health.getClusterHealth().isComplete()
            ? DIRECTORY_TIMEOUT_NANOS
            : DIRECTORY_TIMEOUT_NANOS / 3,
        reply -> {
          if (reply instanceof StatusReply) {
            request.reply(reply);
          } else {
            statusSurvey.addRequest(status.isSummary(), request::reply);
          }
        });
  }

  private void callDirectory(ClientMessage message, long timeoutNanos, Consumer<Message> onReply) {
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> new DirectoryRequest(message),
            context.nanoTime() + timeoutNanos,
            outcome -> onReply.accept(outcome.reply()));
  }

  private void tick() {
    store.saveFeatureLevel();

    eviction.tick();
    repair.tick();
    replicas.getSoleVoterCheck().tick();
    replicas.getContacts().setDirectoryAvailable(health.getClusterHealth().isComplete());
    replicas.tick();
    caches.tick();
    imports.tick();
    backups.tick();
    snapshotServer.expireSessions();
    shardReader.expireCursors();
    recoveryMonitor.tick(reporter.hasReported());
    MembershipLease lease = replicas.getMembershipLease();
    lease.tick(recoveryMonitor.isRecovered(), reporter.getLastReportMachineNanos());
    if (!lease.isHeld()) {
      reporter.confirmDirectoryQuorum(lease.getPauseEndNanos());
    }
    health.tick();
    reporter.scheduleReport();
  }
}
