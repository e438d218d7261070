package dev.coppice.client.write;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a write what has become of the same client's later writes of its ids, through any name of
 * the collection. Calls are numbered in the order of their start.
 */
public final class OverlappingWrites {
  /** The first of these that applies to any later write of an id. */
  enum LaterWrite {
    ACKNOWLEDGED,
    OPEN,
    UNKNOWN,
    NONE_OR_REFUSED
  }

  private static final class IdState {
    final LongArrayList openCallNumbers = new LongArrayList(1);

    /** Those of the open rows that no attempt can apply at present. */
    final LongArrayList suspendedCallNumbers = new LongArrayList();

    long lastAcknowledgedCallNumber;
    long lastUnknownCallNumber;
    @Nullable Set<Runnable> listeners;
  }

  private record DividedCall(long callNumber, long[] ids) {}

  /** Has no empty map. */
  private final Int2ObjectMap<Long2ObjectMap<IdState>> statesByCollectionId =
      new Int2ObjectOpenHashMap<>();

  private final IdentityHashMap<WriteCaller, DividedCall> dividedCalls = new IdentityHashMap<>();
  private final Long2IntOpenHashMap dividedRowCountsById = new Long2IntOpenHashMap();
  private long lastCallNumber;

  public long assignCallNumber(WriteCaller caller) {
    DividedCall call = dividedCalls.get(caller);
    return call == null ? ++lastCallNumber : call.callNumber();
  }

  boolean isLatestCall(long callNumber) {
    return callNumber == lastCallNumber;
  }

  /** Gives all parts of a {@code DividedWrite} one number, and tracks the ids of unsent parts. */
  public void openDividedCall(WriteCaller caller, long[] ids) {
    dividedCalls.put(caller, new DividedCall(++lastCallNumber, ids.clone()));
    for (long id : ids) {
      dividedRowCountsById.addTo(id, 1);
    }
  }

  public boolean hasDividedCall(WriteCaller caller) {
    return dividedCalls.containsKey(caller);
  }

  public void closeDividedCall(WriteCaller caller) {
    int[] collectionIds = statesByCollectionId.keySet().toIntArray();
    for (long id : requireNonNull(dividedCalls.remove(caller)).ids()) {
      if (dividedRowCountsById.addTo(id, -1) == 1) {
        dividedRowCountsById.remove(id);
        for (int collectionId : collectionIds) {
          removeIfUnused(collectionId, id);
        }
      }
    }
  }

  /** Records a write. Unless {@code needsOrder}, only an earlier one can need that. */
  void openRows(int collectionId, long[] ids, long callNumber, boolean needsOrder) {
    for (long id : ids) {
      IdState state =
          needsOrder || isInDividedCall(id)
              ? statesByCollectionId
                  .computeIfAbsent(collectionId, (int _) -> new Long2ObjectOpenHashMap<>())
                  .computeIfAbsent(id, (long _) -> new IdState())
              : findState(collectionId, id);
      if (state != null) {
        state.openCallNumbers.add(callNumber);
      }
    }
  }

  /** Records the {@code outcome} of a row, and runs the id's listeners. */
  void closeRow(int collectionId, long id, long callNumber, LaterWrite outcome) {
    IdState state = findState(collectionId, id);
    if (state == null || !state.openCallNumbers.rem(callNumber)) {
      return;
    }
    state.suspendedCallNumbers.rem(callNumber);
    if (outcome == LaterWrite.ACKNOWLEDGED) {
      state.lastAcknowledgedCallNumber = Math.max(state.lastAcknowledgedCallNumber, callNumber);
    } else if (outcome == LaterWrite.UNKNOWN) {
      state.lastUnknownCallNumber = Math.max(state.lastUnknownCallNumber, callNumber);
    }
    removeIfUnused(collectionId, id);
    runListeners(state);
  }

  /** Lets earlier writes ignore an open row until {@link #resumeRow}, and runs their listeners. */
  void suspendRow(int collectionId, long id, long callNumber) {
    IdState state = requireNonNull(findState(collectionId, id));
    if (!state.suspendedCallNumbers.contains(callNumber)) {
      state.suspendedCallNumbers.add(callNumber);
      runListeners(state);
    }
  }

  void resumeRow(int collectionId, long id, long callNumber) {
    requireNonNull(findState(collectionId, id)).suspendedCallNumbers.rem(callNumber);
  }

  private static void runListeners(IdState state) {
    Set<Runnable> listeners = state.listeners;
    state.listeners = null;
    if (listeners != null) {
      listeners.forEach(Runnable::run);
    }
  }

  /** The row of {@code callNumber} must be open. */
  LaterWrite findLaterWrite(int collectionId, long id, long callNumber) {
    IdState state = requireNonNull(findState(collectionId, id));
    if (state.lastAcknowledgedCallNumber > callNumber) {
      return LaterWrite.ACKNOWLEDGED;
    }
    for (int index = state.openCallNumbers.size() - 1; index >= 0; index--) {
      long openCallNumber = state.openCallNumbers.getLong(index);
      if (openCallNumber > callNumber && !state.suspendedCallNumbers.contains(openCallNumber)) {
        return LaterWrite.OPEN;
      }
    }
    return state.lastUnknownCallNumber > callNumber
        ? LaterWrite.UNKNOWN
        : LaterWrite.NONE_OR_REFUSED;
  }

  /**
   * Runs {@code listener} once, when the next of the open rows of {@code id} closes or is
   * suspended.
   */
  void addListener(int collectionId, long id, Runnable listener) {
    IdState state = requireNonNull(findState(collectionId, id));
    if (state.listeners == null) {
      state.listeners = new LinkedHashSet<>();
    }
    state.listeners.add(listener);
  }

  private @Nullable IdState findState(int collectionId, long id) {
    Long2ObjectMap<IdState> statesById = statesByCollectionId.get(collectionId);
    return statesById == null ? null : statesById.get(id);
  }

  private void removeIfUnused(int collectionId, long id) {
    IdState state = findState(collectionId, id);
    if (state != null && state.openCallNumbers.isEmpty() && !isInDividedCall(id)) {
      Long2ObjectMap<IdState> statesById = statesByCollectionId.get(collectionId);
      statesById.remove(id);
      if (statesById.isEmpty()) {
        statesByCollectionId.remove(collectionId);
      }
    }
  }

  private boolean isInDividedCall(long id) {
    return dividedRowCountsById.containsKey(id);
  }
}
