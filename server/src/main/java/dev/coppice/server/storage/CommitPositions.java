package dev.coppice.server.storage;

import static java.util.Objects.requireNonNull;

import dev.coppice.raft.state.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a machine remembers of a data directory: how far its log was synced, and the last committed
 * entry that each replica has known. This is kept in the machine's memory, which outlives the
 * process and is in no copy of the disk. A commit position may be missing or too low, but never too
 * high. The sync position may be missing, but never too low. Used on the owner thread.
 */
public final class CommitPositions {
  /**
   * The position of a present or former local member, and its index in the backing store.
   *
   * @param intactIndex is valid only in {@code epoch}
   */
  record Slot(
      int index, long groupId, long memberId, LogPosition position, long intactIndex, long epoch) {}

  /**
   * The last sync of the log.
   *
   * @param epoch identifies a series of runs of which each found all that the previous one synced
   * @param leaseExpiryNanos see {@link #getLeaseExpiryNanos}
   */
  record Header(long epoch, SyncPosition position, long leaseExpiryNanos) {}

  /** A restored disk can bring back any former member of a group. */
  private record SlotKey(long groupId, long memberId) {}

  private static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  /** Two restored disks could bring back a collection, so the latest deletions keep their slots. */
  static final int MAX_RELEASED_SLOT_COUNT = 4096;

  private final Map<SlotKey, Slot> slotsByKey = new HashMap<>();

  /** The slots that may be reused, oldest first. */
  private final SequencedSet<SlotKey> releasedKeys = new LinkedHashSet<>();

  private final Consumer<Header> writeHeader;
  private final Consumer<Slot> writeSlot;
  private @Nullable Header header;
  private int slotCount;
  private List<SyncPosition> replayedFileEnds = List.of();

  /** The positions of the nodes that have had this node's address, in any data directory. */
  private @Nullable CommitPositions addressPositions;

  CommitPositions(
      @Nullable Header storedHeader,
      Iterable<Slot> storedSlots,
      Consumer<Header> writeHeader,
      Consumer<Slot> writeSlot) {
    header = storedHeader;
    this.writeHeader = writeHeader;
    this.writeSlot = writeSlot;
    for (Slot slot : storedSlots) {
      slotsByKey.put(new SlotKey(slot.groupId(), slot.memberId()), slot);
      slotCount = Math.max(slotCount, slot.index() + 1);
    }
  }

  /** Returns the position of {@code memberId}, or {@link LogPosition#NONE}. */
  public LogPosition findPosition(long groupId, long memberId) {
    LogPosition position = getPosition(findSlot(groupId, memberId));
    LogPosition other =
        addressPositions == null ? position : addressPositions.findPosition(groupId, memberId);
    return BinaryOperator.maxBy(POSITION_ORDER).apply(position, other);
  }

  private static LogPosition getPosition(@Nullable Slot slot) {
    return slot == null ? LogPosition.NONE : slot.position();
  }

  /** Returns the intact index of {@code memberId} if the log has lost nothing since, or else 0. */
  public long findIntactIndex(long groupId, long memberId) {
    return getIntactIndex(findSlot(groupId, memberId));
  }

  private long getIntactIndex(@Nullable Slot slot) {
    return slot != null && header != null && slot.epoch() == header.epoch()
        ? slot.intactIndex()
        : 0;
  }

  /** Stores {@code position} and {@code intactIndex} before it returns. */
  public void storePosition(long groupId, long memberId, LogPosition position, long intactIndex) {
    if (addressPositions != null) {
      addressPositions.storePosition(groupId, memberId, position, 0);
    }
    Slot previous = findSlot(groupId, memberId);
    if (!position.equals(getPosition(previous)) || intactIndex != getIntactIndex(previous)) {
      int index = previous == null ? allocateIndex() : previous.index();
      var slot =
          header == null
              ? new Slot(index, groupId, memberId, position, 0, 0)
              : new Slot(index, groupId, memberId, position, intactIndex, header.epoch());
      slotsByKey.put(new SlotKey(groupId, memberId), slot);
      writeSlot.accept(slot);
    }
  }

  /** Lets new replicas reuse the slots of the groups that are deleted for good. */
  public void releaseSlots(LongPredicate isDeletedGroup) {
    slotsByKey.keySet().stream()
        .filter(key -> isDeletedGroup.test(key.groupId()))
        .forEach(releasedKeys::add);
    if (addressPositions != null) {
      addressPositions.releaseSlots(isDeletedGroup);
    }
  }

  private int allocateIndex() {
    return releasedKeys.size() > MAX_RELEASED_SLOT_COUNT
        ? requireNonNull(slotsByKey.remove(releasedKeys.removeFirst())).index()
        : slotCount++;
  }

  /**
   * Voids the intact indexes unless the replayed log, given by its files' ends, has the last sync.
   */
  void verifyLog(List<SyncPosition> fileEnds) {
    replayedFileEnds = fileEnds;
    if (header != null && !hasReplayed(header.position())) {
      header = null;
    }
  }

  /** Returns whether the log that this run has started with had {@code position}. */
  boolean hasReplayed(SyncPosition position) {
    return replayedFileEnds.stream().anyMatch(end -> end.isAtOrAfter(position));
  }

  /** Returns the position of the last sync, or null if there has been none. */
  @Nullable SyncPosition getSyncPosition() {
    return header == null ? null : header.position();
  }

  /** Voids the intact indexes of all groups but one, and returns their former slots. */
  List<Slot> takeIntactIndexes(long keptGroupId) {
    List<Slot> slots =
        slotsByKey.values().stream()
            .filter(
                slot ->
                    slot.groupId() != keptGroupId
                        && findIntactIndex(slot.groupId(), slot.memberId()) != 0)
            .sorted(Comparator.comparingInt(Slot::index))
            .toList();
    slots.forEach(slot -> storePosition(slot.groupId(), slot.memberId(), slot.position(), 0));
    return slots;
  }

  /** Stores {@code position} before it returns, and so before anything relies on the sync. */
  void storeSyncPosition(SyncPosition position) {
    header =
        new Header(
            header == null ? position.salt() : header.epoch(), position, getLeaseExpiryNanos());
    writeHeader.accept(header);
  }

  /** Makes the next start count as one after a reboot. The log must not be synced afterwards. */
  public void invalidateSyncPosition() {
    storeSyncPosition(new SyncPosition(0, Long.MAX_VALUE));
  }

  /** Returns the last argument of {@link #storeLeaseExpiry} if the log has lost nothing, or 0. */
  public long getLeaseExpiryNanos() {
    return header == null ? 0 : header.leaseExpiryNanos();
  }

  /** Stores the end of the node's membership lease, on the machine's monotonic clock. */
  public void storeLeaseExpiry(long expiryNanos) {
    if (header != null) {
      header = new Header(header.epoch(), header.position(), expiryNanos);
      writeHeader.accept(header);
    }
  }

  /**
   * Also reads and stores the commit positions in {@code other}. It gets no sync position, because
   * two copies of a data directory could then vouch for each other.
   */
  void setAddressPositions(CommitPositions other) {
    addressPositions = other;
  }

  /** Returns a copy without a backing store. */
  CommitPositions copy() {
    return new CommitPositions(header, slotsByKey.values(), _ -> {}, _ -> {});
  }

  private @Nullable Slot findSlot(long groupId, long memberId) {
    return slotsByKey.get(new SlotKey(groupId, memberId));
  }
}
