package dev.coppice.server.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.payload.Field;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.ForgottenCollections;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.ReadCollections;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.collection.CatalogCapacity.NodeSize;
import dev.coppice.server.collection.RecordBroadcast.Scope;
import dev.coppice.server.message.CatalogMessage.FieldConflict;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the directory's leader that changes collections, aliases and fields. It has one
 * change in flight at a time and derives it from the applied state. The records show what is
 * unfinished, so it keeps nothing that a new leader would need.
 */
public final class CatalogLeader {
  /** The directory's log. */
  public interface Log {
    /**
     * Proposes {@code facts}, and runs {@code onDone} once they are applied or the term ends.
     *
     * @param keyHashes unless null, the keys that get a new version in {@link ChangeVersions}
     */
    void proposeFacts(List<Fact> facts, long @Nullable [] keyHashes, Runnable onDone);
  }

  /** A request that waits is answered after this time, well within its caller's timeout. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(800);

  /** The records of at least this many deletions stay, and of fewer than twice as many. */
  private static final int KEPT_DELETION_COUNT = 1024;

  private record HeldRequest(CatalogRequest message, Request request, long expiryNanos) {}

  private final NodeContext context;
  private final ClusterMap map;
  private final CollectionTable collections;
  private final Log log;
  private final LateChangeRule lateChangeRule;
  private final CatalogCapacity capacity;
  private final CollectionFounder founder;
  private final ImportCoordinator imports;
  private final List<HeldRequest> heldRequests = new ArrayList<>();
  private final Map<Integer, RecordBroadcast> broadcastsById = new TreeMap<>();
  private final Map<Integer, RecordBroadcast> fieldChecksById = new TreeMap<>();

  /** The results of broadcasts. Each turns a new version into its collection's next record. */
  private final Deque<LongFunction<@Nullable CollectionRecord>> results = new ArrayDeque<>();

  private boolean mayForgetCollections = true;
  private boolean isChanging;
  private boolean isClosed;

  /** {@code map} and {@code changeVersions} are the directory's. */
  public CatalogLeader(
      NodeContext context, ClusterMap map, ChangeVersions changeVersions, Log log) {
    this.context = context;
    this.map = map;
    this.log = log;
    collections = map.getCollections();
    lateChangeRule = new LateChangeRule(collections, changeVersions);
    capacity =
        new CatalogCapacity(
            map,
            new NodeSize(context.getMemory().getHeapBytes(), context.workers().getCoreCount()));
    founder = new CollectionFounder(context, map);
    imports = new ImportCoordinator(context, map, this::tryCommitImport);
    collections.streamRecords().forEach(this::startBroadcasts);
  }

  /** The directory's state must be current as of the arrival of {@code request}. */
  public void handleRequest(CatalogRequest message, Request request) {
    if (isClosed) {
      request.reply(new RedirectReply(0, null));
      return;
    }
    var held = new HeldRequest(message, request, context.nanoTime() + MAX_HOLD_NANOS);
    if (!advanceRequest(held)) {
      heldRequests.add(held);
    }
  }

  /** The same, for the request of an importer. */
  public void handleImport(ImportControl message, Request request) {
    request.reply(isClosed ? new RedirectReply(0, null) : imports.handleControl(message));
  }

  /** Call it periodically. */
  public void tick() {
    advanceAll();
  }

  public void recordNodeSize(long nodeId, NodeSize size) {
    capacity.recordSize(nodeId, size);
  }

  public void recordStopping(long nodeId, boolean isStopping) {
    founder.recordStopping(nodeId, isStopping);
  }

  public void close() {
    isClosed = true;
    imports.close();
    broadcastsById.values().forEach(RecordBroadcast::cancel);
    fieldChecksById.values().forEach(RecordBroadcast::cancel);
    heldRequests.forEach(held -> held.request().reply(new RedirectReply(0, null)));
    heldRequests.clear();
  }

  private void advanceAll() {
    if (isClosed) {
      return;
    }
    while (canChange() && !results.isEmpty()) {
      CollectionRecord record = results.remove().apply(getNextVersion());
      if (record != null) {
        mayForgetCollections |= record.isDeleted();
        commitRecords(List.of(record), /* keyHashes= */ null);
      }
    }
    if (mayForgetCollections && canChange() && hasChangeVersions()) {
      mayForgetCollections = false;
      forgetOldDeletions();
    }
    imports.advanceAll();
    List<HeldRequest> requests = List.copyOf(heldRequests);
    heldRequests.clear();
    requests.stream().filter(held -> !advanceRequest(held)).forEach(heldRequests::add);
  }

  private void forgetOldDeletions() {
    List<CollectionRecord> deleted =
        collections.streamRecords().filter(CollectionRecord::isDeleted).toList();
    if (deleted.size() < 2 * KEPT_DELETION_COUNT) {
      return;
    }
    Set<Integer> oldIds =
        deleted.stream()
            .sorted(Comparator.comparingLong(CollectionRecord::version))
            .limit(deleted.size() - KEPT_DELETION_COUNT)
            .map(CollectionRecord::getId)
            .collect(Collectors.toSet());
    int[] keptIds =
        collections
            .streamRecords()
            .mapToInt(CollectionRecord::getId)
            .filter(id -> !oldIds.contains(id) && !collections.getForgotten().contains(id))
            .sorted()
            .toArray();
    var forgotten = new ForgottenCollections(getNextVersion(), collections.getIdLimit(), keptIds);
    commitFacts(List.of(forgotten), /* keyHashes= */ null, () -> {});
  }

  /** A repair relies on the set of groups, and on the records that it has read. */
  private boolean canChange() {
    return !isChanging && !isClosed && !context.map().getRecovery().isRunning();
  }

  private long getNextVersion() {
    return Math.max(map.getVersion(), CollectionRecord.IMPLICIT_VERSION) + 1;
  }

  /** Returns whether the request is answered. */
  private boolean advanceRequest(HeldRequest held) {
    CatalogRequest message = held.message();
    Message reply = null;
    switch (chooseStep(message)) {
      case CatalogRules.Finish _ ->
          reply = new CatalogReply(true, getNextVersion() - 1, findFacts(message.operation()));
      case CatalogRules.Refuse refuse -> reply = new ErrorReply(refuse.code(), refuse.message());
      case CatalogRules.Restart restart ->
          reply = new CatalogReply(false, getNextVersion() - 1, List.of(), restart.isStale());
      case CatalogRules.Supersede supersede when !isChanging && !isClosed ->
          commitFacts(List.of(), supersede.keyHashes(), () -> {});
      case CatalogRules.Commit commit when canChange() ->
          commitRecords(commit.records(), findEffectKeyHashes(message.operation()));
      case CatalogRules.Found found when canChange() -> foundCollection(found);
      case CatalogRules.Wait _,
          CatalogRules.Supersede _,
          CatalogRules.Commit _,
          CatalogRules.Found _ -> {}
    }
    if (reply == null && context.nanoTime() >= held.expiryNanos()) {
      reply = new CatalogReply(false, message.startVersion(), List.of());
    }
    if (reply != null) {
      held.request().reply(reply);
    }
    return reply != null;
  }

  private CatalogRules.Step chooseStep(CatalogRequest message) {
    CatalogRules.Step step =
        CatalogRules.chooseStep(
            collections, message, getNextVersion(), lateChangeRule.hasEqualEffect(message));
    if (step instanceof CatalogRules.Finish
        && lateChangeRule.precedesVersions(message)
        && CatalogRules.chooseStep(
                collections, message, getNextVersion(), /* hasEqualEffect= */ false)
            instanceof CatalogRules.Commit) {
      step =
          new CatalogRules.Refuse(
              ErrorCode.OUTCOME_UNKNOWN,
              "name=%s has changed, and the directory cannot tell whether this request came first; check the name, and send a new request"
                  .formatted(message.operation().name()));
    }
    String excess = canChange() ? findExcess(message.operation(), step) : null;
    if (excess != null) {
      step = new CatalogRules.Refuse(ErrorCode.CONFLICT, excess);
    }
    return message.operation().isChange() && hasChangeVersions()
        ? lateChangeRule.restrictStep(step, message, getNextVersion() - 1)
        : step;
  }

  /** Returns why the cluster cannot hold the result of {@code step}, or null. */
  private @Nullable String findExcess(CatalogOperation operation, CatalogRules.Step step) {
    if (step instanceof CatalogRules.Found found) {
      return collections.getIdLimit() > Ids.MAX_COLLECTION_ID
          ? "the cluster has created %d collections, which is the limit"
              .formatted(Ids.MAX_COLLECTION_ID)
          : capacity.findExcess(founder.createRecord(found.operation(), getNextVersion()));
    }
    // An operator must be able to switch aliases away from a collection, in order to delete it.
    boolean isAddition =
        operation instanceof DeclareField
            || (operation instanceof SetAlias
                && !collections.getBinding(operation.name()).isBound());
    return isAddition && step instanceof CatalogRules.Commit commit
        ? capacity.findExcess(commit.records().getFirst())
        : null;
  }

  private boolean hasChangeVersions() {
    return map.getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG;
  }

  private long @Nullable [] findEffectKeyHashes(CatalogOperation operation) {
    return hasChangeVersions() ? lateChangeRule.getEffectKeyHashes(operation) : null;
  }

  private List<Fact> findFacts(CatalogOperation operation) {
    boolean isList = operation instanceof ReadCollections read && read.isList();
    NameBinding binding = collections.getBinding(operation.name());
    // An unbound name has its last binding in the record of its last target.
    List<Fact> facts =
        collections
            .streamRecords()
            .filter(record -> isList || record.names().contains(binding))
            .collect(Collectors.toCollection(ArrayList::new));
    if (collections.getForgotten().version() > 0 && (isList || !binding.isBound())) {
      facts.add(collections.getForgotten());
    }
    if (!isList && binding.isBound() && binding.collectionId() != CollectionSpec.DEFAULT_ID) {
      CollectionSpec spec = collections.getRecord(binding.collectionId()).spec();
      TreeNode root = requireNonNull(map.getTree(spec.id()).getNode(TreeNode.ROOT_ID));
      facts.add(Fact.TreeFact.create(spec.id(), root));
      LongStream.concat(
              spec.streamShardIndexes().mapToLong(Ids::getShardGroupId),
              LongStream.of(root.owner()))
          .mapToObj(map::getPlacement)
          .filter(Objects::nonNull)
          .forEach(facts::add);
    }
    return facts;
  }

  private void foundCollection(CatalogRules.Found found) {
    isChanging = true;
    founder.prepareCollection(
        found.operation(),
        getNextVersion(),
        facts -> {
          isChanging = false;
          // Without facts, the next tick tries again.
          if (!facts.isEmpty() && canChange()) {
            commitFacts(
                facts, findEffectKeyHashes(found.operation()), () -> announceCollection(facts));
          }
        });
  }

  private void announceCollection(List<Fact> facts) {
    int id = ((CollectionRecord) facts.getFirst()).getId();
    if (collections.findRecord(id) != null) {
      founder.announceCollection(facts, () -> startBroadcasts(collections.getRecord(id)));
    }
  }

  private void tryCommitImport(int collectionId, LongFunction<BulkImport> createState) {
    if (canChange()) {
      long version = getNextVersion();
      commitRecords(
          List.of(
              collections.getRecord(collectionId).withImport(version, createState.apply(version))),
          /* keyHashes= */ null);
    }
  }

  private void commitRecords(List<CollectionRecord> records, long @Nullable [] keyHashes) {
    // If the proposal has failed, the broadcast that led to it starts again.
    commitFacts(
        List.copyOf(records),
        keyHashes,
        () -> records.forEach(record -> startBroadcasts(collections.getRecord(record.getId()))));
  }

  private void commitFacts(List<Fact> facts, long @Nullable [] keyHashes, Runnable onDone) {
    isChanging = true;
    log.proposeFacts(
        facts,
        keyHashes,
        () ->
            context
                .scheduler()
                .defer(
                    () -> {
                      isChanging = false;
                      if (!isClosed) {
                        onDone.run();
                      }
                      advanceAll();
                    }));
  }

  private void startBroadcasts(CollectionRecord record) {
    int id = record.getId();
    if (isClosed) {
      return;
    }
    imports.trackImport(record);
    if (record.state() != CollectionRecord.State.ACTIVE && fieldChecksById.containsKey(id)) {
      fieldChecksById.remove(id).cancel();
    }
    // A running broadcast settles its own version, and the next one starts from that commit.
    if ((record.hasUnsettledFence() || record.hasUnsettledFields())
        && !broadcastsById.containsKey(id)) {
      Scope scope = record.hasUnsettledFence() ? Scope.ALL_GROUPS : Scope.ID_SHARDS;
      startBroadcast(
          broadcastsById,
          record,
          scope,
          (version, _) -> collections.getRecord(id).settle(version, record.version()));
    }
    Field field = record.fields().pending();
    if (field != null
        && record.state() == CollectionRecord.State.ACTIVE
        && !fieldChecksById.containsKey(id)) {
      startBroadcast(
          fieldChecksById,
          record,
          Scope.FIELD_CHECK,
          (version, conflict) -> endDeclaration(id, field, version, conflict));
    }
  }

  private void startBroadcast(
      Map<Integer, RecordBroadcast> runningById,
      CollectionRecord record,
      Scope scope,
      BiFunction<Long, @Nullable Message, @Nullable CollectionRecord> createNextRecord) {
    var broadcast =
        new RecordBroadcast(
            context,
            record,
            scope,
            conflict -> {
              results.add(
                  version -> {
                    runningById.remove(record.getId());
                    return createNextRecord.apply(version, conflict);
                  });
              advanceAll();
            });
    runningById.put(record.getId(), broadcast);
    broadcast.start();
  }

  private @Nullable CollectionRecord endDeclaration(
      int collectionId, Field field, long version, @Nullable Message outcome) {
    CollectionRecord record = collections.getRecord(collectionId);
    if (record.state() != CollectionRecord.State.ACTIVE) {
      return null;
    }
    if (!(outcome instanceof FieldConflict conflict)) {
      return record.withFields(version, record.fields().acceptPending(version));
    }
    String message =
        "field %s cannot have type=%s: the payload of id=%s has a value of another type"
            .formatted(field.key(), field.type(), Long.toUnsignedString(conflict.pointId()));
    return record.withFields(version, record.fields().rejectPending(version, message));
  }
}
