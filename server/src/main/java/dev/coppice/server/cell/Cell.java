package dev.coppice.server.cell;

import static dev.coppice.server.runtime.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.cell.CellCommand.Abort;
import dev.coppice.server.cell.CellCommand.Activate;
import dev.coppice.server.cell.CellCommand.Begin;
import dev.coppice.server.cell.CellCommand.Discard;
import dev.coppice.server.cell.CellCommand.Finish;
import dev.coppice.server.cell.CellCommand.Reshape;
import dev.coppice.server.cell.CellCommand.Retire;
import dev.coppice.server.cell.CellCommand.Seal;
import dev.coppice.server.cell.CellCommand.Stage;
import dev.coppice.server.cell.CellCommand.StageChunk;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.NodeMessage.CellWriteReply;
import dev.coppice.server.message.NodeMessage.HandoffReply;
import dev.coppice.server.message.NodeMessage.HandoffStatus;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a cell.
 *
 * <p>A cell takes part in one handoff at a time. Its second store holds that handoff's points while
 * no query may see them: a recipient's from {@code Stage} to {@code Activate}, and a donor's from
 * {@code Seal} to {@code Finish}. Only the donor's log can abort a handoff, and only before the
 * seal.
 */
public final class Cell implements StateMachine {
  /** A handoff as its recipient records it. */
  public record IncomingHandoff(HandoffAttempt attempt, int chunkCount) {}

  /** The stored form of everything but the points. */
  record Metadata(
      CellRegions regions,
      List<Watermark> watermarks,
      @Nullable OutgoingHandoff outgoing,
      @Nullable IncomingHandoff incoming,
      List<HandoffAttempt> activations,
      boolean isRetired) {}

  private static final RecordCodec<Metadata> METADATA_CODEC = RecordCodec.of(Metadata.class);
  private static final Message ACCEPTED = new HandoffReply(HandoffStatus.ACCEPTED);
  private static final Message REFUSED = new HandoffReply(HandoffStatus.REFUSED);
  private static final Message ACTIVATED = new HandoffReply(HandoffStatus.ACTIVATED);

  private final NodeContext context;
  private final ReplicaStagger stagger;
  private final long label;
  private final int dimension;
  private final PointStore points;
  private final WatermarkTable watermarks = new WatermarkTable();

  /** The last handoff activated from each donor, which makes its delayed messages harmless. */
  private final NavigableMap<Long, HandoffAttempt> activations = new TreeMap<>();

  private final DepartureLog departures;
  private final CellLoad load = new CellLoad();
  private PointStore handoffPoints;
  private CellRegions regions;
  private @Nullable OutgoingHandoff outgoing;
  private @Nullable IncomingHandoff incoming;
  private boolean isRetired;

  /** The points that the outgoing handoff moves, classified ahead of the seal. */
  private @Nullable MovingPoints movingPoints;

  private Consumer<PointChanges> changeListener = _ -> {};

  public Cell(NodeContext context, long label, byte[] encodedMetadata, List<PointStore> stores) {
    this.context = context;
    this.label = label;
    stagger = new ReplicaStagger(context, label);
    dimension = context.getSettings().dimension();
    departures = new DepartureLog(context.nanoTime());
    points = stores.isEmpty() ? context.createStore(true) : stores.get(0);
    handoffPoints = stores.isEmpty() ? context.createStore(true) : stores.get(1);
    regions = CellRegions.createInitial(label);
    if (encodedMetadata.length > 0) {
      Metadata metadata = METADATA_CODEC.decode(encodedMetadata);
      regions = metadata.regions();
      watermarks.merge(metadata.watermarks());
      outgoing = metadata.outgoing();
      incoming = metadata.incoming();
      metadata.activations().forEach(attempt -> activations.put(attempt.donorLabel(), attempt));
      isRetired = metadata.isRetired();
    }
    if (outgoing != null && !outgoing.isSealed()) {
      movingPoints = classifyPoints(outgoing.movedLeafIds());
    }
    publishFacts();
  }

  public long getLabel() {
    return label;
  }

  public PointStore getPoints() {
    return points;
  }

  /** Returns the staged or sealed points, which queries do not see. */
  public PointStore getHandoffPoints() {
    return handoffPoints;
  }

  public CellRegions getRegions() {
    return regions;
  }

  public @Nullable OutgoingHandoff getOutgoing() {
    return outgoing;
  }

  public @Nullable IncomingHandoff getIncoming() {
    return incoming;
  }

  public @Nullable MovingPoints getMovingPoints() {
    return movingPoints;
  }

  public DepartureLog getDepartures() {
    return departures;
  }

  public CellLoad getLoad() {
    return load;
  }

  /** Sets the listener that receives each batch of changes that takes effect. */
  public void setChangeListener(Consumer<PointChanges> changeListener) {
    this.changeListener = changeListener;
  }

  @Override
  public Message apply(long index, byte[] command) {
    return switch (CellCommand.CODEC.decode(command)) {
      case Write write -> applyWrite(write);
      case Reshape reshape -> applyReshape(reshape);
      case Begin begin -> applyBegin(index, begin);
      case Seal seal -> applySeal(seal.handoffId());
      case Abort abort -> endOutgoing(abort.handoffId(), false);
      case Finish finish -> endOutgoing(finish.handoffId(), true);
      case Retire _ -> retireIfEmpty();
      case Stage stage -> applyStage(stage.attempt());
      case StageChunk chunk -> applyChunk(chunk);
      case Activate activate -> applyActivate(activate);
      case Discard discard -> applyDiscard(discard.attempt());
    };
  }

  @Override
  public byte[] saveMetadata() {
    return METADATA_CODEC.encode(
        new Metadata(
            regions,
            watermarks.toList(),
            outgoing,
            incoming,
            List.copyOf(activations.values()),
            isRetired));
  }

  @Override
  public List<PointStore> getStores() {
    return List.of(points, handoffPoints);
  }

  @Override
  public boolean hasUnfinishedWork() {
    return outgoing != null || incoming != null;
  }

  /**
   * A merge during a handoff would make the seal classify its points again, on the owner thread.
   */
  @Override
  public boolean defersLargeRewrites() {
    return movingPoints != null || !stagger.isInSlot();
  }

  @Override
  public void close() {
    releaseMovingPoints();
    StateMachine.super.close();
  }

  private MovingPoints classifyPoints(long[] movedLeafIds) {
    return new MovingPoints(
        context, points, regions, movedLeafIds, stagger.chooseStartDelayNanos());
  }

  private Message applyWrite(Write write) {
    watermarks.merge(write.watermarks());
    var unownedLeafIds = new LongLinkedOpenHashSet();
    PointChanges accepted = PointChanges.createMutable();
    int shardCount = context.getSettings().shardCount();
    for (PointChanges.Insertion insertion : write.changes().insertions()) {
      if (!regions.owns(insertion.leafId())) {
        unownedLeafIds.add(insertion.leafId());
      } else if (watermarks.isCompleted(
          Ids.findShardIndex(insertion.id(), shardCount), insertion.version())) {
        context.counters().increment(Counter.INSERTIONS_FENCED);
      } else {
        accepted.insertions().add(insertion);
      }
    }
    for (PointChanges.Removal removal : write.changes().removals()) {
      if (!regions.owns(removal.leafId())) {
        unownedLeafIds.add(removal.leafId());
        continue;
      }
      accepted.removals().add(removal);
      Departure departure = removal.departure();
      if (departure != null) {
        departures.add(departure, context.nanoTime());
      }
    }
    accepted.applyTo(points);
    load.recordWrites(accepted.getCount());
    changeListener.accept(accepted);
    return new CellWriteReply(unownedLeafIds.toLongArray());
  }

  private Message applyReshape(Reshape reshape) {
    if (reshape.epoch() != regions.epoch() || hasUnfinishedWork()) {
      return REFUSED;
    }
    changeRegions(reshape.nodes(), reshape.plannedGroups());
    return ACCEPTED;
  }

  private Message applyBegin(long index, Begin begin) {
    if (begin.epoch() != regions.epoch() || hasUnfinishedWork() || isRetired) {
      return REFUSED;
    }
    long[] movedLeafIds = Arrays.stream(begin.movedLeafIds()).sorted().toArray();
    outgoing = new OutgoingHandoff(index, begin.recipient(), movedLeafIds, null);
    changeRegions(begin.refinements(), regions.plannedGroups());
    checkState(
        Arrays.stream(movedLeafIds).allMatch(regions::owns),
        "a moved leaf is not owned (label, movedLeafIds)",
        label,
        movedLeafIds);
    movingPoints = classifyPoints(movedLeafIds);
    return ACCEPTED;
  }

  private Message applySeal(long handoffId) {
    OutgoingHandoff handoff = outgoing;
    if (handoff == null || handoff.handoffId() != handoffId || handoff.isSealed()) {
      return REFUSED;
    }
    replaceHandoffPoints(requireNonNull(movingPoints).extract());
    releaseMovingPoints();
    List<TreeNode> paths =
        regions.createTransferredPaths(
            dimension, handoff.movedLeafIds(), handoff.recipient().groupId());
    List<long[]> movedGroups =
        regions.plannedGroups().stream()
            .filter(group -> Arrays.stream(group).allMatch(handoff::moves))
            .toList();
    outgoing =
        new OutgoingHandoff(
            handoffId,
            handoff.recipient(),
            handoff.movedLeafIds(),
            new LeafTransfer(paths, watermarks.toList(), movedGroups));
    changeRegions(paths, regions.plannedGroups());
    load.clearSample();
    context.counters().increment(Counter.HANDOFFS_SEALED);
    return ACCEPTED;
  }

  private Message endOutgoing(long handoffId, boolean isSealExpected) {
    if (outgoing == null
        || outgoing.handoffId() != handoffId
        || outgoing.isSealed() != isSealExpected) {
      return REFUSED;
    }
    outgoing = null;
    releaseMovingPoints();
    replaceHandoffPoints(context.createStore(true));
    context
        .counters()
        .increment(isSealExpected ? Counter.HANDOFFS_FINISHED : Counter.HANDOFFS_ABORTED);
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

  private Message applyStage(HandoffAttempt attempt) {
    if (isActivated(attempt)) {
      return ACTIVATED;
    }
    if (isRetired || outgoing != null) {
      return REFUSED;
    }
    if (incoming != null) {
      HandoffAttempt current = incoming.attempt();
      if (current.equals(attempt)) {
        return ACCEPTED;
      }
      if (!current.isSameHandoff(attempt) || current.term() > attempt.term()) {
        return REFUSED;
      }
    }
    incoming = new IncomingHandoff(attempt, 0);
    replaceHandoffPoints(context.createStore(true));
    return ACCEPTED;
  }

  private Message applyChunk(StageChunk chunk) {
    if (incoming == null
        || !incoming.attempt().equals(chunk.attempt())
        || chunk.chunkIndex() > incoming.chunkCount()) {
      return isActivated(chunk.attempt()) ? ACTIVATED : REFUSED;
    }
    if (chunk.chunkIndex() == incoming.chunkCount()) {
      chunk.changes().applyTo(handoffPoints);
      incoming = new IncomingHandoff(chunk.attempt(), chunk.chunkIndex() + 1);
    }
    return ACCEPTED;
  }

  private Message applyActivate(Activate activate) {
    HandoffAttempt attempt = activate.attempt();
    if (!new IncomingHandoff(attempt, activate.chunkCount()).equals(incoming)) {
      return isActivated(attempt) ? ACTIVATED : REFUSED;
    }
    incoming = null;
    activations.put(attempt.donorLabel(), attempt);
    points.absorb(handoffPoints);
    LeafTransfer transfer = activate.transfer();
    departures.acquire(activate.departures(), regions.leafIds().length > 0, context.nanoTime());
    watermarks.merge(transfer.watermarks());
    changeRegions(
        transfer.pathNodes(), regions.leafIds().length == 0 ? transfer.plannedGroups() : List.of());
    load.clearSample();
    context.counters().increment(Counter.HANDOFFS_ACTIVATED);
    return ACTIVATED;
  }

  private Message applyDiscard(HandoffAttempt attempt) {
    if (incoming == null || !incoming.attempt().isSameHandoff(attempt)) {
      return REFUSED;
    }
    incoming = null;
    replaceHandoffPoints(context.createStore(true));
    context.counters().increment(Counter.STAGINGS_DISCARDED);
    return ACCEPTED;
  }

  private boolean isActivated(HandoffAttempt attempt) {
    HandoffAttempt last = activations.get(attempt.donorLabel());
    return last != null && last.handoffId() >= attempt.handoffId();
  }

  private void changeRegions(List<TreeNode> nodes, List<long[]> plannedGroups) {
    regions = regions.merge(dimension, label, nodes, plannedGroups);
    publishFacts();
  }

  private void replaceHandoffPoints(PointStore store) {
    handoffPoints.close();
    handoffPoints = store;
  }

  private void releaseMovingPoints() {
    if (movingPoints != null) {
      movingPoints.release();
      movingPoints = null;
    }
  }

  /** Tells the node's map what this log has decided. */
  private void publishFacts() {
    var facts = new ArrayList<Fact>();
    regions.pathNodes().forEach(node -> facts.add(new Region(node)));
    if (outgoing != null) {
      facts.add(outgoing.recipient());
      LeafTransfer transfer = outgoing.transfer();
      if (transfer != null) {
        transfer.pathNodes().forEach(node -> facts.add(new Region(node)));
      }
    }
    if (isRetired) {
      facts.add(Placement.createRetired(label));
    }
    context.map().learn(facts);
  }
}
