package dev.coppice.server.cell;

import static dev.coppice.protocol.runtime.Invariants.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.PointStore;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.schema.Added;
import dev.coppice.server.cell.CellCommand.Abort;
import dev.coppice.server.cell.CellCommand.Activate;
import dev.coppice.server.cell.CellCommand.Begin;
import dev.coppice.server.cell.CellCommand.Discard;
import dev.coppice.server.cell.CellCommand.Finish;
import dev.coppice.server.cell.CellCommand.Freeze;
import dev.coppice.server.cell.CellCommand.Reshape;
import dev.coppice.server.cell.CellCommand.Retire;
import dev.coppice.server.cell.CellCommand.Seal;
import dev.coppice.server.cell.CellCommand.Stage;
import dev.coppice.server.cell.CellCommand.StageChunk;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.departure.DepartureLog;
import dev.coppice.server.message.CatalogMessage.RecordCommitted;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.RecoveryResult.Tombstones;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state machine of a cell: its leaves, their points, and the handoffs that change both. */
public final class Cell implements StateMachine {
  /**
   * A handoff as its recipient records it.
   *
   * @param readOnlyLeafIds the received leaves, sorted; empty until the activation
   */
  public record IncomingHandoff(HandoffAttempt attempt, int chunkCount, long[] readOnlyLeafIds) {
    public boolean isActivated() {
      return readOnlyLeafIds.length > 0;
    }
  }

  /** The stored form of everything but the points. */
  record Metadata(
      CellRegions regions,
      List<Watermark> watermarks,
      @Nullable OutgoingHandoff outgoing,
      @Nullable IncomingHandoff incoming,
      List<HandoffAttempt> activations,
      boolean isRetired,
      @Added @Nullable CollectionRecord record,
      @Added long fillBeginIndex,
      @Added long filledImportId,
      @Added @Nullable Tombstones tombstones) {}

  private static final RecordCodec<Metadata> METADATA_CODEC = RecordCodec.of(Metadata.class);
  private static final Message ACCEPTED = new HandoffReply(HandoffStatus.ACCEPTED);
  private static final Message REFUSED = new HandoffReply(HandoffStatus.REFUSED);

  /** A recipient is ready while fewer than this many flushes' worth of staged rows lack codes. */
  private static final int MAX_UNINDEXED_FLUSH_COUNT = 2;

  /** Exceeds the time for which a donor tries to reach its new cell. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext context;
  private final long startNanos;
  private final LongConsumer onCorruptFile;
  private final ReplicaStagger stagger;
  private final CollectionSpec collection;
  private final long label;
  private final PointStore points;
  private final WatermarkTable watermarks = new WatermarkTable();

  private final TombstoneLog tombstones;
  private final DepartureLog departures;
  private final ChangeChain changeChain = new ChangeChain();
  private final CellLoad load;
  private final CellHandoffs handoffs;
  private final ActivationGate activationGate;
  private long transferCount;
  private final RegionPublisher regionPublisher;
  private CellRegions regions;
  private LeafSet leaves = LeafSet.EMPTY;
  private boolean isRetired;

  /** The latest record of the collection in this log, whose fence the node must enforce. */
  private @Nullable CollectionRecord record;

  /** The index of the last {@code BeginFill}, or 0 if the cell has changed since. */
  private long fillBeginIndex;

  private long filledImportId;

  private Consumer<PointChanges> changeListener = _ -> {};
  private Consumer<PointChanges> proposalListener = _ -> {};

  /**
   * Creates a new cell if {@code encodedMetadata} and {@code stores} are empty.
   *
   * @param onCorruptFile receives the id of a segment file that a handoff has found damaged
   */
  public Cell(
      NodeContext context,
      CollectionSpec collection,
      long label,
      byte[] encodedMetadata,
      List<PointStore> stores,
      LongConsumer onCorruptFile) {
    this.context = context;
    this.onCorruptFile = onCorruptFile;
    this.collection = collection;
    this.label = label;
    startNanos = context.nanoTime();
    regionPublisher = new RegionPublisher(context, collection.id());
    stagger = new ReplicaStagger(context, label);
    departures =
        new DepartureLog(context.caches().departureCounter(), context.caches().departures());
    load = new CellLoad(context.caches().querySamples(), collection.partitionKey() == null);
    Metadata metadata =
        encodedMetadata.length == 0
            ? new Metadata(
                CellRegions.createInitial(label),
                List.of(),
                null,
                null,
                List.of(),
                false,
                null,
                0,
                0,
                null)
            : METADATA_CODEC.decode(encodedMetadata);
    points = stores.isEmpty() ? context.createStore(collection, true) : stores.get(0);
    handoffs =
        new CellHandoffs(
            context,
            collection,
            stores.isEmpty() ? context.createStore(collection, true) : stores.get(1),
            metadata);
    regions = metadata.regions().compactPaths();
    watermarks.merge(metadata.watermarks());
    // Each removal has come with a watermark.
    tombstones =
        new TombstoneLog(
            requireNonNullElse(
                metadata.tombstones(),
                new Tombstones(new long[0], new long[0], metadata.watermarks().isEmpty())));
    isRetired = metadata.isRetired();
    record = metadata.record();
    fillBeginIndex = metadata.fillBeginIndex();
    filledImportId = metadata.filledImportId();
    activationGate =
        new ActivationGate(
            context.scheduler(),
            regions.leafIds().length > 0 || metadata.outgoing() != null || isRetired);
    OutgoingHandoff outgoing = metadata.outgoing();
    if (outgoing != null && !outgoing.isSealed()) {
      beginOutgoing(outgoing);
    }
    publishFacts();
  }

  public CollectionSpec getCollection() {
    return collection;
  }

  /** Returns the declared fields, as far as this node knows. Every payload has their types. */
  @Override
  public Fields getColumnFields() {
    return context.map().getCollections().getRecord(collection.id()).fields().declared();
  }

  public long getLabel() {
    return label;
  }

  public PointStore getPoints() {
    return points;
  }

  /** Returns the staged or sealed points, which queries do not see. */
  public PointStore getHandoffPoints() {
    return handoffs.getStore();
  }

  public CellRegions getRegions() {
    return regions;
  }

  /** Returns the leaves of {@link #getRegions}. */
  @SuppressWarnings("ReferenceEquality") // A change of the leaves replaces their array.
  public LeafSet getLeaves() {
    if (leaves.getIds() != regions.leafIds()) {
      leaves = new LeafSet(regions.leafIds());
    }
    return leaves;
  }

  public @Nullable OutgoingHandoff getOutgoing() {
    return handoffs.getOutgoing();
  }

  public @Nullable IncomingHandoff getIncoming() {
    return handoffs.getIncoming();
  }

  public @Nullable MovingPoints getMovingPoints() {
    return handoffs.getMovingPoints();
  }

  public List<Watermark> getWatermarks() {
    return watermarks.toList();
  }

  public Tombstones getTombstones() {
    return tombstones.save();
  }

  public DepartureLog getDepartures() {
    return departures;
  }

  public ChangeChain getChangeChain() {
    return changeChain;
  }

  public CellLoad getLoad() {
    return load;
  }

  /** Returns whether this is the new cell of a split that was aborted, and should retire. */
  public boolean isAbandoned() {
    return regions.leafIds().length == 0
        && !isRetired
        && !hasUnfinishedWork()
        && context.nanoTime() - startNanos > MAX_UNUSED_NANOS;
  }

  /** Sets the listener that receives each batch of changes that takes effect. */
  public void setChangeListener(Consumer<PointChanges> changeListener) {
    this.changeListener = changeListener;
  }

  /** Sets the listener that receives the changes of each write that this replica proposes. */
  public void setProposalListener(Consumer<PointChanges> proposalListener) {
    this.proposalListener = proposalListener;
  }

  void reportProposal(PointChanges changes) {
    proposalListener.accept(changes);
  }

  /** Has this replica dropped and replaced, because the segment {@code fileId} is damaged. */
  public void reportCorruptFile(long fileId) {
    onCorruptFile.accept(fileId);
  }

  /** Returns whether {@link #runWhenActivated} runs its argument at once. */
  public boolean isActivated() {
    return activationGate.isOpen();
  }

  /** Runs {@code scan} at once, unless this is a new cell whose activation is imminent. */
  public void runWhenActivated(Runnable scan) {
    activationGate.runWhenOpen(scan);
  }

  /**
   * Returns whether this replica is ready for the seal of its handoff. A recipient's replica is
   * ready once it has codes for at least {@code minChunkCount} chunks. If it has caches, it first
   * merges its segments, which each of them would otherwise do after copying them.
   */
  public boolean prepareForSeal(int minChunkCount) {
    IncomingHandoff incoming = getIncoming();
    if (incoming == null) {
      MovingPoints movingPoints = getMovingPoints();
      return movingPoints != null && movingPoints.isPrepared();
    }
    return incoming.chunkCount() >= minChunkCount
        && (!stagger.hasCaches() || getHandoffPoints().requestMerge())
        && getHandoffPoints().getUnindexedRowCount()
            < (long) MAX_UNINDEXED_FLUSH_COUNT * context.tuning().store().flushRowCount();
  }

  @Override
  public Message apply(long index, byte[] encodedCommand, PointStore attachment) {
    changeChain.invalidateViews(index);
    return applyFill((CellCommand.Fill) CellCommand.CODEC.decode(encodedCommand), attachment);
  }

  @Override
  public Message apply(long index, byte[] encodedCommand) {
    CellCommand command = CellCommand.CODEC.decode(encodedCommand);
    if (!(command instanceof Write)) {
      changeChain.invalidateViews(index);
    }
    if (!(command instanceof CellCommand.StoreRecord || command instanceof CellCommand.Fill)) {
      fillBeginIndex = 0;
    }
    return switch (command) {
      case Write write -> applyWrite(index, write);
      case CellCommand.BeginFill begin -> applyBeginFill(index, begin.record());
      case CellCommand.Fill fill -> applyFill(fill, context.createStore(collection, true));
      case Reshape reshape -> applyReshape(reshape);
      case CellCommand.AssignLeaves assign -> applyAssignLeaves(assign);
      case CellCommand.PromoteSuccessor promote -> applyPromotion(promote.epoch());
      case Begin begin -> applyBegin(index, begin);
      case Freeze freeze -> applyFreeze(freeze.handoffId());
      case Seal seal -> applySeal(seal.handoffId());
      case Abort abort -> endOutgoing(abort.handoffId(), false);
      case Finish finish -> endOutgoing(finish.handoffId(), true);
      case Retire _ -> retireIfEmpty();
      case CellCommand.StoreRecord store -> {
        record = CollectionRecord.chooseLater(record, store.record());
        publishFacts();
        yield createRecordReply();
      }
      case Stage stage -> {
        departures.recordStage();
        yield new HandoffReply(handoffs.stageAttempt(stage.attempt(), isRetired));
      }
      case StageChunk chunk -> {
        transferCount++;
        yield new HandoffReply(handoffs.stageChunk(chunk));
      }
      case Activate activate -> {
        transferCount++;
        yield new HandoffReply(applyActivate(activate));
      }
      case Discard discard -> new HandoffReply(handoffs.discardAttempt(discard.attempt()));
    };
  }

  @Override
  public byte[] saveMetadata() {
    return METADATA_CODEC.encode(
        new Metadata(
            regions,
            watermarks.toList(),
            getOutgoing(),
            getIncoming(),
            handoffs.getActivations(),
            isRetired,
            record,
            fillBeginIndex,
            filledImportId,
            context.map().getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG
                ? tombstones.save()
                : null));
  }

  @Override
  public List<PointStore> getStores() {
    return List.of(points, getHandoffPoints());
  }

  @Override
  public boolean hasUnfinishedWork() {
    return handoffs.isOpen();
  }

  @Override
  public long getTransferCount() {
    return transferCount;
  }

  /** A later handoff would carry the departures into its recipient's log. */
  @Override
  public void dropRemovedVectors() {
    departures.dropAllRecords();
  }

  /**
   * A merge during a handoff would make the seal classify its points again, on the owner thread.
   */
  @Override
  public boolean defersLargeRewrites() {
    return getMovingPoints() != null || !stagger.isInSlot();
  }

  /** Returns whether this is a new cell that has yet to activate its first leaves. */
  @Override
  public boolean isStaging() {
    return getIncoming() != null && regions.leafIds().length == 0;
  }

  @Override
  public void close() {
    changeChain.invalidateViews(0);
    handoffs.releaseMovingPoints();
    activationGate.open();
    regionPublisher.cancelRetry();
    StateMachine.super.close();
  }

  private void beginOutgoing(OutgoingHandoff handoff) {
    handoffs.beginHandoff(
        handoff,
        new MovingPoints(context, collection, points, regions, handoff, stagger, onCorruptFile));
  }

  /**
   * Only a leader of 0.6.0 or earlier has logged completed insertions; see {@link WatermarkFilter}.
   * Such an entry still applies the removal of that id, as it has on the replicas of those
   * releases.
   */
  private Message applyWrite(long index, Write write) {
    watermarks.merge(write.watermarks());
    var unownedLeafIds = new LongLinkedOpenHashSet();
    PointChanges accepted = PointChanges.createMutable();

    for (PointChanges.Insertion insertion : write.changes().insertions()) {
      if (!isWritable(insertion.leafId())) {
        unownedLeafIds.add(insertion.leafId());
      } else if (!watermarks.isCompleted(
          collection.findShardIndex(insertion.id()), insertion.version())) {
        accepted.insertions().add(insertion);
      }
    }
    for (PointChanges.Removal removal : write.changes().removals()) {
      if (!isWritable(removal.leafId())) {
        unownedLeafIds.add(removal.leafId());
        continue;
      }
      accepted.removals().add(removal);
      Departure departure = removal.departure();
      if (departure != null) {
        departures.addDeparture(departure);
      }
    }
    changeChain.addChanges(index, accepted, collection.dimension());
    accepted.applyTo(points);
    tombstones.addDeletes(accepted);
    load.recordWrites(accepted.getCount());
    changeListener.accept(accepted);
    return new CellWriteReply(
        unownedLeafIds.toLongArray(), new long[0], new long[0], false, new long[0], null);
  }

  long[] getReadOnlyLeafIds() {
    return handoffs.getReadOnlyLeafIds();
  }

  @Override
  public boolean hasInsertions(byte[] command) {
    return switch (CellCommand.CODEC.decode(command)) {
      case Write write -> !write.changes().insertions().isEmpty();
      case StageChunk chunk -> !chunk.changes().insertions().isEmpty();
      default -> false;
    };
  }

  boolean hasRecord(long version) {
    return record != null && record.version() >= version;
  }

  RecordCommitted createRecordReply() {
    return new RecordCommitted(Arrays.stream(regions.leafIds()).filter(this::isWritable).toArray());
  }

  boolean isWritable(long leafId) {
    return regions.ownsLeaf(leafId) && !handoffs.isReadOnly(leafId);
  }

  /** Returns the index that a {@code Fill} must name, or 0 if none can take effect. */
  public long getFillBeginIndex() {
    return fillBeginIndex;
  }

  /** Returns the id of the last import whose rows the cell has copied, or 0. */
  public long getFilledImportId() {
    return filledImportId;
  }

  /**
   * Returns whether the node knows of an import that is filling the collection's cells. No handoff
   * may begin then, because a cell that has its rows must not exchange leaves with one that lacks
   * them.
   */
  public boolean isImportFilling() {
    return context.map().getCollections().getRecord(collection.id()).getImport().stage()
        == BulkImport.Stage.FILLING;
  }

  /** Returns the answer to a request of {@code attempt} that is not proposed. */
  public HandoffStatus rejectAttempt(HandoffAttempt attempt) {
    return handoffs.rejectAttempt(attempt);
  }

  private Message applyBeginFill(long index, CollectionRecord newRecord) {
    if (hasUnfinishedWork() || regions.leafIds().length == 0) {
      return REFUSED;
    }
    record = CollectionRecord.chooseLater(record, newRecord);
    publishFacts();
    fillBeginIndex = index;
    return ACCEPTED;
  }

  private Message applyFill(CellCommand.Fill fill, PointStore rows) {
    if (fill.beginIndex() != fillBeginIndex) {
      return REFUSED;
    }
    points.close();
    points.absorb(rows);
    watermarks.merge(fill.watermarks());
    fillBeginIndex = 0;
    filledImportId = fill.importId();
    return ACCEPTED;
  }

  private Message applyReshape(Reshape reshape) {
    if (!canChangeRegions(reshape.epoch())) {
      return REFUSED;
    }
    changeRegions(LeafPaths.of(reshape.nodes()), reshape.plannedGroups());
    return ACCEPTED;
  }

  private boolean canChangeRegions(long epoch) {
    return epoch == regions.epoch() && !hasUnfinishedWork();
  }

  private Message applyAssignLeaves(CellCommand.AssignLeaves assign) {
    // No cell can be filled during a rebuild, and no leaf can be drained during a fill.
    boolean followsImport =
        !assign.nodes().isEmpty()
            && record != null
            && record.getImport().id() > assign.lastImportId();
    if (!canChangeRegions(assign.epoch()) || followsImport) {
      return REFUSED;
    }
    changeRegions(LeafPaths.of(assign.nodes()), regions.plannedGroups());
    regions = regions.withAssignments(label, assign.assignments());
    return ACCEPTED;
  }

  private Message applyPromotion(long epoch) {
    if (!canChangeRegions(epoch)) {
      return REFUSED;
    }
    checkState(
        regions.getPaths().countNewLeaves() == regions.leafIds().length,
        "a cell with old leaves ends a rebuild (label)",
        label);
    changeRegions(regions.getPaths().createPromotion(), regions.plannedGroups());
    context.counters().increment(Counter.TREES_PROMOTED);
    return ACCEPTED;
  }

  private Message applyBegin(long index, Begin begin) {
    if (!canChangeRegions(begin.epoch()) || isRetired) {
      return REFUSED;
    }
    long[] movedLeafIds = Arrays.stream(begin.movedLeafIds()).sorted().toArray();
    regions =
        regions.mergeChanges(label, LeafPaths.of(begin.refinements()), regions.plannedGroups());
    checkState(
        Arrays.stream(movedLeafIds).allMatch(regions::ownsLeaf),
        "a moved leaf is not owned (label, movedLeafIds)",
        label,
        movedLeafIds);
    beginOutgoing(
        new OutgoingHandoff(
            index, begin.recipient(), movedLeafIds, null, false, begin.oldRegion()));
    publishFacts();
    return ACCEPTED;
  }

  private Message applyFreeze(long handoffId) {
    if (handoffs.findOutgoing(handoffId, false) == null) {
      return REFUSED;
    }
    handoffs.freezeHandoff();
    return ACCEPTED;
  }

  /** Returns what the recipient of the outgoing handoff gets with the points. */
  public LeafTransfer createTransfer() {
    OutgoingHandoff handoff = requireNonNull(getOutgoing());
    if (handoff.transfer() != null) {
      return handoff.transfer();
    }
    LeafPaths paths =
        regions.createTransferredPaths(handoff.movedLeafIds(), handoff.recipient().groupId());
    List<long[]> movedGroups =
        regions.plannedGroups().stream()
            .filter(group -> Arrays.stream(group).allMatch(handoff::movesLeaf))
            .toList();
    return new LeafTransfer(
        paths.nodes(),
        watermarks.toList(),
        movedGroups,
        paths.partialNodes(),
        record,
        regions.assignments().stream()
            .filter(each -> Arrays.stream(each.leafIds()).allMatch(handoff::movesLeaf))
            .toList());
  }

  private Message applySeal(long handoffId) {
    if (handoffs.findOutgoing(handoffId, false) == null) {
      return REFUSED;
    }
    LeafTransfer transfer = createTransfer();
    handoffs.sealHandoff(transfer);
    changeRegions(transfer.getPaths(), regions.plannedGroups());
    load.clearSample();
    return ACCEPTED;
  }

  private Message endOutgoing(long handoffId, boolean isSealExpected) {
    OutgoingHandoff handoff = handoffs.findOutgoing(handoffId, isSealExpected);
    if (handoff == null || !(isSealExpected || handoff.canAbort())) {
      return REFUSED;
    }
    handoffs.endOutgoing();
    retireIfEmpty();
    return ACCEPTED;
  }

  private Message retireIfEmpty() {
    if (regions.leafIds().length > 0 || hasUnfinishedWork()) {
      return REFUSED;
    }
    checkState(
        points.getRowCount() == 0,
        "a cell without leaves has points (label, rowCount)",
        label,
        points.getRowCount());
    isRetired = true;
    context.counters().increment(Counter.CELLS_RETIRED);
    publishFacts();
    return ACCEPTED;
  }

  private HandoffStatus applyActivate(Activate activate) {
    LeafTransfer transfer = activate.transfer();
    long[] readOnlyLeafIds =
        transfer.pathNodes().stream()
            .filter(node -> activate.isReadOnly() && node.isActiveLeaf())
            .mapToLong(TreeNode::id)
            .sorted()
            .toArray();
    if (!handoffs.tryActivate(
        new IncomingHandoff(activate.attempt(), activate.chunkCount(), readOnlyLeafIds), points)) {
      return handoffs.rejectAttempt(activate.attempt());
    }
    departures.importHistory(activate.departures(), regions.leafIds().length > 0);
    watermarks.merge(transfer.watermarks());
    record = CollectionRecord.chooseLater(record, transfer.record());
    changeRegions(
        transfer.getPaths(), regions.leafIds().length == 0 ? transfer.plannedGroups() : List.of());
    regions =
        regions.withAssignments(
            label,
            Stream.concat(regions.assignments().stream(), transfer.assignments().stream())
                .toList());
    load.clearSample();
    activationGate.open();
    return HandoffStatus.ACTIVATED;
  }

  private void changeRegions(LeafPaths changes, List<long[]> plannedGroups) {
    regions = regions.mergeChanges(label, changes, plannedGroups);
    publishFacts();
  }

  /** Tells the node's map what this log has decided. */
  private void publishFacts() {
    var facts = new ArrayList<Fact>();
    var paths = new ArrayList<>(List.of(regions.getPaths()));
    OutgoingHandoff outgoing = getOutgoing();
    if (outgoing != null) {
      facts.add(outgoing.recipient());
      LeafTransfer transfer = outgoing.transfer();
      if (transfer != null) {
        paths.add(transfer.getPaths());
      }
    }
    if (record != null) {
      facts.add(record);
    }
    if (isRetired) {
      facts.add(Placement.createRetired(label));
    }
    regionPublisher.publish(paths, facts);
    regions = regions.shareCenters(context.map().getTree(collection.id()));
  }
}
