package dev.coppice.server.loop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.confirmation.ProbeResponder;
import dev.coppice.server.confirmation.RpcProbeSender;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.scan.PublishedScanner;
import dev.coppice.server.query.scan.ScanScheduler;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.Consumer;

/**
 * The query path of one query loop: the classes of the owner thread, with a copy of the map and
 * with published cells in place of replicas.
 */
final class QueryServices {
  /** Outlasts the timeouts of a read barrier and of a sync, by which such calls end. */
  private static final long OWNER_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Replaces {@link NoReply}, which cannot be passed on to another process. */
  private static final ErrorReply OWNER_TIMEOUT_REPLY =
      new ErrorReply(ErrorCode.UNAVAILABLE, "the node's owner thread did not answer in time");

  final NodeContext context;
  final LoopSampler sampler;

  private final QueryLoop queryLoop;
  private final OwnerServices owner;
  private final PublishedScanner scanner;
  private final QueryCoordinator coordinator;
  private final ProbeResponder probeResponder;

  /** Call it on the query loop. */
  QueryServices(
      QueryLoop queryLoop,
      Transport transport,
      OwnerServices owner,
      NodeRecord self,
      MapDelta wholeMap,
      Counters counters) {
    this.queryLoop = queryLoop;
    this.owner = owner;
    QueryThread thread = queryLoop.thread;
    NodeContext ownerContext = owner.context();
    var rpc = new Rpc(thread.loop(), transport, self.address());
    ClusterMap map = ClusterMap.create(wholeMap);
    map.setLocalNode(self);
    var synchronizer = new MapSynchronizer(rpc, map, owner.seeds());
    context =
        new NodeContext(
            self.nodeId(),
            thread.loop(),
            thread.workers(),
            rpc,
            map,
            synchronizer,
            new GroupCaller(rpc, map, synchronizer),
            ownerContext.catalog(),
            ownerContext.tuning(),
            counters,
            ownerContext.caches());
    var scheduler =
        new ScanScheduler(
            context,
            new ScanConfirmer(
                context,
                new ForwardedReadBarriers(queryLoop, owner.barriers()),
                queryLoop.createMergingSender(
                    new RpcProbeSender(
                        context, owner.barriers().getProbeStates().getInstanceCheck()))),
            fileId -> queryLoop.submitToOwner(() -> owner.onCorruptFile().accept(fileId)));
    var admission = new Admission(thread.loop(), scheduler);
    scanner =
        new PublishedScanner(context, owner.publisher(), scheduler, admission, this::callOwner);

    coordinator = new QueryCoordinator(context, scanner, admission);
    probeResponder = new ProbeResponder(owner.barriers().getProbeStates());
    sampler = new LoopSampler(context, admission);
    rpc.setLoadSupplier(admission::getLoad);
    rpc.setLateReplyListener(ownerContext.rpc().getLateReplyListener());
    rpc.setRequestHandler(
        request -> dispatchRequest(owner.collectionFence().unwrapRequest(request)));
  }

  /** Returns whether this loop can start a request. The owner also answers the invalid ones. */
  boolean canServe(Message envelopeMessage, Role role) {
    Message message = RoutedMessage.unwrap(envelopeMessage);
    int collectionId =
        envelopeMessage instanceof RoutedMessage routed
            ? routed.collectionId()
            : CollectionSpec.DEFAULT_ID;
    CollectionRecord record = context.map().getCollections().findRecord(collectionId);
    return owner.admitsReads().getAsBoolean()
        && record != null
        && !record.isDeleted()
        && owner.validator().isValid(message, role, record.spec())
        && switch (message) {
          case SearchRequest search ->
              scanner.canScan(
                  context
                      .map()
                      .getTree(collectionId)
                      .resolveLikelyLeaf(
                          QueryRegion.create(
                                  record.spec(), search.vector(), search.getOptions().filter())
                              .getHomeVector(),
                          search.likelyLeafId())
                      .owner());
          case ScanRequest scan -> scanner.canScan(scan.labels());
          case ReadProbe _ -> true;
          default -> false;
        };
  }

  private void dispatchRequest(Request request) {
    switch (request.getMessage()) {
      case SearchRequest search -> coordinator.search(search, request);
      case ScanRequest scan -> scanner.serveScan(scan, request, context.caches().queries());
      case ReadProbe probe -> request.reply(probeResponder.answerProbe(probe));
      default -> callOwner(request.getMessage(), request::reply);
    }
  }

  /** Lets the owner thread serve a request of this loop, such as a scan or a sync of its map. */
  private void callOwner(Message message, Consumer<Message> onReply) {
    Rpc ownerRpc = owner.context().rpc();
    queryLoop.submitToOwner(
        () ->
            ownerRpc.call(
                requireNonNull(ownerRpc.getLocalAddress()),
                message,
                OWNER_TIMEOUT_NANOS
                    + (message instanceof ScanRequest scan && scan.getOptions().filter() != null
                        ? scan.timeoutNanos()
                        : 0),
                reply ->
                    queryLoop.submitFromOwner(
                        () ->
                            onReply.accept(
                                reply instanceof NoReply ? OWNER_TIMEOUT_REPLY : reply))));
  }
}
