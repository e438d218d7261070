package dev.coppice.server.cell;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.cell.Cell.IncomingHandoff;
import dev.coppice.server.cell.CellCommand.StageChunk;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cell's state that tracks its handoffs and their points.
 *
 * <p>A cell takes part in one handoff at a time. The store holds that handoff's points while no
 * query may see them: a recipient's from {@code Stage} to {@code Activate}, and a donor's from
 * {@code Seal} to {@code Finish}. Only the donor's log can abort a handoff, and only before {@code
 * Freeze}. Both cells may answer scans of a leaf only while neither takes writes to it.
 */
final class CellHandoffs {
  private final NodeContext context;
  private final CollectionSpec collection;

  /** The last handoff activated from each donor, which makes its delayed messages harmless. */
  private final NavigableMap<Long, HandoffAttempt> activations = new TreeMap<>();

  private PointStore store;
  private @Nullable OutgoingHandoff outgoing;
  private @Nullable IncomingHandoff incoming;

  /** Present while an outgoing handoff is not sealed. */
  private @Nullable MovingPoints movingPoints;

  CellHandoffs(
      NodeContext context, CollectionSpec collection, PointStore store, Cell.Metadata metadata) {
    this.context = context;
    this.collection = collection;
    this.store = store;
    outgoing = metadata.outgoing();
    incoming = metadata.incoming();
    metadata.activations().forEach(attempt -> activations.put(attempt.donorLabel(), attempt));
  }

  PointStore getStore() {
    return store;
  }

  @Nullable OutgoingHandoff getOutgoing() {
    return outgoing;
  }

  @Nullable IncomingHandoff getIncoming() {
    return incoming;
  }

  @Nullable MovingPoints getMovingPoints() {
    return movingPoints;
  }

  List<HandoffAttempt> getActivations() {
    return List.copyOf(activations.values());
  }

  boolean isOpen() {
    return outgoing != null || incoming != null;
  }

  void beginHandoff(OutgoingHandoff handoff, MovingPoints points) {
    outgoing = handoff;
    movingPoints = points;
  }

  /** Returns the outgoing handoff if it has {@code handoffId} and is in the given state. */
  @Nullable OutgoingHandoff findOutgoing(long handoffId, boolean isSealed) {
    return outgoing != null && outgoing.handoffId() == handoffId && outgoing.isSealed() == isSealed
        ? outgoing
        : null;
  }

  /** Returns whether a handoff keeps the cell from taking writes to a leaf that it owns. */
  boolean isReadOnly(long leafId) {
    return (outgoing != null && outgoing.isFrozen() && outgoing.movesLeaf(leafId))
        || (incoming != null && Arrays.binarySearch(incoming.readOnlyLeafIds(), leafId) >= 0);
  }

  /** Returns the leaves for which {@link #isReadOnly} holds, sorted. */
  long[] getReadOnlyLeafIds() {
    if (outgoing == null && incoming == null) {
      return new long[0];
    }
    return LongStream.concat(
            outgoing != null && outgoing.isFrozen()
                ? Arrays.stream(outgoing.movedLeafIds())
                : LongStream.empty(),
            incoming != null ? Arrays.stream(incoming.readOnlyLeafIds()) : LongStream.empty())
        .sorted()
        .toArray();
  }

  void freezeHandoff() {
    OutgoingHandoff handoff = requireNonNull(outgoing);
    outgoing =
        new OutgoingHandoff(
            handoff.handoffId(),
            handoff.recipient(),
            handoff.movedLeafIds(),
            null,
            true,
            handoff.oldRegion());
  }

  /** Takes the moving points out of the cell's main store. */
  void sealHandoff(LeafTransfer transfer) {
    OutgoingHandoff handoff = requireNonNull(outgoing);
    replaceStore(requireNonNull(movingPoints).extractPoints());
    releaseMovingPoints();
    outgoing =
        new OutgoingHandoff(
            handoff.handoffId(),
            handoff.recipient(),
            handoff.movedLeafIds(),
            transfer,
            true,
            List.of());
    context.counters().increment(Counter.HANDOFFS_SEALED);
  }

  /** Finishes a sealed handoff, or aborts one that is not. */
  void endOutgoing() {
    boolean isSealed = requireNonNull(outgoing).isSealed();
    outgoing = null;
    releaseMovingPoints();
    replaceStore(context.createStore(collection, true));
    context.counters().increment(isSealed ? Counter.HANDOFFS_FINISHED : Counter.HANDOFFS_ABORTED);
  }

  /** Starts to stage {@code attempt}, which replaces an attempt of an earlier term. */
  HandoffStatus stageAttempt(HandoffAttempt attempt, boolean isRetired) {
    if (isActivated(attempt) || isRetired || outgoing != null) {
      return rejectAttempt(attempt);
    }
    if (incoming != null) {
      HandoffAttempt current = incoming.attempt();
      if (current.equals(attempt)) {
        return HandoffStatus.ACCEPTED;
      }
      if (!current.isSameHandoff(attempt) || current.term() > attempt.term()) {
        return HandoffStatus.REFUSED;
      }
    }
    incoming = new IncomingHandoff(attempt, 0, new long[0]);
    replaceStore(context.createStore(collection, true));
    return HandoffStatus.ACCEPTED;
  }

  /** Stages the next chunk. A repeated one is accepted and has no effect. */
  HandoffStatus stageChunk(StageChunk chunk) {
    if (incoming == null
        || incoming.isActivated()
        || !incoming.attempt().equals(chunk.attempt())
        || chunk.chunkIndex() > incoming.chunkCount()) {
      return rejectAttempt(chunk.attempt());
    }
    if (chunk.chunkIndex() == incoming.chunkCount()) {
      chunk.changes().applyTo(store);
      incoming = new IncomingHandoff(chunk.attempt(), chunk.chunkIndex() + 1, new long[0]);
    }
    return HandoffStatus.ACCEPTED;
  }

  /** Moves the staged points to {@code points}, if exactly the chunks of {@code expected} are. */
  boolean tryActivate(IncomingHandoff expected, PointStore points) {
    if (incoming == null
        || incoming.isActivated()
        || !incoming.attempt().equals(expected.attempt())
        || incoming.chunkCount() != expected.chunkCount()) {
      return false;
    }
    incoming = expected.isActivated() ? expected : null;
    activations.put(expected.attempt().donorLabel(), expected.attempt());
    points.absorb(store);
    context.counters().increment(Counter.HANDOFFS_ACTIVATED);
    return true;
  }

  HandoffStatus discardAttempt(HandoffAttempt attempt) {
    if (incoming == null || !incoming.attempt().isSameHandoff(attempt)) {
      return HandoffStatus.REFUSED;
    }
    if (!incoming.isActivated()) {
      replaceStore(context.createStore(collection, true));
      context.counters().increment(Counter.STAGINGS_DISCARDED);
    }
    incoming = null;
    return HandoffStatus.ACCEPTED;
  }

  /** Returns the answer to a command of {@code attempt} that has no effect. */
  HandoffStatus rejectAttempt(HandoffAttempt attempt) {
    return isActivated(attempt) ? HandoffStatus.ACTIVATED : HandoffStatus.REFUSED;
  }

  void releaseMovingPoints() {
    if (movingPoints != null) {
      movingPoints.release();
      movingPoints = null;
    }
  }

  private boolean isActivated(HandoffAttempt attempt) {
    HandoffAttempt last = activations.get(attempt.donorLabel());
    return last != null && last.handoffId() >= attempt.handoffId();
  }

  private void replaceStore(PointStore newStore) {
    store.close();
    store = newStore;
  }
}
